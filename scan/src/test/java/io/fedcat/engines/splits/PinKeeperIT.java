package io.fedcat.engines.splits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.request.Commit;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Against a real node, whose cuts are pinned for four seconds instead of ten minutes. */
@Timeout(180)
class PinKeeperIT {
    private static final TableName TABLE = TableName.parse("a.b");
    private static final List<TableName> TABLES = List.of(TABLE);
    private static final CreateTable CREATE =
            new CreateTable(TABLE, List.of(new ColumnSpec("id", ColumnType.parse("long"), true)), List.of());
    private static final Duration RETENTION = Duration.ofSeconds(4);
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static FedcatClient client;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.in(dir).nodes(1).inMemory().retention(RETENTION).start();
        client = cluster.connect();
        commit(CREATE);
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void aQueryThatOutlastsItsPinHoldsANamedOneUntilItEnds() {
        long version;
        try (HeldCut held = PinKeeper.newest(client, TABLES, Duration.ofSeconds(8))) {
            version = held.cut().version();
            addColumn();
            Pin first = await().atMost(PATIENCE)
                    .until(PinKeeperIT::pins, pins -> !pins.isEmpty())
                    .get(0);

            await().atMost(PATIENCE).until(() -> client.clock().join().clockMs() > first.expiresAtMs());
            assertThat(pins()).extracting(Pin::name, Pin::version).containsExactly(tuple(first.name(), version));
            assertThat(client.clock().join().horizon()).isLessThanOrEqualTo(version);
        }
        await().atMost(PATIENCE).until(() -> client.clock().join().horizon() > version);
        assertThatThrownBy(() -> CutSource.at(client, version).take(TABLES)).hasMessageContaining("below_horizon");
    }

    @Test
    void anOlderVersionIsPinnedFromTheStartAndReleasedAtTheEnd() {
        long version = client.cut(TABLE).join().version();
        try (HeldCut held = CutSource.at(client, version).take(TABLES)) {
            addColumn();
            try (HeldCut again = CutSource.at(client, version).take(TABLES)) {
                assertThat(again.cut().table()).isEqualTo(held.cut().table());
                assertThat(pins()).extracting(Pin::version).containsExactly(version, version);
            }
        }
        await().atMost(PATIENCE).until(() -> pins().isEmpty());
    }

    @Test
    void aCutThatIsRefusedLeavesNoPin() {
        long version = client.cut(TABLE).join().version();

        assertThatThrownBy(() -> CutSource.at(client, version).take(List.of(TableName.parse("no.such"))))
                .hasMessageContaining("unknown_table");
        await().atMost(PATIENCE).until(() -> pins().isEmpty());
    }

    @Test
    void aRequestThatIsTurnedAwayIsMadeAgain(@TempDir Path securedDir) {
        try (LocalCluster secured = LocalCluster.in(securedDir)
                        .nodes(1)
                        .secured()
                        .retention(RETENTION)
                        .start();
                FedcatClient operator = secured.connect()) {
            operator.submit(Commit.of("test", CREATE)).join().orThrow();
            Credentials good = secured.clientOptions().credentials();
            AtomicBoolean expired = new AtomicBoolean();
            Credentials renewedLate = new Credentials(
                    () -> expired.getAndSet(false)
                            ? Optional.of("expired")
                            : good.credential().get(),
                    good.authority());

            try (FedcatClient reader = FedcatClient.connect(
                    secured.clientOptions().withTimeout(PATIENCE).withCredentials(renewedLate))) {
                // The cuts' stream is open from now on, so the next credential that is shown is for the pin.
                reader.cut(TABLE).join();
                expired.set(true);
                try (HeldCut held = PinKeeper.newest(reader, TABLES, PinKeeper.TTL)) {
                    await().atMost(PATIENCE)
                            .untilAsserted(
                                    () -> assertThat(operator.pins().join().pins())
                                            .extracting(Pin::version)
                                            .containsExactly(held.cut().version()));
                }
                assertThat(expired).isFalse();
            }
        }
    }

    private static List<Pin> pins() {
        return client.pins().join().pins();
    }

    private static void addColumn() {
        long schemaId = client.cut(TABLE).join().table().schema().id();
        commit(new Alter(TABLE, schemaId, List.of(new SchemaEdit.Add("c" + schemaId, ColumnType.parse("int")))));
    }

    private static void commit(Change change) {
        client.submit(Commit.of("test", change)).join().orThrow();
    }
}
