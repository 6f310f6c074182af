package io.fedcat.harness.torture.faults;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.wire.Node;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.wire.Writes;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.local.LocalNode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds out whether nodes serve, by using them. */
public final class Progress {
    /** Far more than recovery should take, since no time is promised and the machine may be busy. */
    public static final Duration PATIENCE = Duration.ofSeconds(90);

    private static final String NAME = "inspector";
    private static final int CUTS_TO_SETTLE = 20;

    private static final int ATTEMPTS_ON_SLOW_DISKS = 6;

    private final Wire wire;
    private final Tables tables;
    private final int attemptsPerProbe;

    /** A node counts as serving only if it answers {@code saved} to the first attempt at a commit. */
    public Progress(Wire wire, Tables tables) {
        this(wire, tables, 1);
    }

    private Progress(Wire wire, Tables tables, int attemptsPerProbe) {
        this.wire = wire;
        this.tables = tables;
        this.attemptsPerProbe = attemptsPerProbe;
    }

    /** On slow disks a commit takes longer than a node waits for it, so only a retry under its id learns the outcome. */
    Progress onSlowDisks() {
        return new Progress(wire, tables, ATTEMPTS_ON_SLOW_DISKS);
    }

    /** Demands that some node gives a cut and saves a commit. */
    public boolean demandService(Promise promise, String when) {
        return wire.recorder().demand(promise, () -> "some node to serve " + when, PATIENCE, () -> {
            CompletableFuture<Boolean> any = new CompletableFuture<>();
            CompletableFuture.allOf(wire.nodes().stream()
                            .map(node -> serves(node).thenApply(serves -> serves && any.complete(true)))
                            .toArray(CompletableFuture[]::new))
                    .thenRun(() -> any.complete(false));
            return any.join();
        });
    }

    /** Demands that each of these voters gives a cut and saves a commit. */
    void demandServiceOfEach(List<LocalNode> voters, String when) {
        for (LocalNode voter : voters) {
            Node node = new Node(voter.name(), voter.url());
            wire.recorder()
                    .demand(
                            Promise.MAJORITY_SERVES,
                            () -> voter + " to serve " + when,
                            PATIENCE,
                            () -> serves(node).join());
        }
    }

    /** Demands that each of these read replicas gives a cut. */
    void demandCuts(List<LocalNode> replicas, String when) {
        for (LocalNode replica : replicas) {
            Node node = new Node(replica.name(), replica.url());
            wire.recorder()
                    .demand(
                            Promise.REPLICA_SERVES,
                            () -> replica + " to give a cut " + when,
                            PATIENCE,
                            () -> wire.reads()
                                    .cut(NAME, node, List.of(tables.real()))
                                    .join()
                                    .isPresent());
        }
    }

    /** Asks a node for that many cuts, each on a new connection. */
    CompletableFuture<Void> crowd(LocalNode target, int size) {
        Node node = new Node(target.name(), target.url());
        return CompletableFuture.allOf(IntStream.range(0, size)
                .mapToObj(each -> wire.reads().cutAsNewcomer(Call.CROWD, node, tables.real()))
                .toArray(CompletableFuture[]::new));
    }

    /** A client that has settled on a node of its zone, if one serves. */
    JavaClient settleIn(String zone) {
        // No two clients may share a name, since each is held to an order of its own.
        String name = "resident of %s %d".formatted(zone, wire.recorder().now());
        JavaClient client =
                new JavaClient(name, FedcatClient.connect(wire.direct().withZone(zone)), wire);
        for (int i = 0; i < CUTS_TO_SETTLE; i++) {
            demandCut(client, "before any fault");
            Pace.sleep(Duration.ofMillis(50));
        }
        return client;
    }

    void demandCut(JavaClient client, String when) {
        wire.recorder()
                .demand(
                        Promise.CLIENT_MOVES,
                        () -> "a Java client to get a cut " + when,
                        PATIENCE,
                        () -> client.cut(List.of(tables.real())).join().isPresent());
    }

    boolean allServe(Set<String> names) {
        return wire.nodes().stream()
                .filter(node -> names.contains(node.name()))
                .allMatch(node -> serves(node).join());
    }

    private CompletableFuture<Boolean> serves(Node node) {
        return wire.reads().cut(NAME, node, List.of(tables.real())).thenCompose(cut -> {
            if (cut.isEmpty()) {
                return CompletableFuture.completedFuture(false);
            }
            // A new table conflicts with nothing, so only a catalog that is stuck can fail to save it.
            TableName table = new TableName(
                    tables.namespace() + "_probes",
                    "t" + UUID.randomUUID().toString().replace("-", ""));
            Commit probe = Commit.of(NAME, tables.creation(table));
            return saves(node, Writes.Letter.of(wire.writes().newId(), probe), attemptsPerProbe);
        });
    }

    private CompletableFuture<Boolean> saves(Node node, Writes.Letter letter, int attempts) {
        return wire.writes()
                .send(NAME, node, letter)
                .thenCompose(write -> write.outcome() == null && attempts > 1
                        ? saves(node, letter, attempts - 1)
                        : CompletableFuture.completedFuture(write.outcome() instanceof Outcome.Saved<?>));
    }
}
