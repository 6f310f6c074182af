package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.stores.core.cache.FalseIndex;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.ingest.Ingester;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store has lost rows that the cache still has. */
class LastCopiesIT extends OnOwnCatalog {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSalvageKeepsTheCachedRowsThatARowStoreLost(boolean cacheIsBehind) throws IOException {
        shipments.ingest(ROWS, 10);
        reopenStores();
        Path standby = Volumes.copy(dir.resolve(ROWS), dir.resolve("standby"));
        shipments.ingest(ROWS, 1000);
        shipments.correct(Shipments.setStatus(3, "corrected"));
        shipments.stores().cache(shipments.table()).render(shipments.table());
        if (cacheIsBehind) {
            shipments.ingest(ROWS, 10);
            shipments.expectLost(1010, 1020);
        }
        reopenStores();
        Disk.deleteTree(dir.resolve(ROWS));
        Volumes.copy(standby, dir.resolve(ROWS));

        Exported exported = salvageAndExportWithoutTheCache();

        assertThat(exported.counts().missing()).isEqualTo(1000);
        assertThat(exported.rows("other")).extracting(row -> row.get("status")).containsExactly("corrected");
        assertThatThrownBy(() -> Exported.recovery(shipments).discard(TableRecovery.GiveUp.NOTHING))
                .hasMessageContaining("--give-up 1001");
        exported.ingestInto(LOG);
        shipments.correct(Shipments.setStatus(3, "corrected"));
        shipments.assertExact();
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts()));
        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
        assertThat(Volumes.filesIn(dir, "/rescued/")).isEmpty();
    }

    static Stream<Arguments> edits() {
        return Stream.of(
                arguments("float", 1.5f, widening("double"), Map.of("x", 1.5)),
                arguments("decimal(5,0)", BigDecimal.TEN, widening("decimal(30,0)"), Map.of("x", BigDecimal.TEN)),
                arguments("int", 7, List.of(new SchemaEdit.Rename("x", "y")), Map.of("y", 7)),
                arguments("int", 7, List.of(new SchemaEdit.Drop("x"), adding("x", "string")), Map.of()));
    }

    @ParameterizedTest
    @MethodSource("edits")
    void aSalvageKeepsRowsThatWereCachedUnderAnotherSchema(
            String type, Object value, List<SchemaEdit> edits, Map<String, Object> rescued) throws IOException {
        cacheAndLose(type, value);
        edits.forEach(shipments::alter);

        Exported exported = salvageAndExportWithoutTheCache();

        assertThat(exported.counts().missing()).isEqualTo(1);
        assertThatThrownBy(() -> Exported.recovery(shipments).discard(TableRecovery.GiveUp.NOTHING))
                .hasMessageContaining("--give-up 1");
        assertThat(exported.rows("missing").get(0))
                .containsEntry("id", 1000L)
                .containsAllEntriesOf(rescued)
                .hasSize(rescued.size() + 1);
    }

    @Test
    void aSalvageKeepsRowsThatWereCachedBeforeAStructGrewAndARendererFailed() throws IOException {
        cacheAndLose("struct<a:string>", Map.of("a", "inner"));
        widening("struct<a:string,b:int>").forEach(shipments::alter);
        assertThatThrownBy(() -> shipments.stores().cache(shipments.table()).render(shipments.table()))
                .isInstanceOf(StoreException.class);

        Exported exported = salvageAndExportWithoutTheCache();

        assertThat(exported.counts().missing()).isEqualTo(1);
        assertThat(exported.rows("missing").toString()).contains("inner");
    }

    @Test
    void aSalvageKeepsRowsThatWereCachedBeforeARelocation() throws IOException {
        cacheAndLose("int", 7);
        shipments.commit(new RelocateSource(
                shipments.name(),
                shipments.table().schema().id(),
                ROWS,
                dir.resolve("standby").toString()));

        assertThat(salvageAndExportWithoutTheCache().counts().missing()).isEqualTo(1);
    }

    @Test
    void aSalvageKeepsRowsThatOnlyAnOlderIndexLists() throws IOException {
        cacheAndLose("float", 1.5f);
        widening("double").forEach(shipments::alter);
        FalseIndex.write(cache(), shipments.table(), ROWS, Map.of());

        assertThat(salvageAndExportWithoutTheCache().counts().missing()).isEqualTo(1);
    }

    /** The renderer leaves a lane alone after a few misfits, as it does those beyond a round's work. */
    @Test
    void aCachedFileOfAnotherSchemaStaysUntilItsRowsAreRenderedAgain() throws IOException {
        shipments.ingest(LOG, 100);
        render();
        List<Path> cached = Volumes.filesIn(dir, "/cache/.*parquet$");
        shipments.alter(new SchemaEdit.Remap("status", LOG, "state"));
        shipments.alter(new SchemaEdit.Remap("weight", LOG, "status"));

        assertThat(render().misfits()).isNotEmpty();
        collectTheCache();
        assertThat(cached).isNotEmpty().allMatch(Files::exists);

        shipments.alter(new SchemaEdit.Remap("weight", LOG, "weight"));
        render();
        collectTheCache();
        assertThat(cached).noneMatch(Files::exists);
    }

    private TableCache.Progress render() {
        return shipments.stores().cache(shipments.table()).render(shipments.table());
    }

    private void collectTheCache() {
        CacheCollector collector = new CacheCollector(cache(), Duration.ZERO);
        Supplier<Retention> retention =
                () -> shipments.client().retention(shipments.name()).join();
        // The first round takes the files of every index for ones that are in use.
        collector.collect(retention);
        collector.collect(retention);
        shipments.ingest(ROWS, 1);
        awaitHorizon();
        collector.collect(retention);
    }

    private CacheDirectory cache() {
        return shipments
                .stores()
                .files(shipments.table(), shipments.table().source(FILES))
                .cache();
    }

    private static List<SchemaEdit> widening(String type) {
        return List.of(new SchemaEdit.Widen("x", ColumnType.parse(type)));
    }

    private static SchemaEdit adding(String column, String type) {
        return new SchemaEdit.Add(column, ColumnType.parse(type));
    }

    /** Leaves only the cache with the row 1000, which has this value in a column x. */
    private void cacheAndLose(String type, Object value) throws IOException {
        shipments.alter(adding("x", type));
        shipments.ingest(ROWS, 10);
        reopenStores();
        Path standby = Volumes.copy(dir.resolve(ROWS), dir.resolve("standby"));
        new Ingester(shipments.context("ingest"), ROWS).write(List.of(Map.of("id", 1000L, "x", value)));
        shipments.stores().cache(shipments.table()).render(shipments.table());
        reopenStores();
        Disk.deleteTree(dir.resolve(ROWS));
        Volumes.copy(standby, dir.resolve(ROWS));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSalvageKeepsTheCachedRecordsThatALogLost(boolean isRemapped) throws IOException {
        shipments.produce(1000);
        shipments.ingest(LOG, 1);
        backUp();
        shipments.client().submit(new ReleaseBackup()).join().orThrow();
        Path whole = Volumes.copy(dir.resolve(LOG), dir.resolve("whole"));
        Path files = dir.resolve(FILES);
        for (int round = 0; round < 3; round++) {
            shipments.produce(1);
            shipments.handOff(1);
            awaitHorizon();
            shipments.collect();
        }
        restore();
        Disk.deleteTree(files);
        Path trimmed = Files.move(dir.resolve(LOG), dir.resolve("trimmed"));
        Files.move(whole, dir.resolve(LOG));
        Exported.recovery(shipments).accept();
        shipments.stores().cache(shipments.table()).render(shipments.table());
        if (isRemapped) {
            shipments.alter(new SchemaEdit.Remap("status", LOG, "state"));
        }
        reopenStores();
        Disk.deleteTree(dir.resolve(LOG));
        Files.move(trimmed, dir.resolve(LOG));

        Exported exported = salvageAndExportWithoutTheCache();

        assertThat(exported.counts().missing()
                        + shipments.scan(shipments.table()).size())
                .isEqualTo(1001);
        shipments.alter(adding("status_before_remap", "string"));
        assertThat(exported.rows("missing"))
                .isNotEmpty()
                .allSatisfy(row -> assertThat(row)
                        .containsEntry(isRemapped ? "status_before_remap" : "status", "loaded " + row.get("id"))
                        .hasSize(3));
    }

    private Exported salvageAndExportWithoutTheCache() throws IOException {
        Exported.recovery(shipments).salvage(null).run(true);
        for (Path cached : Volumes.filesIn(dir, "/cache/")) {
            Files.delete(cached);
        }
        return export();
    }

    private void reopenStores() {
        shipments.stores().close();
    }
}
