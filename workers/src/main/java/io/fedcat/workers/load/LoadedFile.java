package io.fedcat.workers.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.RowLength;
import io.fedcat.stores.row.RowSource;
import io.fedcat.workers.input.ColumnValues;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One file of a load. Every failure to read it names it. */
final class LoadedFile {
    private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(US_ASCII);

    /** Each doubles the digests of a {@link Section}. */
    private static final int MOST_DIRECTORY_VALUES = 8;

    interface Reading<T> {
        T get() throws IOException;
    }

    record Piece(LoadedFile file, int number) {
        long weight() {
            return file.extents().get(number).weight();
        }

        /** Its rows, with all of the schema's columns. */
        BatchReader rows(Schema schema) {
            return BatchReader.of(
                    schema.columns().stream().map(Column::type).toList(),
                    Long.MAX_VALUE,
                    file.naming(() -> file.new Rows(number, schema)));
        }
    }

    private final Path path;
    private final long bytes;
    private final FileTime changedAt;
    private final Pieces pieces;
    private final List<String> ignored;

    LoadedFile(Path path, Load.Options options, ParquetFiles parquet) {
        Load.Format format = options.format();
        this.ignored = options.ignoredColumns();
        this.path = path;
        this.bytes = naming(() -> Files.size(path));
        this.changedAt = naming(() -> Files.getLastModifiedTime(path));
        String name = name().toLowerCase(Locale.ROOT);
        this.pieces = naming(() -> {
            if (format == Load.Format.CSV || (format == null && (name.endsWith(".csv") || name.endsWith(".csv.gz")))) {
                return new CsvPieces(path, name.endsWith(".gz"));
            }
            try (InputStream in = Files.newInputStream(path)) {
                if (!Arrays.equals(in.readNBytes(PARQUET_MAGIC.length), PARQUET_MAGIC)) {
                    throw ErrorCode.MALFORMED.exception(
                            "expected Parquet, or a name that ends in .csv or .csv.gz; found neither. If it is CSV, add --format csv. 'fedcat ingest' reads JSON lines");
                }
            }
            return new ParquetPieces(parquet, path);
        });
    }

    Path path() {
        return path;
    }

    String name() {
        return path.getFileName().toString();
    }

    long bytes() {
        return bytes;
    }

    List<Pieces.Extent> extents() {
        return pieces.extents();
    }

    /** What its directories say of the names that it has no column for. */
    SortedMap<String, Optional<String>> directoryValues() {
        SortedMap<String, Optional<String>> values = InputPaths.valuesIn(path);
        Limits.atMost("directories of the form name=value above a file", values.size(), MOST_DIRECTORY_VALUES);
        values.keySet()
                .removeIf(name -> ignored.stream().noneMatch(name::equalsIgnoreCase)
                        && pieces.names().stream().anyMatch(name::equalsIgnoreCase));
        return values;
    }

    void requireColumnsOf(Schema schema) {
        naming(() -> placesIn(schema));
    }

    /** Those of its columns, with -1 for one that is ignored, or says where an exported row was. */
    private int[] placesIn(Schema schema) {
        Predicate<String> isWanted = name ->
                !ParquetFiles.PROVENANCE.contains(name) && ignored.stream().noneMatch(name::equalsIgnoreCase);
        Iterator<Integer> places = Arrays.stream(new ColumnValues(schema)
                        .placesOf(pieces.names().stream().filter(isWanted).toList()))
                .iterator();
        return pieces.names().stream()
                .mapToInt(name -> isWanted.test(name) ? places.next() : -1)
                .toArray();
    }

    /** It is read twice, and the digests of the first time must describe the rows of the second. */
    void requireUnchanged() {
        if (!naming(() ->
                Files.size(path) == bytes && Files.getLastModifiedTime(path).equals(changedAt))) {
            throw ErrorCode.MALFORMED.exception(
                    "expected %s to stay as it is while it is loaded; found that it has changed", path);
        }
    }

    <T> T naming(Reading<T> reading) {
        try {
            return reading.get();
        } catch (IOException | UncheckedIOException | StoreException | CatalogException | IllegalArgumentException e) {
            throw failure("", e);
        }
    }

    private CatalogException failure(String where, Exception cause) {
        CatalogException named = cause instanceof CatalogException refusal
                ? refusal.code()
                        .exception("%s: %s%s", path, where, refusal.problem().message())
                : ErrorCode.MALFORMED.exception(
                        "%s: %s%.1000s",
                        path,
                        where,
                        cause instanceof FileSystemException || cause.getMessage() == null
                                ? cause
                                : cause.getMessage());
        named.addSuppressed(cause);
        return named;
    }

    /** Gives the columns that the file lacks the values of its directories, or nulls. */
    private final class Rows implements BatchReader.Filler {
        private final List<Column> columns;
        private final int[] keys;
        private final int[] absent;
        private final @Nullable Object[] constants;
        private final RowSource source;

        Rows(int piece, Schema schema) throws IOException {
            int[] places = placesIn(schema);
            BitSet named = new BitSet();
            Arrays.stream(places).filter(place -> place >= 0).forEach(named::set);
            this.columns = new ArrayList<>(schema.columns());
            this.keys = IntStream.range(0, columns.size())
                    .filter(place -> columns.get(place).key())
                    .toArray();
            this.absent = IntStream.range(0, columns.size())
                    .filter(place -> !named.get(place))
                    .toArray();
            this.constants = new Object[columns.size()];
            Map<String, Optional<String>> inPath = InputPaths.valuesIn(path);
            for (int place : absent) {
                Column column = columns.get(place);
                constants[place] = inPath.getOrDefault(column.name().toLowerCase(Locale.ROOT), Optional.empty())
                        .map(text -> ColumnValues.fit(InputPaths.unescaped(text), column))
                        .orElse(null);
            }
            this.source = pieces.read(piece, places, columns);
        }

        @Override
        public boolean addNext(Batch.Builder batch) {
            int first = batch.row();
            int end = first + setNext(batch);
            for (int place : absent) {
                for (int row = first; row < end; row++) {
                    batch.column(place).set(row, constants[place]);
                }
            }
            for (int place : keys) {
                for (int row = first; row < end; row++) {
                    if (batch.column(place).isNull(row)) {
                        throw at(end - 1 - row, ColumnValues.lacking(columns.get(place)));
                    }
                }
            }
            long before = batch.bytes();
            batch.endRows(end - first);
            for (int row = first; row < end && batch.bytes() - before > RowLength.SURELY_WRITABLE_BYTES; row++) {
                requireWritable(batch, row);
            }
            return end > first;
        }

        private int setNext(Batch.Builder batch) {
            try {
                return source.setNext(batch);
            } catch (CatalogException ofSyntax) {
                throw failure("", ofSyntax);
            } catch (IOException | UncheckedIOException | StoreException | IllegalArgumentException e) {
                throw at(0, e);
            }
        }

        @Override
        public void close() {
            try {
                source.close();
            } catch (IOException e) {
                throw failure("", e);
            }
        }

        private void requireWritable(Batch.Builder batch, int row) {
            if (batch.bytesOf(row, row + 1) <= RowLength.SURELY_WRITABLE_BYTES) {
                return;
            }
            List<@Nullable Object> values = new ArrayList<>();
            for (int place = 0; place < columns.size(); place++) {
                values.add(batch.column(place).get(row));
            }
            try {
                RowLength.requireWritable(values);
            } catch (CatalogException e) {
                throw at(batch.row() - 1 - row, e);
            }
        }

        private CatalogException at(int rowsBack, Exception cause) {
            return failure("in " + source.place(rowsBack) + ": ", cause);
        }
    }
}
