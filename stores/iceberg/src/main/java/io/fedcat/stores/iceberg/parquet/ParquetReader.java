package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.stores.row.Values;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.iceberg.io.FileIO;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/** Streams the rows of one Parquet file, through DuckDB. */
public final class ParquetReader implements RowReader {
    private final DataFile file;
    private final List<FileField> fields;
    private final int columns;
    private final LocalCopies local;
    private final String path;
    private final DuckDBConnection database;

    private @Nullable DuckDBChunkedResult result;
    private List<DuckDBReadableVector> chunk = List.of();
    private int rowInChunk;
    private long position;
    private boolean checkedAgain;

    public ParquetReader(FileIO io, DataFile file, Projection projection) {
        this(io, file, FileField.of(projection), projection.size());
    }

    /** @param columns how many of the fields are values of a row. The origin's fields follow them. */
    public ParquetReader(FileIO io, DataFile file, List<FileField> fields, int columns) {
        this.file = file;
        this.fields = fields;
        this.columns = columns;
        this.local = new LocalCopies(io);
        try {
            this.path = local.withFields(file.path(), fields);
            this.database = Sql.connectStreaming();
        } catch (StoreException e) {
            local.close();
            throw e;
        } catch (SQLException e) {
            local.close();
            throw new StoreException("could not start DuckDB", e);
        }
    }

    @Override
    public @Nullable Row next() {
        if (position == file.rows()) {
            checkAgain();
            return null;
        }
        while (chunk.isEmpty() || rowInChunk == chunk.get(0).rowCount()) {
            chunk = nextChunk();
            rowInChunk = 0;
        }
        @Nullable Object[] values = new Object[columns];
        for (int i = 0; i < columns; i++) {
            values[i] = value(chunk.get(i), rowInChunk, fields.get(i).type());
        }
        return Row.of(origin(rowInChunk++), position++, values);
    }

    /** DuckDB reads the file unchecked, and perhaps long after it was opened. One that has been deleted since cannot be checked. */
    private void checkAgain() {
        try {
            if (!checkedAgain) {
                local.checkAgain(file.path(), fields);
            }
        } catch (MissingDataException e) {
            if (Files.exists(Path.of(path))) {
                throw e;
            }
        }
        checkedAgain = true;
    }

    /** The driver takes an error among its chunks for their end, so only the count of rows shows one. */
    private List<DuckDBReadableVector> nextChunk() {
        try {
            if (result == null) {
                String select = Sql.each(fields, ParquetReader::asReadable);
                result = database.prepare("SELECT %s FROM %s".formatted(select, Sql.readParquet(List.of(path), fields)))
                        .query();
            }
            if (!result.nextChunk()) {
                throw new MissingDataException(
                        "expected %d rows in %s; found %d".formatted(file.rows(), file.path(), position));
            }
            return LongStream.range(0, fields.size())
                    .mapToObj(result.chunk()::vector)
                    .toList();
        } catch (SQLException e) {
            throw new MissingDataException("could not read " + file.path(), e);
        }
    }

    private Origin origin(int row) {
        DuckDBReadableVector source = chunk.get(columns);
        return source.isNull(row)
                ? Origin.UNKNOWN
                : new Origin(
                        source.getString(row),
                        chunk.get(columns + 1).getInt(row),
                        chunk.get(columns + 2).getLong(row));
    }

    /** The driver's chunks can give neither bytes nor UUIDs. */
    private static String asReadable(FileField field) {
        return switch (field.type().kind()) {
            case BINARY -> "base64(%s)".formatted(Sql.name(field));
            case UUID -> "CAST(%s AS VARCHAR)".formatted(Sql.name(field));
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING ->
                Sql.asStored(field, Sql.name(field));
        };
    }

    private static @Nullable Object value(DuckDBReadableVector vector, int row, ScalarType type) {
        if (vector.isNull(row)) {
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> vector.getBoolean(row);
            case INT, DATE -> IcebergTypes.toValue(vector.getInt(row), type);
            case LONG, TIME, TIMESTAMP, TIMESTAMPTZ -> IcebergTypes.toValue(vector.getLong(row), type);
            case FLOAT -> vector.getFloat(row);
            case DOUBLE -> vector.getDouble(row);
            case DECIMAL -> vector.getBigDecimal(row);
            case STRING -> vector.getString(row);
            case UUID, BINARY -> Values.fit(vector.getString(row), type);
        };
    }

    @Override
    public void close() {
        try (local;
                database) {
            if (result != null) {
                result.close();
            }
        } catch (SQLException e) {
            throw new StoreException("could not stop DuckDB", e);
        }
    }
}
