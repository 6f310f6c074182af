package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.keyed.Rekeying;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.NoticedChanges;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sole voter's disk goes back, and its machine reboots. Each test has a table of its own, and all share that one fault. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the first method the rest.
class ForgottenWritesIT {
    @TempDir
    private static Path dir;

    private static LocalCluster cluster;
    private static Shipments written;
    private static Shipments dropped;
    private static Shipments edited;
    private static Shipments keyed;
    private static Shipments screened;
    private static Shipments relocated;
    private static long relocatedAt;

    @BeforeAll
    static void goBack() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .retention(Duration.ofSeconds(1))
                .start();
        LocalNode node = cluster.node(0);
        try (Shipments first = new Shipments(cluster, dir.resolve("written"));
                Shipments second = new Shipments(cluster, dir.resolve("dropped"));
                Shipments toEdit = new Shipments(cluster, dir.resolve("edited"));
                Shipments toKey = new Shipments(cluster, dir.resolve("keyed"));
                Shipments toScreen = new Shipments(cluster, dir.resolve("screened"));
                Shipments toRelocate = new Shipments(cluster, dir.resolve("relocated"))) {
            toEdit.handOff(3);
            toKey.commit(new DetachSource(toKey.name(), toKey.table().schema().id(), ROWS, false));
            toKey.handOff(3);
            Rekeying.apply(toKey.context("operator"), new UpsertSpec(List.of(), null, 0), Set.of());
            Sweep.run(toScreen.context("operator"));
            first.ingest(ROWS, 20);
            second.handOff(20);
            node.kill();
            Path older = node.copyDisk();
            cluster.start();

            first.ingest(ROWS, 20);
            second.ingest(ROWS, 20);
            second.handOff(20);
            awaitHorizon(second);
            second.collect();
            delete(toEdit, 1);
            delete(toKey, 1);
            appendBadRecord(toScreen);
            toScreen.ingest(LOG, 1);
            toScreen.collect();
            Table before = toRelocate.table();
            new NoticedChanges(toRelocate.client(), toRelocate.stores(), "operator")
                    .commit(
                            before,
                            new RelocateSource(
                                    before.name(),
                                    before.schema().id(),
                                    FILES,
                                    dir.resolve("elsewhere").toString()))
                    .orThrow();
            relocatedAt = toRelocate.table().schema().id();
            toRelocate.handOff(3);

            node.kill();
            node.restoreDisk(older);
            node.forgetWitness();
            cluster.start();
            written = new Shipments(cluster, first);
            dropped = new Shipments(cluster, second);
            edited = new Shipments(cluster, toEdit);
            keyed = new Shipments(cluster, toKey);
            screened = new Shipments(cluster, toScreen);
            relocated = new Shipments(cluster, toRelocate);
        }
        // Until its tokens have caught up, the stores refuse such a catalog anyway.
        for (int i = 0; i < 50; i++) {
            Turn.seize(written.context("operator"), FILES, ClaimKind.WRITE).close();
        }
    }

    @AfterAll
    static void stop() {
        Stream.of(written, dropped, edited, keyed, screened, relocated).forEach(Shipments::close);
        cluster.close();
    }

    @Test
    void aRowStoresLastWriteIsNotTakenForAnAbandonedOne() {
        assertThat(written.positionsIn(ROWS)).isEqualTo(20);

        assertThatThrownBy(() -> written.ingest(ROWS, 20)).hasMessageContaining("gone back");
        assertThat(failuresOfCollector(written)).singleElement().asString().contains("collected nothing", "gone back");
    }

    @Test
    void aDropDeletesNothingThatTheCatalogHadForgotten() throws IOException {
        List<Path> before = storedFiles();
        dropped.drop();
        awaitHorizon(dropped);

        assertThat(failuresOfCollector(dropped))
                .hasSize(2)
                .allSatisfy(failure -> assertThat(failure).asString().contains("gone back", "backup discard"));
        assertThat(storedFiles()).isEqualTo(before);
    }

    @Test
    void anEditThatNoCollectorHasSeenStopsCollectorsAndEditors() {
        assertThat(failuresOfCollector(edited)).singleElement().asString().contains("gone back");
        assertThatThrownBy(() -> delete(edited, 2)).hasMessageContaining("gone back");
        assertThatThrownBy(() -> Sweep.run(edited.context("operator"))).hasMessageContaining("gone back");
    }

    @Test
    void aReaderCanTellThatRowsAreForgotten() {
        assertThat(ConfirmedRows.signOfGoingBack(written.context("verify"), written.table()))
                .hasValueSatisfying(sign -> assertThat(sign).contains("gone back"));
    }

    @Test
    void aPurgeDoesNotSucceedOnATableWhoseOnlyDeletionIsForgotten() {
        assertThatThrownBy(new Purge(edited.context("purge"))::round).hasMessageContaining("gone back");
    }

    @Test
    void aKeyedTablesPublisherDoesNotCatchUpWithForgottenEdits() {
        long edits = keyed.table().edits().count();
        keyed.produce(1);
        try (Publisher publisher = new Publisher(keyed.context("publisher"), LOG, Duration.ZERO)) {
            assertThatThrownBy(publisher::round).hasMessageContaining("gone back");
        }
        assertThat(keyed.table().edits().count()).isEqualTo(edits);
    }

    @Test
    void forgottenBadRecordsAreNotErased() {
        KeptBadRecords kept = new KeptBadRecords(screened.context("operator"));
        assertThat(kept.forEach(record -> {}, unreadable -> {})).isZero();
        assertThatThrownBy(kept::discard).hasMessageContaining("gone back");
    }

    @Test
    void aForgottenRelocationStopsTheWorkersAtTheOldLocation() {
        assertThat(failuresOfCollector(relocated)).singleElement().asString().contains("gone back", "elsewhere");

        for (int column = 0; relocated.table().schema().id() <= relocatedAt; column++) {
            relocated.alter(new SchemaEdit.Add("later" + column, ColumnType.parse("string"), false));
        }

        assertThat(failuresOfCollector(relocated)).singleElement().asString().contains("gone back", "elsewhere");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatIsRelocatedBackIsNotTakenForAForgottenOne(boolean throughTheBareApi, @TempDir Path own) {
        try (Shipments shipments = new Shipments(cluster, own)) {
            NoticedChanges changes = new NoticedChanges(shipments.client(), shipments.stores(), "operator");
            Function<String, RelocateSource> to = place -> new RelocateSource(
                    shipments.name(),
                    shipments.table().schema().id(),
                    FILES,
                    own.resolve(place).toString());
            changes.commit(shipments.table(), to.apply("elsewhere")).orThrow();
            if (throughTheBareApi) {
                var unused = shipments.pin("history");
                shipments.commit(to.apply(FILES));
                shipments.collect();
                shipments.client().submit(new ReleasePin("history")).join().orThrow();
            } else {
                changes.commit(shipments.table(), to.apply(FILES)).orThrow();
            }
            awaitHorizon(shipments);

            assertThat(failuresOfCollector(shipments)).isEmpty();
        }
    }

    private static void delete(Shipments shipments, long id) {
        new TableCorrector(shipments.context("editor"), null).apply(List.of(Correction.deletion(Map.of("id", id))));
    }

    private static void appendBadRecord(Shipments shipments) {
        Table table = shipments.table();
        shipments.stores().log(table, table.source(LOG)).append(0, List.of("not JSON".getBytes(UTF_8)));
    }

    private static List<Event> failuresOfCollector(Shipments shipments) {
        Steps steps = new Steps();
        new Collector(shipments.context("collector", steps), Duration.ZERO).drain();
        return steps.of(Step.FAILED);
    }

    private static void awaitHorizon(Shipments shipments) {
        long version = shipments.client().clock().join().version();
        await().atMost(Shipments.PATIENCE)
                .until(() -> shipments.client().clock().join().horizon() >= version);
    }

    private static List<Path> storedFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(dir.resolve("dropped"))) {
            return paths.filter(path -> path.toString().endsWith(".parquet")
                            || path.toString().endsWith(".db"))
                    .sorted()
                    .toList();
        }
    }
}
