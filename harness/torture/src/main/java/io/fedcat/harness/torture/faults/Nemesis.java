package io.fedcat.harness.torture.faults;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Event.FaultSkipped;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.rows.WorkerProcess;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.FormatLevel;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Deals episodes of up to three overlapping faults, and demands recovery after each. The seed fixes the order of the
 * faults, their victims and their lengths. Who leads, and how long recovery takes, is up to the cluster.
 */
public final class Nemesis {
    private static final int MAX_OVERLAPPING = 3;

    /** Longer than a worker's claim, and than the time in which a node must admit that it has no majority. */
    private static final Duration SHORTEST_EPISODE = Duration.ofMillis(2200);

    private static final Set<String> ALSO_IN_A_RUSH = Set.of(
            "kill", "freeze", "isolate", "bridged-partition", "stop-leader", "lost-replies", "replicas-with-minority");

    private static final Set<String> ALSO_WITH_THE_CACHE = Set.of(
            "kill",
            "kill-majority",
            "freeze",
            "isolate",
            "kill-worker",
            "freeze-mover-after-copy",
            "recreate-under-frozen-mover");

    private static final Set<String> ALSO_WITH_EDITS = Set.of(
            "kill",
            "kill-majority",
            "freeze",
            "freeze-majority",
            "isolate",
            "lost-replies",
            "kill-worker",
            "freeze-worker",
            "freeze-mover-after-copy");

    private final Recorder recorder;
    private final ClientFaults clients;
    private final Progress progress;
    private final List<Fault> faults;
    /** Kept out of the usual deck, so that a seed deals what it always has. */
    private final List<Fault> onRequest = new ArrayList<>();

    private final List<Fault> deck = new ArrayList<>();
    private final Random schedule;
    private final List<WorkerProcess> workers;
    private @Nullable Operator operator;

    /** One that leaves the nodes alone. */
    public Nemesis(Wire wire, Tables tables, List<WorkerProcess> workers, long seed) {
        this.recorder = wire.recorder();
        this.progress = new Progress(wire, tables);
        this.clients = new ClientFaults(wire, tables, workers);
        this.faults = new ArrayList<>(clients.all());
        tables.servers().ifPresent(servers -> faults.addAll(new StoreFaults(servers).all()));
        // Random's first draws are much alike for small seeds.
        this.schedule = new Random(new SplittableRandom(seed).nextLong());
        this.workers = new ArrayList<>(workers);
    }

    /** Adds the faults of a proxied cluster whose last node is an outsider. */
    public void command(LocalCluster cluster) {
        List<LocalNode> voters = cluster.nodes()
                .subList(0, cluster.nodes().size() - cluster.replicas().size() - 1);
        operator = new Operator(cluster, voters, progress, recorder);
        Victims victims = new Victims(operator, voters.size());
        ProcessFaults processes = new ProcessFaults(operator, victims, progress);
        DiskFaults disks = new DiskFaults(operator, victims, progress);
        faults.addAll(processes.all());
        faults.addAll(new LinkFaults(cluster, victims).all());
        faults.addAll(disks.all());
        addIf(WallClocks.library().isPresent(), processes.ofClocks(), "install libfaketime");
        addIf(Disks.canFill(), List.of(disks.fullDisk()), "install prlimit, of util-linux");
        if (!cluster.replicas().isEmpty()) {
            faults.addAll(new ReplicaFaults(operator, victims, progress).all());
        }
        onRequest.addAll(new Departures(operator, recorder).all());
        onRequest.addAll(disks.whileVotersChange());
        onRequest.add(processes.starvedReboot());
        onRequest.addAll(new ZoneFaults(operator, progress).all());
        onRequest.addAll(new Ordeals(operator, victims, progress, recorder).all());
        onRequest.addAll(new PartialFailures(operator, victims, progress, recorder).all());
        onRequest.addAll(disks.ofHosts());
        onRequest.addAll(new StepFaults(operator, victims, progress).all());
    }

    /** Adds the brief faults. Deals these kinds, or if none is named, the brief ones and those that replace a leader. */
    public void rush(Set<String> kinds) {
        List<Fault> flickers = operator == null ? List.of() : new Flickers(operator, recorder).all();
        faults.addAll(flickers);
        if (kinds.isEmpty()) {
            faults.addAll(onRequest);
            faults.removeIf(fault -> !flickers.contains(fault) && !ALSO_IN_A_RUSH.contains(fault.kind()));
        } else {
            keepTo(kinds);
        }
    }

    /** Adds the faults of the cache and the fronts. Deals these kinds, or if none is named, those and a few of nodes and workers. */
    public void troubleCache(CacheFaults cache, Set<String> kinds) {
        workers.addAll(cache.renderers());
        workers.addAll(cache.fronts());
        if (kinds.isEmpty()) {
            faults.removeIf(fault -> !ALSO_WITH_THE_CACHE.contains(fault.kind()));
            faults.addAll(cache.all());
        } else {
            faults.addAll(cache.all());
            keepTo(kinds);
        }
    }

