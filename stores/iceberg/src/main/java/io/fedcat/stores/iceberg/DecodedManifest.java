package io.fedcat.stores.iceberg;

import io.fedcat.stores.ColumnRanges;
import io.fedcat.stores.DataFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/** The files of one manifest, with the ranges of the fields that queries have filtered on. It is immutable. */
final class DecodedManifest implements ManifestCache.Sized {
    private static final int BYTES_PER_MANIFEST = 4096;
    private static final int BYTES_PER_FILE = 80;
    private static final int BYTES_PER_RANGE = 100;

    private record Entry(String path, long rows, long bytes) {}

    private final Schema written;
    private final List<Entry> entries;

    /** For each field, its range in each file, or null where the manifest has none. */
    private final Map<Ranges.Field, List<DataFile.@Nullable Range>> ranges = new HashMap<>();

    /** Reads the manifest. */
    DecodedManifest(Listing listing, Schema written, Set<Ranges.Field> fields, Layout layout) {
        this.written = written;
        fields.forEach(field -> ranges.put(field, new ArrayList<>()));
        Function<org.apache.iceberg.DataFile, Entry> decode = file -> {
            ranges.forEach((field, column) -> column.add(field.rangeIn(file)));
            return new Entry(layout.resolve(file.location()), file.recordCount(), file.fileSizeInBytes());
        };
        this.entries = fields.isEmpty() ? listing.bareFiles(decode) : listing.files(decode);
    }

    /** The schema in the manifest's header. */
    Schema written() {
        return written;
    }

    Set<Ranges.Field> fields() {
        return ranges.keySet();
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** The files that may match, in the manifest's order. Each wanted field must be among {@link #fields}. */
    Stream<DataFile> select(Ranges wanted, Predicate<ColumnRanges> mayMatch) {
        Cursor cursor = new Cursor(wanted);
        return IntStream.range(0, entries.size())
                .filter(file -> mayMatch.test(cursor.at(file)))
                .mapToObj(file -> cursor.at(file).toDataFile());
    }

    @Override
    public long heapBytes() {
        return BYTES_PER_MANIFEST
                + entries.stream().mapToLong(entry -> entry.path().length()).sum()
                + entries.size() * (BYTES_PER_FILE + (long) BYTES_PER_RANGE * ranges.size());
    }

    /** Shows the ranges of one file after another, so that ruling a file out allocates nothing. */
    private final class Cursor implements ColumnRanges {
        private final int[] columnIds;
        private final List<List<DataFile.@Nullable Range>> columns = new ArrayList<>();
        private int file;

        Cursor(Ranges wanted) {
            columnIds = new int[wanted.byColumn().size()];
            wanted.byColumn().forEach((columnId, field) -> {
                columnIds[columns.size()] = columnId;
                columns.add(Objects.requireNonNull(ranges.get(field)));
            });
        }

        Cursor at(int index) {
            file = index;
            return this;
        }

        @Override
        public DataFile.@Nullable Range rangeOf(int columnId) {
            for (int i = 0; i < columnIds.length; i++) {
                if (columnIds[i] == columnId) {
                    return columns.get(i).get(file);
                }
            }
            return null;
        }

        DataFile toDataFile() {
            Map<Integer, DataFile.Range> byColumn = new HashMap<>();
            for (int i = 0; i < columnIds.length; i++) {
                DataFile.Range range = columns.get(i).get(file);
                if (range != null) {
                    byColumn.put(columnIds[i], range);
                }
            }
            Entry entry = entries.get(file);
            return new DataFile(entry.path(), entry.rows(), entry.bytes(), byColumn);
        }
    }
}
