package io.fedcat.engines.splits;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No store is on this class path, so these also show that planning lanes and empty sources opens none. */
class TableScanTest {
    private static final long SPLIT = TableScan.SPLIT_POSITIONS;

    @Test
    void aLongLaneIsCutIntoAdjoiningSplitsAndAnEmptyOneHasNone() {
        LaneBounds bounds = new LaneBounds(LaneVector.of(7, 5), LaneVector.of(7, 5 + 2 * SPLIT + 1), LaneVector.EMPTY);

        assertThat(splits(SourceKind.LOG, bounds))
                .containsExactly(
                        new Split.OfLane("s", LaneRange.of(1, 5, 5 + SPLIT)),
                        new Split.OfLane("s", LaneRange.of(1, 5 + SPLIT, 5 + 2 * SPLIT)),
                        new Split.OfLane("s", LaneRange.of(1, 5 + 2 * SPLIT, 5 + 2 * SPLIT + 1)));
    }

    @Test
    void aRowStoreIsReadAsOfEachLanesRevision() {
        LaneBounds bounds = new LaneBounds(LaneVector.of(0, 2), LaneVector.of(3, 8), LaneVector.of(4, 9));

        assertThat(splits(SourceKind.ROWS, bounds))
                .containsExactly(
                        new Split.OfLane("s", new LaneRange(0, 0, 3, 4)),
                        new Split.OfLane("s", new LaneRange(1, 2, 8, 9)));
    }

    @Test
    void anEmptyFileStoreHasNoSplits() {
        assertThat(splits(SourceKind.FILES, FileBounds.NONE)).isEmpty();
    }

    private static List<Split> splits(SourceKind kind, Bounds bounds) {
        Source source = new Source("s", kind, "/nowhere", 0, List.of(), bounds);
        Table table = new Table(TableName.parse("a.b"), 1, 1, new Schema(1, List.of()), List.of(source));
        try (Stores stores = new Stores();
                Stream<Split> splits = TableScan.of(table).splits(stores)) {
            return splits.toList();
        }
    }
}
