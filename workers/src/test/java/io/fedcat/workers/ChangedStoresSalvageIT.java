package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.engines.restore.Quarantine;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.salvage.Salvager;
import io.fedcat.workers.salvage.TableSalvager;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An old backup is salvaged, whose stores have changed their place or their shape since. Each case has a table, and all share one restore. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the first method the rest.
class ChangedStoresSalvageIT {
    private static final String LATER = "later";

    private enum Case {
        RELOCATED_FILES,
        RELOCATED_ROWS,
        ATTACHED_FILES,
        ATTACHED_ROWS,
        GONE_STORE,
        RELOCATED_EARLIER
    }

    @TempDir
    private static Path dir;

    private static final Map<Case, Shipments> TABLES = new HashMap<>();
    private static LocalCluster restored;

    @BeforeAll
    static void restoreAnOldBackup() throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster cluster = oneNode("original").start()) {
            for (Case each : Case.values()) {
                TABLES.put(each, new Shipments(cluster, dir.resolve(each.name())));
                beforeTheBackup(each, table(each));
            }
            Files.write(
                    backup, table(Case.GONE_STORE).client().cluster().backup().join());
            for (Case each : Case.values()) {
                afterTheBackup(each, table(each));
            }
            TABLES.values().forEach(ChangedStoresSalvageIT::collect);
        }
        restored = oneNode("restored").restoring(backup).start();
        TABLES.replaceAll((each, original) -> {
            try (original) {
                return new Shipments(restored, original);
            }
        });
    }

    private static void beforeTheBackup(Case each, Shipments shipments) throws IOException {
        switch (each) {
            case ATTACHED_FILES -> shipments.ingest(ROWS, 10);
            case RELOCATED_EARLIER -> {
                relocate(each, FILES, LATER);
                shipments.ingest(LOG, 10);
            }
            default -> shipments.ingest(LOG, 10);
        }
    }

    private static void afterTheBackup(Case each, Shipments shipments) throws IOException {
        switch (each) {
            case RELOCATED_FILES, GONE_STORE -> {
                relocate(each, FILES, LATER);
                shipments.moveEverythingToFiles();
            }
            case RELOCATED_ROWS -> {
                relocate(each, ROWS, LATER);
                shipments.move(LOG, ROWS);
            }
            case ATTACHED_FILES -> {
                attach(each, SourceSpec.files(LATER, place(each, LATER).toString()));
                shipments.move(ROWS, LATER);
                new Folder(shipments.context("folder"), LATER, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES).drain();
            }
            case ATTACHED_ROWS -> {
                attach(each, SourceSpec.rows(LATER, place(each, LATER).toString(), 2));
                shipments.move(LOG, LATER);
            }
            default -> shipments.moveEverythingToFiles();
        }
    }

    @AfterAll
    static void stop() {
        TABLES.values().forEach(Shipments::close);
        restored.close();
    }

    @Test
    void theOperatorIsLedToAFileStoreThatWasRelocated() {
        Shipments shipments = accepted(Case.RELOCATED_FILES);
        assertStopsFor(Case.RELOCATED_FILES, "table relocate");

        relocate(Case.RELOCATED_FILES, FILES, LATER);

        assertSalvagedWhole(shipments);
    }

    @Test
    void theOperatorIsLedToARowStoreThatWasRelocated() {
        Shipments shipments = accepted(Case.RELOCATED_ROWS);
        assertStopsFor(Case.RELOCATED_ROWS, "table relocate");

        relocate(Case.RELOCATED_ROWS, ROWS, LATER);

        assertSalvagedWhole(shipments);
    }

    @Test
    void theOperatorIsLedToAFileStoreThatWasAttached() {
        Shipments shipments = accepted(Case.ATTACHED_FILES);
        assertStopsFor(Case.ATTACHED_FILES, "{name: later, kind: files, ");

        attach(
                Case.ATTACHED_FILES,
                SourceSpec.files(LATER, place(Case.ATTACHED_FILES, LATER).toString()));

        assertSalvagedWhole(shipments);
    }

    @Test
    void theOperatorIsLedToARowStoreThatWasAttached() {
        Shipments shipments = accepted(Case.ATTACHED_ROWS);
        assertStopsFor(Case.ATTACHED_ROWS, "{name: later, kind: rows, lanes: 2, ");

        attach(
                Case.ATTACHED_ROWS,
                SourceSpec.rows(LATER, place(Case.ATTACHED_ROWS, LATER).toString(), 2));

        assertSalvagedWhole(shipments);
    }

    @Test
    void theOperatorMayGoOnWithoutSuchAStore() {
        Shipments shipments = accepted(Case.GONE_STORE);

        new TableSalvager(shipments.context("operator"), null, true).salvage(false);

        assertThat(shipments.scan(shipments.table())).isEmpty();
    }

    @Test
    void aRelocationThatTheBackupKnowsStopsNothing() {
        assertSalvagedWhole(accepted(Case.RELOCATED_EARLIER));
    }

    private static void assertStopsFor(Case each, String advice) {
        assertThatThrownBy(() -> salvage(table(each)))
                .hasMessageContainingAll(
                        "nothing was changed", advice, place(each, LATER).toString());
    }

    private static void assertSalvagedWhole(Shipments shipments) {
        salvage(shipments);
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.round();
        }
        shipments.assertExact();
        shipments.ingest(ROWS, 8);
        shipments.assertExact();
    }

    private static void salvage(Shipments shipments) {
        new TableSalvager(shipments.context("operator"), null).salvage(false);
        Salvager lanes = new Salvager(shipments.context("operator"), ROWS);
        lanes.findBrokenLanes().keySet().forEach(lane -> lanes.salvage(lane, false));
    }

    private static Shipments accepted(Case each) {
        Shipments shipments = table(each);
        assertThat(Quarantine.of(shipments.client()).orElseThrow().accept(shipments.name()))
                .isEmpty();
        return shipments;
    }

    private static void relocate(Case each, String source, String to) {
        Shipments shipments = table(each);
        shipments.commit(new RelocateSource(
                shipments.name(),
                shipments.table().schema().id(),
                source,
                place(each, to).toString()));
    }

    private static void attach(Case each, SourceSpec source) {
        Shipments shipments = table(each);
        shipments.commit(
                new AttachSource(shipments.name(), shipments.table().schema().id(), source));
    }

    private static Shipments table(Case each) {
        return Objects.requireNonNull(TABLES.get(each));
    }

    private static Path place(Case each, String name) {
        return dir.resolve(each.name()).resolve(name);
    }

    private static ClusterBuilder oneNode(String name) {
        return LocalCluster.in(dir.resolve(name)).nodes(1).retention(Duration.ofSeconds(1));
    }

    private static void collect(Shipments shipments) {
        long version = shipments.table().changedAt();
        await().atMost(Shipments.PATIENCE)
                .until(() -> shipments.client().clock().join().horizon() >= version);
        shipments.collect();
    }
}
