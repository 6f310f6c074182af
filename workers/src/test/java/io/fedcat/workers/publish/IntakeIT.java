package io.fedcat.workers.publish;

import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.BatchMemory;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.workers.fixture.OnOneTable;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a publisher takes in a backlog. */
class IntakeIT extends OnOneTable {
    private static final Block ALL_LANES = new Block(LOG, 0, 3);

    @Test
    void whatWasReadAheadFollowsThePublishedRecords() {
        try (Intake intake = readingAhead(true)) {
            try (NewRecords next = intake.next(shipments.table(), null)) {
                assertThat(next.grown()).singleElement().matches(range -> range.from() == 11 && range.to() == 16);
            }
        }
    }

    @Test
    void whatWasReadAheadOfARefusedPublishIsDropped() {
        try (Intake intake = readingAhead(false);
                NewRecords again = intake.next(shipments.table(), null)) {
            assertThat(again.grown()).singleElement().matches(range -> range.from() == 1 && range.to() == 16);
        }
    }

    @Test
    void whatWasReadAheadUnderAnotherSchemaIsDropped() {
        try (Intake intake = readingAhead(true)) {
            shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string")));
            Table table = shipments.table();
            try (NewRecords next = intake.next(table, null)) {
                assertThat(next.decoded().get(0).batches().get(0).columns())
                        .hasSameSizeAs(table.schema().columns());
            }
        }
    }

    @Test
    void aRoundIsDecodedAlthoughOthersHoldAllTheMemory() {
        append(0, 17_000);
        try (BatchMemory others = BatchMemory.takeShare();
                Intake intake = new Intake(shipments.stores(), ALL_LANES)) {
            others.resize(Runtime.getRuntime().maxMemory());
            try (NewRecords records = intake.next(shipments.table(), null)) {
                assertThat(records.decoded())
                        .singleElement()
                        .matches(rows -> rows.range().length() == 17_000);
            }
        }
    }

    @Test
    void aNewLogsBacklogIsCachedButForItsShortestLane() {
        append(0, 17_000);
        append(1, 3);
        publish();

        Cover cover = shipments.stores().cache(shipments.table()).available(shipments.table());
        assertThat(cover.pieces()).singleElement().matches(piece -> piece.file().rows() == 17_000);
        assertThat(cover.gaps()).singleElement().matches(gap -> gap.range().length() == 3);
    }

    @Test
    void hotNeighboursAreFetchedApart() {
        List<Integer> lanes = IntStream.range(0, 256).boxed().toList();
        LaneVector ends = LaneVector.of(
                lanes.stream().mapToLong(lane -> lane < 3 ? 85_000 : 1000).toArray());
        List<List<Integer>> groups =
                NewRecords.inGroups(lanes, new LaneBounds(LaneVector.zeros(256), ends, LaneVector.zeros(256)), 8);

        assertThat(groups).hasSizeLessThanOrEqualTo(8).noneMatch(group -> group.containsAll(List.of(0, 1, 2)));
        assertThat(groups.stream().flatMap(List::stream)).containsExactlyElementsOf(lanes);
    }

    private Intake readingAhead(boolean publishes) {
        append(0, 1);
        publish();
        append(0, 10);
        Intake intake = new Intake(shipments.stores(), ALL_LANES);
        Table table = shipments.table();
        try (NewRecords first = intake.next(table, null)) {
            if (publishes) {
                publish();
            }
            append(0, 5);
            intake.readAhead(table, first);
        }
        return intake;
    }

    private void append(int lane, int records) {
        Table table = shipments.table();
        shipments
                .stores()
                .log(table, table.source(LOG))
                .append(
                        lane,
                        shipments.expectNew(records).stream().map(Json::write).toList());
    }

    private void publish() {
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }
}
