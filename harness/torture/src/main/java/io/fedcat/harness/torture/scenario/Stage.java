package io.fedcat.harness.torture.scenario;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.Credentials;
import io.fedcat.harness.torture.faults.Progress;
import io.fedcat.harness.torture.faults.Releases;
import io.fedcat.harness.torture.faults.WallClocks;
import io.fedcat.harness.torture.history.Event.Write;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.wire.Node;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.wire.Writes;
import io.fedcat.harness.torture.workload.RealStores;
import io.fedcat.harness.torture.workload.Settler;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.rush.Rush;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.Change;
import io.fedcat.model.report.Clock;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A cluster, the wire to it and the names of the run's tables. */
record Stage(Plan plan, Optional<LocalCluster> cluster, Wire wire, Tables tables) implements AutoCloseable {
    /** Short, so that the horizon moves and the collector deletes all through a run. */
    private static final Duration FAULT_RETENTION = Duration.ofSeconds(6);

    /** Few, so that restarts meet snapshots and truncated logs. */
    private static final int FAULT_SNAPSHOT_EVERY = 1500;

    private static final int LOG_LANES = 8;
    private static final int TIDEWATER_LOG_LANES = 256;

    static Stage set(Plan plan, Recorder recorder) {
        Optional<LocalCluster> cluster = plan.catalog().isEmpty() ? Optional.of(start(plan)) : Optional.empty();
        List<Node> nodes = cluster.map(own -> own.nodes().stream().map(node -> new Node(node.name(), node.url())))
                .orElseGet(() -> plan.catalog().stream().map(url -> new Node(url.getAuthority(), url)))
                .toList();
        Tables tables = new Tables(
                cluster.isPresent()
                        ? "torture"
                        : "torture_" + UUID.randomUUID().toString().substring(0, 8),
                plan.scratch().resolve("stores"),
                plan.scenario() == Scenario.SCHEMA_STORM ? TIDEWATER_LOG_LANES : LOG_LANES,
                plan.realStores() ? Optional.of(RealStores.start(plan.scratch())) : Optional.empty());
        // Not the operator's key, which no node has to look up in what it has applied.
        Credentials credentials = cluster.filter(own -> plan.secured())
                .map(own -> Credentials.from(own.addKey(new Grant("torture", Privilege.ADMIN, Scope.ALL))))
                .orElseGet(Credentials::fromEnvironment);
        return new Stage(plan, cluster, new Wire(recorder, nodes, credentials), tables);
    }

    Recorder recorder() {
        return wire.recorder();
    }

    /** Creates the tables in one commit, and gives its version. */
    long createTables() {
        Random random = new Random(plan.seed());
        require("the catalog to tell its clock", () -> {
            Optional<Clock> clock =
                    wire.reads().clock("founder", wire.anyNode(random)).join();
            clock.ifPresent(reading -> wire.writes().noteClock(reading.clockMs()));
            return clock.isPresent();
        });
        for (int first = 0; first < plan.idleTables(); first += Limits.PAGE_SIZE) {
            save(new Commit(
                    "founder",
                    IntStream.range(first, Math.min(plan.idleTables(), first + Limits.PAGE_SIZE))
                            .<Change>mapToObj(tables::idleCreation)
                            .toList()));
        }
        return save(new Commit(
                "founder", tables.all().stream().<Change>map(tables::creation).toList()));
    }

    /** Sends a commit that must be saved, and gives its version. */
    long save(Commit commit) {
        Random random = new Random();
        Writes.Letter letter = Writes.Letter.of(wire.writes().newId(), commit);
        Supplier<Write> attempt = () -> wire.writes()
                .send(commit.author(), wire.anyNode(random), letter)
                .join();
        Write decided = await(
                "an outcome for " + commit, () -> Optional.of(attempt.get()).filter(Write::decided));
        return ((Receipt.Committed) requireNonNull(decided.outcome()).orThrow()).version();
    }

    /** The real table, once it is as wanted. */
    Table awaitTable(String what, Predicate<Table> wanted) {
        return awaitTable(tables.real(), what, wanted);
    }

    Table awaitTable(TableName table, String what, Predicate<Table> wanted) {
        Random random = new Random();
        return await(
                what, () -> wire.cut("inspector", table, random).map(Cut::table).filter(wanted));
    }

    <T> T await(String what, Supplier<Optional<T>> attempt) {
        AtomicReference<Optional<T>> result = new AtomicReference<>(Optional.empty());
        require(what, () -> {
            result.set(attempt.get());
            return requireNonNull(result.get()).isPresent();
        });
        return requireNonNull(result.get()).orElseThrow();
    }

    /** Once all writers have stopped: learns every outcome, and then sees what the catalog has come to. */
    void settle() {
        Random random = new Random(plan.seed());
        require("an outcome for every request", () -> new Settler(wire).retryAll(random));
        require(
                "a last cut",
                () -> wire.reads()
                        .cut("inspector", wire.anyNode(random), tables.all())
                        .join()
                        .isPresent());
    }

    @Override
    public void close() {
        wire.close();
        tables.servers().ifPresent(RealStores::close);
        cluster.ifPresent(LocalCluster::close);
    }

    void require(String what, BooleanSupplier condition) {
        if (!recorder().demand(Promise.PROGRESS, () -> what, Progress.PATIENCE, condition)) {
            throw new IllegalStateException("Expected " + what);
        }
    }

    private static LocalCluster start(Plan plan) {
        ClusterBuilder builder = LocalCluster.in(plan.scratch().resolve("cluster"))
                .nodes(plan.voters())
                .replicas(plan.replicas())
                .retention(plan.retention())
                .jvmFlags("-Djava.io.tmpdir=" + plan.scratch());
        if (plan.secured()) {
            builder.secured();
        }
        switch (plan.scenario()) {
            // Nodes that are restarted every few seconds would spend most of the machine on compiling.
            case FAULTS, CACHE, EDITS, RESTORE -> builder.jvmFlags("-XX:TieredStopAtLevel=1");
            case RUSH -> builder.zones(Rush.zone(0), Rush.zone(1));
            case OUTAGE -> {
                return builder.replicas(plan.replicas() > 0 ? plan.replicas() : OutageRun.DEFAULT_REPLICAS)
                        .heap(OutageRun.HEAP)
                        .jvmFlags("-XX:ActiveProcessorCount=2")
                        .start();
            }
            default -> {
                return builder.start();
            }
        }
        if (plan.zones() > 0) {
            builder.zones(IntStream.range(0, plan.zones()).mapToObj(Rush::zone).toArray(String[]::new));
        }
        plan.earlierJars().ifPresent(jars -> builder.level(plan.earlierLevel()));
        LocalCluster cluster = builder.retention(plan.retention().isZero() ? FAULT_RETENTION : plan.retention())
                .snapshotEvery(FAULT_SNAPSHOT_EVERY)
                .jvmFlags("-XX:ActiveProcessorCount=4")
                .proxied()
                .slowableDisks()
                .spareNodes(1)
                .found();
        try {
            cluster.addNode().kill();
            cluster.nodes().forEach(WallClocks::prepare);
            plan.earlierJars().ifPresent(jars -> Releases.mix(cluster, jars, plan.seed()));
            cluster.start();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }
}
