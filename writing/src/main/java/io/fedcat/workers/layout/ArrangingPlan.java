package io.fedcat.workers.layout;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.SmallFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What one compaction of a table with a {@link RowLayout} writes again. Repeating it comes to an end: a split leaves no file unarranged
 * and at most one <b>remainder</b>, which is the files that its small partitions share, and a merge leaves fewer files.
 *
 * @param toSplit files whose rows are sorted together, and divided by partition
 * @param toMerge groups of one partition's files, which each become one
 */
record ArrangingPlan(List<DataFile> toSplit, List<List<DataFile>> toMerge) {
    /** So many files of the target size are read for each of the two. */
    private static final int FILES_AT_ONCE = 2;

    /**
     * @param files the newest first, with the ranges of the columns
     * @param columns those that the layout uses
     */
    static ArrangingPlan of(List<DataFile> files, RowLayout layout, List<Column> columns, long targetBytes) {
        SortKey key = new SortKey(layout, columns);
        List<DataFile> unarranged = new ArrayList<>();
        Map<long[], List<DataFile>> byPartition = new TreeMap<>(Arrays::compare);
        Map<Long, List<DataFile>> remainders = new LinkedHashMap<>();
        for (DataFile file : files) {
            boolean isArranged = file.isArranged(layout);
            Batch bounds = boundsOf(file, columns);
            long[] partition = key.partitionOf(bounds, 0);
            boolean isOfOne =
                    file.rows() >= Sorter.LEAST_PARTITION_ROWS && Arrays.equals(partition, key.partitionOf(bounds, 1));
            // Most files of a stream lie within one partition as they are.
            boolean needsNothing =
                    layout.sortBy().isEmpty() && columns.stream().allMatch(column -> file.rangeOf(column.id()) != null);
            if (isOfOne && (isArranged || needsNothing)) {
                byPartition
                        .computeIfAbsent(partition, none -> new ArrayList<>())
                        .add(file);
            } else if (isArranged) {
                remainders
                        .computeIfAbsent(Snapshot.tokenIn(file.path()), none -> new ArrayList<>())
                        .add(file);
            } else {
                unarranged.add(file);
            }
        }
        Collections.reverse(unarranged);
        List<DataFile> toSplit = new ArrayList<>();
        SmallFiles.choose(remainders.values().stream(), ArrangingPlan::bytesOf, targetBytes)
                .forEach(toSplit::addAll);
        toSplit.addAll(first(unarranged, DataFile::bytes, FILES_AT_ONCE * targetBytes));
        List<List<DataFile>> toMerge = byPartition.values().stream()
                .map(some -> SmallFiles.choose(some.stream(), DataFile::bytes, targetBytes))
                .filter(some -> !some.isEmpty())
                .sorted(Comparator.comparingInt(some -> -some.size()))
                .toList();
        return new ArrangingPlan(toSplit, first(toMerge, ArrangingPlan::bytesOf, FILES_AT_ONCE * targetBytes));
    }

    List<DataFile> replaced() {
        return Stream.concat(toSplit.stream(), toMerge.stream().flatMap(List::stream))
                .toList();
    }

    static long bytesOf(List<DataFile> files) {
        return files.stream().mapToLong(DataFile::bytes).sum();
    }

    /** A row of the least values, and one of the greatest. */
    private static Batch boundsOf(DataFile file, List<Column> columns) {
        Batch.Builder bounds =
                Batch.Builder.of(columns.stream().map(Column::type).toList(), 2, Long.MAX_VALUE);
        for (Function<DataFile.Range, Object> bound :
                List.<Function<DataFile.Range, Object>>of(DataFile.Range::least, DataFile.Range::most)) {
            bounds.add(Row.of(
                    Origin.UNKNOWN,
                    0,
                    columns.stream()
                            .map(column -> Optional.ofNullable(file.rangeOf(column.id()))
                                    .map(bound)
                                    .orElse(null))
                            .toArray()));
        }
        return bounds.build();
    }

    private static <T> List<T> first(List<T> items, ToLongFunction<T> bytes, long enough) {
        int count = 0;
        for (long taken = 0; count < items.size() && taken < enough; count++) {
            taken += bytes.applyAsLong(items.get(count));
        }
        return items.subList(0, count);
    }
}
