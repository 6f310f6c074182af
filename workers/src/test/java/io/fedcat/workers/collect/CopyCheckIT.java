package io.fedcat.workers.collect;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.turn.Turn;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyCheckIT extends OnOneTable {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowStoreThatAnEarlierReleaseDetachedKeepsTheRowsThatTheTableLacks(boolean lacksOne) {
        shipments.ingest(ROWS, 20);
        shipments.correct(Correction.deletion(Map.of("id", 3L)));
        shipments.move(ROWS, FILES);
        if (lacksOne) {
            shipments.ingest(ROWS, 1);
            handOffToNowhere();
        }
        Table before = shipments.table();
        shipments.commit(new DetachSource(before.name(), before.schema().id(), ROWS));
        Retention retention = shipments.client().retention(before.name()).join();
        RowStore store = shipments.stores().rows(before, before.source(ROWS));
        Retention.Departed withoutBounds = new Retention.Departed(
                retention.version(),
                0,
                before.id(),
                ROWS,
                SourceKind.ROWS,
                before.source(ROWS).location());

        new CopyCheck(shipments.context("collector"), List::of)
                .keepUncopied(shipments.table(), withoutBounds, store, retention);

        assertThat(store.kept()).hasSize(lacksOne ? 1 : 0);
    }

    @Test
    void aLogThatWasAttachedAgainIsNotKeptForTheRecordsBelowItsFirstStart() {
        shipments.produce(10);
        attachInPlaceOf(LOG, "later", LaneVector.of(10, 0, 0, 0));
        shipments.ingest("later", 20);
        shipments.move("later", FILES);
        attachInPlaceOf(
                "later", "renamed", shipments.table().source("later").lanes().end());

        shipments.collect();

        Table table = shipments.table();
        assertThat(shipments.stores().log(table, table.source("renamed")).kept())
                .isEmpty();
    }

    @Test
    void norIsItIfTheSourceThatResumedItHasBeenDetachedToo() {
        shipments.produce(10);
        attachInPlaceOf(LOG, "later", LaneVector.of(10, 0, 0, 0));
        shipments.ingest("later", 20);
        shipments.move("later", FILES);
        attachInPlaceOf(
                "later", "renamed", shipments.table().source("later").lanes().end());
        Table table = shipments.table();
        shipments.commit(new DetachSource(table.name(), table.schema().id(), "renamed"));

        shipments.collect();

        assertThat(shipments.stores().log(table, table.source("renamed")).kept())
                .isEmpty();
    }

    private void attachInPlaceOf(String old, String name, LaneVector start) {
        Table table = shipments.table();
        SourceSpec log =
                SourceSpec.log(name, table.source(old).location(), start.size()).startingAt(start);
        shipments.commit(new DetachSource(table.name(), table.schema().id(), old));
        shipments.commit(
                new AttachSource(table.name(), shipments.table().schema().id(), log));
    }

    private void handOffToNowhere() {
        try (Turn turn = Turn.await(shipments.context("faulty"), ROWS, ClaimKind.MOVE, LaneSet.first(2))) {
            Table table = turn.table();
            List<LaneRange> ranges =
                    List.of(LaneRange.shownBy(table.source(ROWS), 0), LaneRange.shownBy(table.source(ROWS), 1));
            shipments.commit(new HandOff(
                    table.name(), ROWS, turn.token(), table.schema().id(), ranges, new Destination.Nowhere()));
        }
    }
}
