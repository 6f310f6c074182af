package io.fedcat.workers.load;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.RowLength;
import io.fedcat.data.row.RowSource;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.workers.edit.ColumnValues;
import io.fedcat.workers.input.FileFormat;
import io.fedcat.workers.input.FoundFile;
import io.fedcat.workers.input.WriterNotes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One file of a load. Every failure to read it names it. */
final class LoadedFile {
    static final String PIPE = "-";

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

    private final FoundFile input;
    private final Path path;
    private final String place;
    private final long bytes;
    private final FileTime changedAt;
    private final FileIdentity identity;
    private final Pieces pieces;
    private final List<String> ignored;

    /** @param place see {@link #place} */
    LoadedFile(FoundFile input, String place, Load.Options options, Schema schema, ParquetFiles parquet) {

        this.ignored = options.ignoredColumns();
        this.input = input;
        this.path = input.path();
        this.place = place;
        this.bytes = naming(() -> Files.size(path));
        this.changedAt = naming(() -> Files.getLastModifiedTime(path));
        this.identity = place.equals(PIPE) ? FileIdentity.OF_A_PIPE : naming(() -> FileIdentity.of(path));
        this.pieces = naming(() -> {
            if (options.formatOf(path) == FileFormat.CSV) {
                return new CsvPieces(path, options.csvFor(schema));
            }
            if (!FileFormat.beginsLikeParquet(path)) {
                throw ErrorCode.MALFORMED.exception(
                        "expected Parquet, or a name that ends in .csv or .csv.gz; found neither. If it is CSV, add --format csv. 'fedcat ingest' reads JSON lines");
            }
            return new ParquetPieces(parquet, path);
        });
    }

    /** Where a mended version of it would come from: its absolute path, or {@link #PIPE}. */
    String place() {
        return place;
    }

    FileIdentity identity() {
        return identity;
    }

    Path path() {
        return path;
    }

    long bytes() {
        return bytes;
    }

    List<Pieces.Extent> extents() {
        return pieces.extents();
    }

    /** What its directories say of the names that it has no column for. */
    SortedMap<String, Optional<String>> directoryValues() {
        SortedMap<String, Optional<String>> values = new TreeMap<>(input.directories());
        values.keySet()
                .removeIf(name -> ignored.stream().noneMatch(name::equalsIgnoreCase)
                        && pieces.names().stream().anyMatch(name::equalsIgnoreCase));
        return values;
    }

    /** The values that those give, by their columns' ids. */
    SortedMap<Integer, Object> constants(Schema schema) {
        SortedMap<Integer, Object> constants = new TreeMap<>();
        for (Column column : new FoundFile(path, directoryValues()).columnsGiven(schema)) {
            constants.put(column.id(), ColumnValues.fit(input.valueFor(column).orElseThrow(), column));
        }
        return constants;
    }

    boolean hasRows(Schema schema) {
        return IntStream.range(0, extents().size()).anyMatch(piece -> {
            try (BatchReader rows = new Piece(this, piece).rows(schema)) {
                return rows.next() != null;
            }
        });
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
        private final Map<Integer, WriterNotes.Index> indexes = new HashMap<>();
        private final int[] doubted;
        private final RowSource source;
        private long rowsBefore;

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
            SortedMap<Integer, Object> given = constants(schema);
            for (int place : absent) {
                Column column = columns.get(place);
                constants[place] = given.get(column.id());
                if (constants[place] == null && ignored.stream().noneMatch(column.name()::equalsIgnoreCase)) {
                    pieces.notes().indexFor(column).ifPresent(index -> indexes.put(place, index));
                }
            }
            this.doubted = named.stream()
                    .filter(place -> pieces.notes().doubts(columns.get(place).type()))
                    .toArray();
            this.rowsBefore = indexes.isEmpty() ? 0 : pieces.rowsBefore(piece);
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
            for (int row = first; row < end && (doubted.length > 0 || !indexes.isEmpty()); row++) {
                try {
                    followNotes(batch, row);
                } catch (IllegalArgumentException e) {
                    throw at(end - 1 - row, e);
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

        private void followNotes(Batch.Builder batch, int row) {
            long number = rowsBefore++;
            indexes.forEach((place, index) -> batch.column(place)
                    .set(row, index.at(number).fit(columns.get(place).type())));
            for (int place : doubted) {
                pieces.notes().requireSure(batch.column(place).get(row));
            }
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
