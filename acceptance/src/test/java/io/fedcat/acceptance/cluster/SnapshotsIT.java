package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.assertRefused;
import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SnapshotsIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aFollowerThatMissedTheTruncatedLogCatchesUpFromASnapshot() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).snapshotEvery(100));
        Traffic traffic = testbed.traffic(cluster);
        LocalNode absent = cluster.followers().get(0);

        absent.kill();
        long beyondItsLog = cluster.leader().status().orElseThrow().lastLogIndex() + 1;
        for (LocalNode node : cluster.nodes()) {
            if (node.isRunning()) {
                eventually(node + " truncates its log").until(() -> firstLogIndex(node) > beyondItsLog);
            }
        }
        absent.start();

        traffic.awaitProgress(cluster.nodes());
        assertThat(firstLogIndex(absent)).isGreaterThan(beyondItsLog);
        // Now it must count: no majority is left without it.
        cluster.nodes().stream()
                .filter(node -> !node.equals(absent))
                .findFirst()
                .orElseThrow()
                .kill();
        traffic.awaitProgress(absent);
        traffic.finish();
    }

    @Test
    void claimsPinsHistoryAndOutcomesSurviveARestartFromSnapshots() {
        LocalCluster cluster = testbed.cluster(3);
        FedcatClient client = testbed.client(cluster);
        Events events = Events.create(client, 2);
        events.fillLog(100);
        long stale = events.claim(LOG, MOVE);
        RequestId id = client.newRequestId().join();
        Commit handOff = Commit.of("mover", events.handOff(stale, 0, 0, 60));
        PinnedCut old = events.cut();
        Outcome<Receipt.Committed> outcome = client.submit(id, handOff).join();
        long mover = events.takeOver(LOG, MOVE);
        client.submit(new TakePin("old", old.version(), "ana", 3_600_000))
                .join()
                .orThrow();
        List<Object> before = everythingAbout(events);

        for (LocalNode node : cluster.nodes()) {
            node.awaitServing();
            long last = cluster.leader().status().orElseThrow().lastLogIndex();
            eventually(node + " keeps none of this in its log").until(() -> {
                client.submit(new RenewClaims(List.of(stale))).join();
                return client.cluster().snapshot(node.url()).join().firstLogIndex() > last;
            });
        }
        cluster.nodes().forEach(LocalNode::kill);
        cluster.start();

        for (LocalNode node : cluster.nodes()) {
            assertThat(everythingAbout(events.through(testbed.client(node)))).isEqualTo(before);
        }
        assertThat(client.cutAtPin("old", List.of(events.name())).join().table())
                .isEqualTo(old.table());
        assertThat(client.submit(id, handOff).join()).isEqualTo(outcome);
        assertRefused(events.commit(events.handOff(stale, 0, 60, 80)), ErrorCode.CLAIM_ENDED);
        assertThat(events.takeOver(LOG, MOVE)).isGreaterThan(mover);
    }

    @Test
    void nodesThatAreKilledWhileTheyWriteAndInstallSnapshotsRecover() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).snapshotEvery(20));
        Traffic traffic = testbed.traffic(cluster);

        for (LocalNode node : cluster.nodes()) {
            node.kill();
            traffic.awaitProgress();
            node.start();
            eventually(node + " follows a leader")
                    .until(() -> node.status().map(NodeStatus::leader).isPresent());
            node.kill();
            node.start();
            traffic.awaitProgress(cluster.nodes());
        }
        traffic.finish();
    }

    @Test
    void snapshotsShareTheirTablesUntilThatPartIsFoundDamaged() throws IOException {
        LocalCluster cluster = testbed.cluster(3);
        FedcatClient client = testbed.client(cluster);
        Events events = Events.create(client, 2);
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        List<Change> many = IntStream.range(0, 1000)
                .<Change>mapToObj(i -> new CreateTable(
                        new TableName("many", "t" + i), columns, List.of(SourceSpec.log("log", "/log" + i, 2))))
                .toList();
        client.submit(new Commit("maker", many)).join().orThrow();
        LocalNode emptied = cluster.followers().get(0);
        emptied.kill();
        LocalNode leader = cluster.leader();
        Path part = tablesInNewSnapshot(client, leader);
        Object file = Files.getAttribute(part, "unix:ino");
        events.fillLog(100);
        part = tablesInNewSnapshot(client, leader);
        assertThat(Files.getAttribute(part, "unix:ino")).isEqualTo(file);

        byte[] bytes = Files.readAllBytes(part);
        bytes[bytes.length / 2] ^= 1;
        Files.write(part, bytes);
        emptied.wipe();
        emptied.start();
        emptied.awaitServing();
        emptied.kill();
        emptied.start();

        FedcatClient asked = testbed.client(emptied);
        assertThat(everythingAbout(events.through(asked))).isEqualTo(everythingAbout(events));
        assertThat(asked.tables("many", null, 1000).join().tables())
                .hasSize(1000)
                .isEqualTo(client.tables("many", null, 1000).join().tables());
    }

    @Test
    void aLargeCatalogKeepsItsLogThroughManySnapshots() throws IOException {
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(3).snapshotEvery(20).heap("1200m"));
        FedcatClient client = testbed.client(cluster);
        List<ColumnSpec> columns = IntStream.range(0, 500)
                .mapToObj(i -> new ColumnSpec("c".repeat(100) + i, ColumnType.parse("long"), i == 0))
                .toList();
        for (int first = 0; first < 200; first += 10) {
            List<Change> wide = IntStream.range(first, first + 10)
                    .<Change>mapToObj(i -> new CreateTable(
                            new TableName("wide", "t" + i), columns, List.of(SourceSpec.log("log", "/log" + i, 1))))
                    .toList();
            client.submit(new Commit("maker", wide)).join().orThrow();
        }
        LocalNode absent = cluster.followers().get(0);
        LocalNode leader = cluster.leader();
        // The first of these may still have the tables in its main file. The last drops all that the follower has.
        for (int i = 0; i < 3; i++) {
            client.submit(new RenewClaims(List.of(1L))).join();
            eventually("a snapshot is written")
                    .ignoreExceptions()
                    .until(() -> client.cluster().snapshot(leader.url()).join() != null);
        }
        absent.awaitServing();
        absent.kill();
        long missedFrom = firstLogIndex(leader);
        Set<String> snapshots = new HashSet<>();
        eventually("the leader writes four more").until(() -> {
            client.submit(new RenewClaims(List.of(1L))).join();
            try (Stream<Path> all = Files.list(leader.dataDir().resolve("snapshots"))) {
                all.map(Path::toString).forEach(snapshots::add);
            }
            return snapshots.size() > 6;
        });

        assertThat(firstLogIndex(leader)).isEqualTo(missedFrom);
        leader.kill();
        leader.start();
        absent.start();
        cluster.nodes().forEach(LocalNode::awaitServing);
        // The parts are large enough to be fetched several pieces at a time.
        absent.kill();
        absent.wipe();
        absent.start();
        absent.awaitServing();
        assertThat(testbed.client(absent).tables("wide", null, 1000).join().tables())
                .hasSize(200);
    }

    private static Path tablesInNewSnapshot(FedcatClient client, LocalNode node) throws IOException {
        client.cluster().snapshot(node.url()).join();
        try (Stream<Path> files = Files.walk(node.dataDir().resolve("snapshots"))) {
            return files.filter(file -> file.getFileName().toString().startsWith("tables-"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private static List<Object> everythingAbout(Events events) {
        FedcatClient client = events.client();
        return List.of(
                events.cut().cut(),
                client.claims(events.name()).join().claims(),
                client.pins().join().pins(),
                client.history(events.name(), null, 100).join(),
                client.retention(events.name()).join());
    }

    private static long firstLogIndex(LocalNode node) {
        return node.status().map(NodeStatus::firstLogIndex).orElse(0L);
    }
}
