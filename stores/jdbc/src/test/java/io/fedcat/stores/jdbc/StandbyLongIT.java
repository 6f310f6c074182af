package io.fedcat.stores.jdbc;

import static io.fedcat.stores.contract.RowStoreContract.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.local.Patience;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A failover between two real PostgreSQL servers with streaming replication. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StandbyLongIT {
    @Test
    void aStandbyWhoseLastWriteWasAbandonedDoesNotPassItOffAsTheSavedOne(@TempDir Path dir) {
        try (PostgresServer primary = new PostgresServer(dir.resolve("primary"));
                PostgresServer standby = primary.standby(dir.resolve("standby"))) {
            primary.start();
            primary.kill();
            standby.start();
            primary.start();
            String both = primary.location() + "," + standby.address();
            Fixture events = Fixture.of(SourceKind.ROWS, both + "/postgres");
            try (Stores stores = new Stores(new StoreSettings(Map.of(both, primary.settings())))) {
                RowStore store = stores.rows(events.table(), events.source());
                Revision first = new Revision(1, 0, 0, 0, rows(0, 3, "first"), List.of());
                Revision refusedDeletion = new Revision(2, 0, 3, 1, List.of(), List.of(1L));
                Revision saved = new Revision(3, 0, 3, 1, rows(1, 2, "saved"), List.of());
                store.stage(first, events.all());
                store.stage(refusedDeletion, events.all());
                awaitReplay(primary, standby);
                standby.kill();
                store.stage(saved, events.all());

                primary.kill();
                standby.start();
                Psql.run(standby, "postgres", "SELECT pg_promote()");

                LaneRange shown = new LaneRange(0, 0, 3, saved.number());
                assertThatThrownBy(() -> store.read(shown, events.all()).toList())
                        .hasMessageContaining("lost committed writes");
                assertThatThrownBy(() ->
                                store.stage(new Revision(4, 0, 3, saved.number(), List.of(), List.of()), events.all()))
                        .hasMessageContaining("lost committed writes");

                assertThat(store.salvage(5, shown, false, events.all())).isZero();
                assertThat(store.read(new LaneRange(0, 0, 3, 5), events.all()).toList())
                        .isEqualTo(first.rows());
            }
        }
    }

    /** The setting stands for a pooler that passes a standby off as the primary. Eight readers, and one that follows them, wait once. */
    @Test
    void aStandbyThatLagsIsOutOfReachAndHasLostNothing(@TempDir Path dir) {
        try (PostgresServer primary = new PostgresServer(dir.resolve("primary"));
                PostgresServer standby = primary.standby(dir.resolve("standby"))) {
            primary.start();
            primary.kill();
            standby.start();
            Fixture events = Fixture.of(SourceKind.ROWS, standby.location() + "/postgres");
            Map<String, String> settings = new HashMap<>(primary.settings());
            settings.put("targetServerType", "any");
            try (Stores stores = new Stores(new StoreSettings(Map.of(standby.location(), settings)))) {
                RowStore store = stores.rows(events.table(), events.source());
                LaneRange shown = new LaneRange(0, 0, 3, 9);
                long start = System.nanoTime();

                IntStream.rangeClosed(1, 8)
                        .mapToObj(revision -> CompletableFuture.runAsync(
                                () -> assertThatThrownBy(() -> store.differences(shown, revision))
                                        .isInstanceOf(OutOfReachException.class)
                                        .hasMessageContaining("found a standby"),
                                task -> new Thread(task).start()))
                        .toList()
                        .forEach(CompletableFuture::join);
                assertThatThrownBy(() -> store.read(shown, events.all()).toList())
                        .isInstanceOf(OutOfReachException.class);

                assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(110));
            }
        }
    }

    @Test
    void aWriteWhoseWaitForTheStandbyIsCancelledGoesOnWaiting(@TempDir Path dir) {
        try (PostgresServer primary = new PostgresServer(dir)) {
            primary.start();
            Fixture events = Fixture.of(SourceKind.ROWS, primary.location() + "/postgres");
            try (Stores stores = new Stores(new StoreSettings(Map.of(primary.location(), primary.settings())))) {
                RowStore store = stores.rows(events.table(), events.source());
                store.stage(new Revision(1, 0, 0, 0, rows(0, 3, "first"), List.of()), events.all());
                requireStandby(primary, "absent");

                CompletableFuture<Void> write = CompletableFuture.runAsync(
                        () -> store.stage(new Revision(2, 0, 3, 1, rows(3, 4, "second"), List.of()), events.all()),
                        task -> new Thread(task).start());
                String cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
                for (int cancelled = 0; cancelled < 3; cancelled++) {
                    Patience.until(
                            Patience.LONG,
                            () -> write.isDone()
                                    || !Psql.run(primary, "postgres", cancel).isEmpty());
                }
                assertThat(write).isNotDone();

                requireStandby(primary, "");
                write.join();
                assertThat(store.read(new LaneRange(0, 0, 4, 2), events.all()).toList())
                        .hasSize(4);
            }
        }
    }

    private static void requireStandby(PostgresServer primary, String name) {
        Psql.run(primary, "postgres", "ALTER SYSTEM SET synchronous_standby_names = '" + name + "'");
        // A reload would reach the server's processes one by one.
        primary.kill();
        primary.start();
    }

    private static void awaitReplay(PostgresServer primary, PostgresServer standby) {
        String written = Psql.run(primary, "postgres", "SELECT pg_current_wal_flush_lsn()");
        String replayed = "SELECT pg_last_wal_replay_lsn() >= '" + written + "'";
        assertThat(Patience.until(
                        Patience.LONG,
                        () -> Psql.run(standby, "postgres", replayed).equals("t")))
                .isTrue();
    }
}
