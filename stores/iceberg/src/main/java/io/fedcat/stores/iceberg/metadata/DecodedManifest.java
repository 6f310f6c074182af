package io.fedcat.stores.iceberg.metadata;

import io.fedcat.data.file.ColumnRanges;
import io.fedcat.data.file.DataFile;
import io.fedcat.stores.iceberg.io.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The files of one manifest, with the ranges of the fields that queries have filtered on. It is immutable. Neighbouring files have
 * rows of about the same age, so it also keeps the ranges of blocks of files, which rule out most of a history at once.
 */
public final class DecodedManifest implements ManifestCache.Sized {
    private static final int FILES_PER_BLOCK = 128;
    private static final int MOST_OTHER_FIELDS = 16;
    private static final int BYTES_PER_MANIFEST = 4096;
    private static final int BYTES_PER_FILE = 80;
    private static final int BYTES_PER_RANGE = 100;

    private record Entry(String path, long rows, long bytes) {}

    private final Schema written;
    private final List<Entry> entries;

    /** For each field, its range in each file, or null where the manifest has none. */
    private final Map<Ranges.Field, List<DataFile.@Nullable Range>> ranges = new HashMap<>();

    /** The same for each block of files, and for some other fields. */
    private final Map<Ranges.Field, List<DataFile.@Nullable Range>> blockRanges = new HashMap<>();

    /** Reads the manifest. */
    public DecodedManifest(Listing listing, Schema written, Set<Ranges.Field> fields, Layout layout) {
        this.written = written;
        fields.forEach(field -> ranges.put(field, new ArrayList<>()));
        // Nearly all the work is in parsing the bounds, so the next query's fields get their outlines too.
        Map<Ranges.Field, BlockRanges> others = new HashMap<>();
        if (!fields.isEmpty()) {
            Ranges.fieldsOf(written).stream()
                    .filter(field -> !fields.contains(field))
                    .limit(MOST_OTHER_FIELDS)
                    .forEach(field -> others.put(field, new BlockRanges()));
        }
        Function<org.apache.iceberg.DataFile, Entry> decode = file -> {
            others.forEach((field, blocks) -> blocks.add(field.rangeIfOfItsType(file)));
            ranges.forEach((field, column) -> column.add(field.rangeIn(file)));
            return new Entry(layout.resolve(file.location()), file.recordCount(), file.fileSizeInBytes());
        };
        this.entries = fields.isEmpty() ? listing.bareFiles(decode) : listing.files(decode);
        ranges.forEach((field, column) -> column.forEach(others.computeIfAbsent(field, own -> new BlockRanges())::add));
        others.forEach((field, blocks) -> blockRanges.put(field, blocks.ranges));
    }

    /** The ranges of a manifest's blocks: a hundredth of its size, and enough to pass over it. It stays cached when the whole does not. */
    public record Outline(Schema written, int blocks, Map<Ranges.Field, List<DataFile.@Nullable Range>> ranges)
            implements ManifestCache.Sized {
        /** A wanted field that it lacks may hold any value. */
        public boolean rulesOut(Ranges wanted, Predicate<ColumnRanges> mayMatch) {
            Cursor cursor = new Cursor(wanted, ranges);
            return IntStream.range(0, blocks).noneMatch(block -> mayMatch.test(cursor.at(block)));
        }

        @Override
        public long heapBytes() {
            return BYTES_PER_MANIFEST + (long) BYTES_PER_RANGE * blocks * ranges.size();
        }
    }

    /** With the fields of an earlier one too. */
    public Outline outline(@Nullable Outline earlier) {
        Map<Ranges.Field, List<DataFile.@Nullable Range>> all = new HashMap<>(blockRanges);
        if (earlier != null) {
            all.putAll(earlier.ranges());
        }
        return new Outline(written, (entries.size() + FILES_PER_BLOCK - 1) / FILES_PER_BLOCK, all);
    }

    /** The schema in the manifest's header. */
    public Schema written() {
        return written;
    }

    public Set<Ranges.Field> fields() {
        return ranges.keySet();
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** The files that may match, in the manifest's order. Each wanted field must be among {@link #fields}. */
    public List<DataFile> select(Ranges wanted, Predicate<ColumnRanges> mayMatch) {
        Cursor blocks = new Cursor(wanted, blockRanges);
        Cursor files = new Cursor(wanted, ranges);
        List<DataFile> selected = new ArrayList<>();
        for (int first = 0; first < entries.size(); first += FILES_PER_BLOCK) {
            if (mayMatch.test(blocks.at(first / FILES_PER_BLOCK))) {
                for (int file = first; file < Math.min(first + FILES_PER_BLOCK, entries.size()); file++) {
                    if (mayMatch.test(files.at(file))) {
                        Entry entry = entries.get(file);
                        selected.add(new DataFile(entry.path(), entry.rows(), entry.bytes(), files.byColumn()));
                    }
                }
            }
        }
        return selected;
    }

    @Override
    public long heapBytes() {
        return BYTES_PER_MANIFEST
                + entries.stream().mapToLong(entry -> entry.path().length()).sum()
                + entries.size() * (BYTES_PER_FILE + (long) BYTES_PER_RANGE * ranges.size());
    }

    /** It is given each file's range in turn. A block has none if any of its files has none. */
    private static final class BlockRanges {
        private final List<DataFile.@Nullable Range> ranges = new ArrayList<>();
        private int files;

        void add(DataFile.@Nullable Range range) {
            if (files++ % FILES_PER_BLOCK == 0) {
                ranges.add(range);
            } else {
                DataFile.Range block = ranges.get(ranges.size() - 1);
                ranges.set(ranges.size() - 1, block == null || range == null ? null : block.span(range));
            }
        }
    }

    /** Shows the ranges of one file or block after another, so that ruling one out allocates nothing. */
    private static final class Cursor implements ColumnRanges {
        private final int[] columnIds;
        private final List<List<DataFile.@Nullable Range>> columns = new ArrayList<>();
        private int index;

        Cursor(Ranges wanted, Map<Ranges.Field, List<DataFile.@Nullable Range>> byField) {
            int[] known = new int[wanted.byColumn().size()];
            wanted.byColumn().forEach((columnId, field) -> {
                List<DataFile.@Nullable Range> column = byField.get(field);
                if (column != null) {
                    known[columns.size()] = columnId;
                    columns.add(column);
                }
            });
            columnIds = Arrays.copyOf(known, columns.size());
        }

        Cursor at(int newIndex) {
            index = newIndex;
            return this;
        }

        @Override
        public DataFile.@Nullable Range rangeOf(int columnId) {
            for (int i = 0; i < columnIds.length; i++) {
                if (columnIds[i] == columnId) {
                    return columns.get(i).get(index);
                }
            }
            return null;
        }

        Map<Integer, DataFile.Range> byColumn() {
            Map<Integer, DataFile.Range> byColumn = new HashMap<>();
            for (int columnId : columnIds) {
                DataFile.Range range = rangeOf(columnId);
                if (range != null) {
                    byColumn.put(columnId, range);
                }
            }
            return byColumn;
        }
    }
}
