package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MisfitException;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetBadRecords;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.FalseIndex;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.render.Renderer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cached file that lacks a record serves only cuts in which that record is dead. */
class OmissionsIT extends OnOneTable {
    private static final Map<String, Object> HEAVY = Map.of("id", -1L, "status", "heavy", "weight", 3_000_000_000L);

    @Test
    void theSegmentsOfARefusedPublishHideNoRecordThatFitsLater() {
        publishAndFailToKill(() -> shipments.alter(new SchemaEdit.Widen("weight", ColumnType.parse("long"))));
        publish(Segmenting.NEVER, event -> {});

        assertThat(countThroughCache(shipments.table())).isEqualTo(70_002);
    }

    @Test
    void aHandOffGoesByTheVouchersOmissionsWhateverTheIndexSays() {
        publishAndFailToKill(() -> shipments.commit(
                new SetBadRecords(shipments.name(), shipments.table().schema().id(), LOG, BadRecords.STOP)));
        publish(Segmenting.NEVER, event -> {});
        Table table = shipments.table();
        CacheDirectory cache =
                shipments.stores().files(table, table.source(FILES)).cache();
        assertThat(cache.listFiles()).hasSize(1);
        cache.listFiles()
                .forEach((name, bytes) -> FalseIndex.write(
                        cache,
                        table,
                        LOG,
                        Map.of(
                                new CachedFile(cache.pathOf(name), 70_000, bytes, Map.of()),
                                List.of(LaneRange.shownBy(table.source(LOG), 0)))));

        handOff(new Steps());

        assertThat(shipments.positionsIn(LOG))
                .as("the live record that does not fit")
                .isEqualTo(1);
    }

    @Test
    void aMergedFileServesNoCutFromBeforeTheDeathButStillTheLaterOnes() {
        shipments.produce(10);
        appendHeavy();
        publish(Segmenting.NEVER, event -> {});
        Table before = shipments.pin("before");
        Sweep.run(shipments.context("operator"));
        for (int round = 0; round < 8; round++) {
            shipments.produce(10);
            publish(Segmenting.NEVER, event -> {});
            new Renderer(shipments.context("renderer"), Duration.ZERO).drain();
            assertThatThrownBy(() -> countThroughCache(before)).isInstanceOf(MisfitException.class);
        }
        Table after = shipments.table();
        assertThat(shipments.stores().cache(after).available(after).files()).hasSize(1);

        Steps steps = new Steps();
        handOff(steps);

        assertThat(steps.of(Step.COPIED))
                .extracting(Event::detail)
                .containsExactly("90 rows from the cache to 'files'");
        shipments.assertExact();
    }

    @Test
    void anIndexThatSaysNothingOfOmissionsServesOnlyFilesWithARowForEachPosition() {
        shipments.produce(10);
        publish(Segmenting.NEVER, event -> {});
        new Renderer(shipments.context("renderer"), Duration.ZERO).drain();
        shipments.produce(5);
        appendHeavy();
        publish(Segmenting.NEVER, event -> {});
        Sweep.run(shipments.context("operator"));
        new Renderer(shipments.context("renderer"), Duration.ZERO).drain();
        Table table = shipments.table();

        FalseIndex.withoutItsEnd(
                shipments.stores().files(table, table.source(FILES)).cache(), table);

        Cover cover = shipments.stores().cache(table).available(table);
        assertThat(cover.pieces()).extracting(piece -> piece.file().rows()).containsExactly(10L);
        assertThat(countThroughCache(table)).isEqualTo(15);
    }

    /** Leaves a head and a segment without the heavy record, for a publish that is not saved. */
    private void publishAndFailToKill(Runnable changeOfSchema) {
        shipments.handOff(1);
        Sweep.run(shipments.context("operator"));
        shipments.produce(70_000);
        appendHeavy();
        publish(Segmenting.ALWAYS, event -> {
            if (event.step() == Step.STAGED) {
                changeOfSchema.run();
            }
        });
        assertThat(shipments.positionsIn(LOG)).isZero();
    }

    private void publish(Segmenting segmenting, Listener listener) {
        try (Publisher publisher = new Publisher(
                shipments.context("publisher", listener).withSegmenting(segmenting), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }

    private void handOff(Steps steps) {
        new Mover(shipments.context("mover", steps).withSegmenting(Segmenting.ALWAYS), Shipments.route(LOG, FILES))
                .drain();
    }

    private void appendHeavy() {
        Table table = shipments.table();
        shipments.stores().log(table, table.source(LOG)).append(0, List.of(Json.write(HEAVY)));
    }

    private static long countThroughCache(Table table) {
        TableScan scan = TableScan.of(table);
        try (Stores stores = new Stores();
                Stream<Split> splits = scan.splitsThroughCache(stores)) {
            return splits.mapToLong(split -> scan.read(stores, split).toList().size())
                    .sum();
        }
    }
}
