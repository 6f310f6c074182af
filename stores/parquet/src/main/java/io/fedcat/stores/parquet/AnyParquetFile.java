package io.fedcat.stores.parquet;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * Streams the rows of any writer's Parquet file. DuckDB would cut nanoseconds off, read wide decimals as doubles and rename columns. So it
 * gets a copy whose footer has no annotations, and only decodes the pages, while {@link PhysicalValues} says what they mean.
 */
public final class AnyParquetFile implements AutoCloseable {
    private static final int INT96_BYTES = 12;
    private static final int COPY_BYTES = 1 << 20;

    private final String path;
    private final Path directory;
    private final List<String> names = new ArrayList<>();
    private final List<StoredField> fields = new ArrayList<>();
    private @Nullable DuckDBConnection database;
    private @Nullable ResultSet result;
    private long rows;
    private long done;

    private AnyParquetFile(String path) throws IOException {
        this.path = path;
        this.directory = TemporaryDirectories.create("parquet");
    }

    /** See {@link ParquetFiles#read}. */
    public static Stream<Map<String, Object>> read(InputFile input) {
        return read(input, group -> true);
    }

    static Stream<Map<String, Object>> read(InputFile input, IntPredicate groups) {
        try {
            AnyParquetFile file = new AnyParquetFile(input.location());
            try {
                file.open(input, groups);
            } catch (IOException | SQLException | RuntimeException e) {
                file.close();
                throw e;
            }
            return Stream.generate(file::next).takeWhile(Objects::nonNull).onClose(file::close);
        } catch (IOException | SQLException e) {
            throw new StoreException("could not read " + input.location(), e);
        }
    }

    private void open(InputFile input, IntPredicate groups) throws IOException, SQLException {
        Path copy = directory.resolve("bare.parquet");
        try (CheckedFile file = CheckedFile.open(input);
                RandomAccessFile out = new RandomAccessFile(copy.toFile(), "rw")) {
            ParquetFooter footer = file.footer();
            List<RowGroup> all = footer.metadata().getRow_groups();
            List<RowGroup> wanted = IntStream.range(0, all.size())
                    .filter(groups)
                    .mapToObj(all::get)
                    .toList();
            rows = wanted.stream().mapToLong(RowGroup::getNum_rows).sum();
            fields.addAll(StoredField.of(footer.metadata()));
            names.addAll(namesOf(fields, path));
            boolean isWhole = wanted.size() == all.size();
            long start = isWhole
                    ? 0
                    : wanted.stream().mapToLong(ParquetFooter::startOf).min().orElse(0);
            long end = isWhole
                    ? footer.start()
                    : wanted.stream().mapToLong(ParquetFooter::endOf).max().orElse(0);
            out.write(ParquetFooter.magic());
            out.seek(start);
            byte[] buffer = new byte[COPY_BYTES];
            for (long at = start; at < end; at += buffer.length) {
                int count = (int) Math.min(buffer.length, end - at);
                file.read(at, buffer, 0, count);
                out.write(buffer, 0, count);
            }
            out.write(ParquetFooter.encode(
                    bare(footer.metadata().deepCopy().setRow_groups(wanted).setNum_rows(rows))));
        }
        if (rows > 0) {
            database = Sql.connectStreaming();
            Statement query = database.createStatement();
            result = query.executeQuery(
                    "FROM read_parquet(%s, hive_partitioning = false)".formatted(Sql.paths(List.of(copy.toString()))));
        }
    }

    /** Those of the columns that the fields hold. */
    static List<String> namesOf(List<StoredField> fields, String path) {
        Set<String> names = new LinkedHashSet<>();
        for (StoredField field : fields) {
            String name = FileField.columnNamed(field.element().getName());
            if (!names.add(name)) {
                throw new StoreException("expected one column '%s' in %s; found two".formatted(name, path));
            }
        }
        return List.copyOf(names);
    }

    /** An INT96 is encoded as twelve bytes are. */
    private static FileMetaData bare(FileMetaData original) {
        FileMetaData footer = original.deepCopy();
        footer.unsetKey_value_metadata();
        footer.unsetColumn_orders();
        List<SchemaElement> schema = new ArrayList<>(footer.getSchema().subList(0, 1));
        StoredField.of(original).forEach(field -> field.addBare(schema));
        footer.setSchema(schema);
        List<SchemaElement> leaves =
                schema.stream().skip(1).filter(SchemaElement::isSetType).toList();
        for (int i = 0; i < leaves.size(); i++) {
            SchemaElement field = leaves.get(i);
            if (field.getType() == Type.INT96) {
                field.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(INT96_BYTES);
            }
            for (RowGroup group : footer.getRow_groups()) {
                ColumnChunk chunk = group.getColumns().get(i);
                chunk.getMeta_data().setType(field.getType()).unsetStatistics();
            }
        }
        return footer;
    }

    private @Nullable Map<String, Object> next() {
        if (done == rows || result == null) {
            return null;
        }
        try {
            // The driver takes an error for the end, so only the count of rows shows one.
            if (!result.next()) {
                throw new StoreException("expected %d rows in %s; could read only %d".formatted(rows, path, done));
            }
            Map<String, Object> row = new HashMap<>();
            for (int i = 0; i < fields.size(); i++) {
                Object value = fields.get(i).valueOf(result.getObject(i + 1));
                if (value != null) {
                    row.put(names.get(i), value);
                }
            }
            done++;
            return row;
        } catch (SQLException e) {
            throw new StoreException("could not read " + path, e);
        }
    }

    @Override
    public void close() {
        try {
            if (database != null) {
                database.close();
            }
            Disk.deleteTree(directory);
        } catch (SQLException | IOException e) {
            throw new StoreException("could not delete " + directory, e);
        }
    }
}
