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
    private static final int BYTES_PER_MANIFEST = 4096;
    private static final int BYTES_PER_FILE = 80;
    private static final int BYTES_PER_RANGE = 100;

    private record Entry(String path, long rows, long bytes) {}

    private final Schema written;
    private final List<Entry> entries;

    /** For each field, its range in each file, or null where the manifest has none. */
    private final Map<Ranges.Field, List<DataFile.@Nullable Range>> ranges = new HashMap<>();

    /** The same for each block of files. */
    private final Map<Ranges.Field, List<DataFile.@Nullable Range>> blockRanges = new HashMap<>();

    /** Reads the manifest. */
    public DecodedManifest(Listing listing, Schema written, Set<Ranges.Field> fields, Layout layout) {
        this.written = written;
        fields.forEach(field -> ranges.put(field, new ArrayList<>()));
        Function<org.apache.iceberg.DataFile, Entry> decode = file -> {
            ranges.forEach((field, column) -> column.add(field.rangeIn(file)));
            return new Entry(layout.resolve(file.location()), file.recordCount(), file.fileSizeInBytes());
        };
        this.entries = fields.isEmpty() ? listing.bareFiles(decode) : listing.files(decode);
        ranges.forEach((field, column) -> blockRanges.put(field, byBlock(column)));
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

    /** A block has no range if any of its files has none. */
    private static List<DataFile.@Nullable Range> byBlock(List<DataFile.@Nullable Range> byFile) {
        List<DataFile.@Nullable Range> blocks = new ArrayList<>();
        for (int first = 0; first < byFile.size(); first += FILES_PER_BLOCK) {
            DataFile.Range block = byFile.get(first);
            for (DataFile.Range range : byFile.subList(first, Math.min(first + FILES_PER_BLOCK, byFile.size()))) {
                block = block == null || range == null ? null : block.span(range);
            }
            blocks.add(block);
        }
        return blocks;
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