    /** Adds the faults of statements and resolvers. Deals these kinds, or if none is named, those and a few of nodes and workers. */
    public void troubleEditors(Set<String> kinds) {
        faults.removeIf(fault -> kinds.isEmpty() && !ALSO_WITH_EDITS.contains(fault.kind()));
        faults.addAll(clients.ofEditors());
        if (!kinds.isEmpty()) {
            keepTo(kinds);
        }
    }

    /** Deals only these kinds of fault, or with "all" every kind that there is. */
    public void keepTo(Set<String> kinds) {
        faults.addAll(onRequest);
        if (kinds.equals(Set.of("all"))) {
            return;
        }
        List<String> known = faults.stream().map(Fault::kind).toList();
        if (!known.containsAll(kinds)) {
            throw new IllegalArgumentException("Expected faults among " + known + "; found " + kinds);
        }
        faults.removeIf(fault -> !kinds.contains(fault.kind()));
    }

    /** Says whether the cluster recovered from every episode. It stops at the first from which it did not. */
    public boolean run(Duration length, PrintWriter log) {
        long until = recorder.now() + length.toNanos() / 1000;
        boolean recovered = true;
        while (recovered && recorder.now() < until) {
            // Each episode has dice of its own, so that what the cluster does in one cannot shift the next.
            Episode episode = new Episode(new Random(schedule.nextLong()));
            Pace.sleepUpTo(1000, schedule);
            play(episode, draw(), log);
            recovered = operator == null || operator.recover();
            workers.stream()
                    .filter(worker -> !worker.isRunning())
                    .forEach(worker -> recorder.recordUnmet(Promise.PROGRESS, worker + " to run; see its log"));
        }
        return recovered;
    }

    /** Likewise, on {@link Releases#mix mixed releases}. For the last third all nodes are upgraded, and the level is raised. */
    public boolean runAndUpgrade(Duration length, PrintWriter log) {
        Operator own = requireNonNull(operator, "only a cluster of the run's own can be upgraded");
        Duration third = length.dividedBy(3);
        if (!run(length.minus(third), log) || !Releases.upgradeNodes(own, log)) {
            return false;
        }
        // The first fault comes within a second, so this may meet it at any point.
        CompletableFuture<Boolean> raised = CompletableFuture.runAsync(
                        () -> {}, CompletableFuture.delayedExecutor(schedule.nextInt(1000), MILLISECONDS))
                .thenCompose(due -> Releases.raiseLevel(own.cluster()));
        return run(third, log)
                && recorder.demand(
                        Promise.PROGRESS,
                        () -> "every node to reach format level " + FormatLevel.NEWEST,
                        Progress.PATIENCE,
                        () -> raised.join()
                                && own.serving().stream()
                                        .allMatch(node -> node.status()
                                                .filter(status -> status.level().has(FormatLevel.NEWEST))
                                                .isPresent()));
    }

    private void play(Episode episode, List<Fault> hand, PrintWriter log) {
        List<LongFunction<FaultDealt>> dealt = new ArrayList<>();
        List<LocalNode> cutOff = new ArrayList<>();
        for (Fault fault : hand) {
            fault.deal().apply(episode).ifPresent(blow -> {
                long from = recorder.now();
                List<String> stranded =
                        blow.stranded().stream().map(LocalNode::name).toList();
                cutOff.addAll(blow.stranded());
                dealt.add(to -> new FaultDealt(fault.kind(), blow.detail(), from, to, stranded));
                log.printf("%14s  %s: %s%n", Call.at(from), fault.kind(), blow.detail());
            });
            Pace.sleepUpTo(600, episode.random());
        }
        Pace.sleep(SHORTEST_EPISODE);
        Pace.sleepUpTo(1000, episode.random());
        if (operator != null && hand.size() == 1 && hand.get(0).reach() == Fault.Reach.MINORITY) {
            String when = "during " + hand.get(0).kind();
            progress.demandService(Promise.MAJORITY_SERVES, when);
            progress.demandServiceOfEach(
                    operator.voters().stream()
                            .filter(voter -> episode.isFree(voter) && !cutOff.contains(voter))
                            .toList(),
                    when);
            progress.demandCuts(
                    operator.cluster().replicas().stream()
                            .filter(replica -> episode.isFree(replica) && !cutOff.contains(replica))
                            .toList(),
                    when);
        }
        episode.runTrials();
        long to = recorder.now();
        dealt.forEach(fault -> recorder.record(fault.apply(to)));
        episode.heal();
    }

    /** From a shuffled deck, so that every kind comes up once before any comes up again. */
    private List<Fault> draw() {
        if (deck.isEmpty()) {
            deck.addAll(faults);
            Collections.shuffle(deck, schedule);
        }
        int wanted = 1 + schedule.nextInt(MAX_OVERLAPPING);
        List<Fault> hand = deck.get(0).reach() == Fault.Reach.ALONE
                ? List.of(deck.get(0))
                : deck.stream()
                        .filter(fault -> fault.reach() != Fault.Reach.ALONE)
                        .limit(wanted)
                        .toList();
        deck.removeAll(hand);
        return hand;
    }

    private void addIf(boolean possible, List<Fault> more, String remedy) {
        if (possible) {
            faults.addAll(more);
        } else {
            more.forEach(fault -> recorder.record(new FaultSkipped(fault.kind(), remedy)));
        }
    }
}
