package io.fedcat.recovery.restore;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.stores.Stores;
import java.util.stream.Stream;

/** Reads all that a log or a row store shows, which checks it, past the rows that are sound but do not fit the schema. */
public final class EveryRow {
    private EveryRow() {}

    /** Of a file store, it reads only the manifests. */
    public static void read(Stores stores, TableScan scan, Source source) {
        try (Stream<Split> splits = scan.splits(stores, source)) {
            splits.forEach(split -> {
                if (split instanceof Split.OfLane one) {
                    read(stores, scan, one);
                } else if (split instanceof Split.OfLanes many) {
                    many.ranges().forEach(range -> read(stores, scan, new Split.OfLane(many.source(), range)));
                }
            });
        }
    }

    private static void read(Stores stores, TableScan scan, Split.OfLane split) {
        LaneRange unread = split.range();
        while (unread.length() > 0) {
            try (BatchReader rows = scan.stored(stores, new Split.OfLane(split.source(), unread))) {
                while (rows.next() != null) {
                    // Reading a row checks it.
                }
                return;
            } catch (MisfitException e) {
                unread = unread.onFrom(e.position() + 1);
            }
        }
    }
}
