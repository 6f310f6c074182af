package io.fedcat.engines.splits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.file.DataFile;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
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
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No store is on this class path, so these also show that planning lanes and empty sources opens none. */
class TableScanTest {
    private static final long SPLIT = TableScan.SPLIT_POSITIONS;
    private static final Column ID = new Column(1, "id", ColumnType.parse("int"), true);
    private static final Column SEEN = new Column(2, "seen", ColumnType.parse("timestamptz"), false);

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

    @Test
    void aScanAndItsSplitsReachAWorkerUnchanged() {
        Filter filter = new Filter.Or(List.of(
                Filter.compare(SEEN, Filter.Operator.LESS, Instant.parse("1969-12-31T23:59:59.999999Z")),
                new Filter.And(List.of(Filter.compare(ID, Filter.Operator.AT_LEAST, -5), Filter.ANY_ROW))));
        TableScan scan = new TableScan(table(1, ID, SEEN), List.of(SEEN), filter);

        assertThat(Wire.decodeScan(Wire.encode(scan))).isEqualTo(scan);
        assertThat(List.of(
                        new Split.OfLane("rows", new LaneRange(3, 5, 1L << 40, 9)),
                        new Split.OfFile("files", new DataFile("s3://bucket/a.parquet", 7, 1L << 33, Map.of()))))
                .allMatch(split -> Wire.decodeSplit(Wire.encode(split)).equals(split));
    }

    @Test
    void aPlannedScanFollowsARenameButNotAChangeToWhatItReads() {
        Filter filter = Filter.compare(ID, Filter.Operator.EQUAL, 1);
        TableScan planned = new TableScan(table(1, ID, SEEN), List.of(ID), filter);
        Column renamed = new Column(ID.id(), "number", ID.type(), true);

        TableScan followed = planned.on(table(1, renamed));
        assertThat(followed.columns()).containsExactly(renamed);
        assertThat(followed.filter().columns()).containsExactly(renamed);

        Column widened = new Column(ID.id(), ID.name(), ColumnType.parse("long"), true);
        Column addedAgain = new Column(3, ID.name(), ID.type(), true);
        for (Table changed : List.of(table(1, widened), table(1, addedAgain), table(2, ID, SEEN))) {
            assertThatThrownBy(() -> planned.on(changed)).hasMessageContaining("Plan the query again");
        }
    }

    private static Table table(long id, Column... columns) {
        return new Table(TableName.parse("a.b"), id, 1, new Schema(1, List.of(columns)), List.of());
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
