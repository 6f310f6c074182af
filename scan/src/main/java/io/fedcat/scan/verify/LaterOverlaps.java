package io.fedcat.scan.verify;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Compares the keys of a table's own rows with its attached history, as {@link Overlaps} does, but all of them and a part at a time. It reads a split
 * that had none of the history's once more, when the history has next changed: whoever replaced a snapshot may have compared its new files before
 * that split came. Whoever replaces a later one has seen the split's rows, since the commit names its cut's schema. One thread may use it.
 */
public final class LaterOverlaps {
    /** So that a part is done long before its cut may be collected. */
    private static final long ROWS_PER_PART = 4_000_000;

    /**
     * @param row one whose key another source has too, for people
     * @param hasMore whether a part is left to compare
     */
    public record Result(Optional<String> row, boolean hasMore) {}

    /** The splits that were compared once, with the history of that time. */
    private final Map<Object, List<FileBounds>> cleanBeside = new HashMap<>();

    private final Set<Object> clean = new HashSet<>();

    public Result compareNextPart(Stores stores, Table table) {
        Map<Object, Split> own = new LinkedHashMap<>();
        AttachedRows.comparedIn(table)
                .forEach(history -> SharedKeys.ownSplitsBeside(stores, table, history)
                        .forEach(split -> own.put(nameOf(split), split)));
        clean.retainAll(own.keySet());
        cleanBeside.keySet().retainAll(own.keySet());
        List<FileBounds> attached =
                AttachedRows.comparedIn(table).stream().map(Source::files).toList();
        own.keySet().removeIf(name -> clean.contains(name) || attached.equals(cleanBeside.get(name)));
        TableScan scan = TableScan.of(table).select(Overlaps.comparedColumns(table));
        AttachedRows history = new AttachedRows(stores, table, scan.columns());
        List<Split> part = new ArrayList<>();
        long rows = 0;
        for (Iterator<Split> next = own.values().iterator(); next.hasNext() && rows < ROWS_PER_PART; ) {
            Split split = next.next();
            try (BatchReader batches = scan.batches(stores, split)) {
                for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                    history.add(batch);
                }
            }
            part.add(split);
            rows += split.mostRows();
        }
        Optional<String> row = history.takeFound();
        if (row.isEmpty()) {
            for (Split split : part) {
                Object name = nameOf(split);
                if (cleanBeside.remove(name) == null) {
                    cleanBeside.put(name, attached);
                } else {
                    clean.add(name);
                }
            }
        }
        return new Result(row, row.isEmpty() && part.size() < own.size());
    }

    /** Without revisions, which change with every write to a lane, while its rows keep their keys. */
    private static Object nameOf(Split split) {
        if (split instanceof Split.OfFile file) {
            return file.file().path();
        }
        List<LaneRange> ranges = split instanceof Split.OfCache cached
                ? cached.ranges()
                : split instanceof Split.OfLanes lanes ? lanes.ranges() : List.of(((Split.OfLane) split).range());
        return List.of(
                split.source(),
                split instanceof Split.OfCache cached ? cached.file().path() : "",
                ranges.stream()
                        .map(range -> LaneRange.of(range.lane(), range.from(), range.to()))
                        .toList());
    }
}
