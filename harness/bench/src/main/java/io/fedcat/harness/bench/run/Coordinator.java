package io.fedcat.harness.bench.run;

import io.fedcat.client.Credentials;
import io.fedcat.harness.bench.generator.GeneratorProcess;
import io.fedcat.harness.bench.generator.Message;
import io.fedcat.harness.bench.generator.Seats;
import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.harness.bench.read.Offer;
import io.fedcat.harness.bench.read.Ramp;
import io.fedcat.harness.bench.report.Capacity;
import io.fedcat.harness.bench.report.Report;
import io.fedcat.harness.bench.schedule.Share;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.workload.Group;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.local.Probe;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes one run from the creation of its tables to its report. */
public final class Coordinator {
    /** Time for every generator to hear of the start, and to set its writers' timers. */
    private static final long LEAD = Timeline.seconds(1);

    private static final long LEAD_PER_TABLE = Timeline.millis(0.02);

    /** The search for capacity goes far above the workload's own rate, and its garbage must fit too. */
    private static final long CAPACITY_HEAP_BYTES = 4L << 30;

    private final Workload workload;
    private final Mode mode;
    private final Capacity.Goal goal;
    private final Stage stage;
    private final Consumer<String> progress;
    private final Results results;
    private final List<Capacity.Step> steps = new ArrayList<>();

    public Coordinator(Workload workload, Mode mode, Capacity.Goal goal, Stage stage, Consumer<String> progress) {
        this.workload = workload;
        this.mode = mode;
        this.goal = goal;
        this.stage = stage;
        this.progress = progress;
        this.results = new Results(workload);
    }

    public Report run() throws IOException, InterruptedException {
        try (Generators generators = new Generators(results)) {
            prepare(generators);
            List<Offer> ramp = mode == Mode.LOAD ? Ramp.stepsOf(workload) : List.of();
            long lead = LEAD
                    + LEAD_PER_TABLE
                            * workload.tables().stream()
                                    .filter(group -> !group.idle())
                                    .mapToInt(Group::count)
                                    .sum();
            long end = mode == Mode.CAPACITY ? Timeline.NEVER : Timeline.seconds(workload.durationS());
            Timeline timeline = new Timeline(
                    lead, ramp.isEmpty() ? warmupStart() : ramp.get(0).start(), end);
            generators.order(new Message.Start(lead, timeline.start(), end));
            for (Offer step : ramp) {
                generators.order(new Message.Send(step));
            }
            try {
                play(generators, timeline);
                progress.accept("checking the last answers");
                generators.order(new Message.Stop());
                generators.order(new Message.Finish());
            } catch (IOException e) {
                // What was measured until then often shows the cause.
                results.troubles()
                        .add("the run broke off at %d s: %s"
                                .formatted(timeline.now() / Timeline.SECOND, e.getMessage()));
            }
            return Report.of(results, mode, stage, steps.isEmpty() ? null : Capacity.of(goal, steps, results));
        }
    }

    private void prepare(Generators generators) throws IOException, InterruptedException {
        InetSocketAddress listen = stage.listen();
        if (listen == null) {
            long heap = GeneratorProcess.heapFor(workload) + (mode == Mode.LOAD ? 0 : CAPACITY_HEAP_BYTES);
            Cores cores = stage.cores();
            List<Seats> seats = IntStream.range(0, stage.generators())
                    .mapToObj(i -> Seats.of(
                            cores.generators(), cores.pinned(), new Share(i, stage.generators()), readersShare()))
                    .toList();
            generators.launch(seats, heap, stage.environment());
            cores.confineSelf(seats.get(0));
        } else {
            progress.accept("waiting for %d generators: run 'fedcat bench-generator THIS_HOST:%d' on each machine"
                    .formatted(stage.generators(), listen.getPort()));
            generators.await(stage.generators(), listen);
        }
        String runId = UUID.randomUUID().toString().substring(0, 6);
        progress.accept("creating " + tableCount() + (tableCount() == 1 ? " table" : " tables"));
        List<URI> urls =
                stage.cluster() == null ? stage.urls() : stage.cluster().bootstrapUrls();
        generators.orderEach(share -> new Message.Prepare(
                share,
                stage.subject().name(),
                urls,
                workload,
                runId,
                mode == Mode.COMMITS,
                stage.tuning(),
                generators.sharedFile()));
        progress.accept("connecting " + workload.readers().clients() + " clients");
        generators.order(new Message.Connect());
    }

    /** A cut and a commit cost a generator about the same. A search for capacity goes far beyond the workload's cuts. */
    private double readersShare() {
        double cuts = workload.readers().cutsPerS()
                * Math.max(1, workload.readers().burst().factor());
        return switch (mode) {
            case COMMITS -> Seats.BESIDE_TIRELESS_WRITERS;
            case CAPACITY -> 1;
            case LOAD ->
                cuts
                        / Math.max(
                                1,
                                cuts
                                        + workload.tables().stream()
                                                .mapToDouble(Group::commitsPerS)
                                                .sum());
        };
    }

    private long warmupStart() {
        return -Timeline.seconds(workload.warmupS());
    }

    private void play(Generators generators, Timeline timeline) throws IOException, InterruptedException {
        Cluster cluster = stage.cluster();
        Optional<FaultDealer> faults =
                Optional.ofNullable(cluster).map(nodes -> new FaultDealer(nodes, timeline, results, progress));
        Probe probe = new Probe(Credentials.from(stage.environment()));
        try (Monitor monitor = new Monitor(timeline)) {
            for (int i = 0; i < stage.urls().size(); i++) {
                int node = i;
                Supplier<Optional<Usage>> ownAccount =
                        () -> stage.subject().usage(stage.urls().get(node), probe);
                results.nodes()
                        .add(monitor.follow(
                                cluster == null ? ownAccount : () -> Monitor.usageOf(cluster, node, ownAccount.get())));
            }
            if (mode == Mode.CAPACITY) {
                new CapacitySearch(goal, generators, timeline, results, progress).run(steps);
                return;
            }
            monitor.showProgress(results, progress);
            faults.ifPresent(FaultDealer::start);
            generators.order(new Message.Send(new Offer(workload.readers().cutsPerS(), warmupStart(), timeline.end())));
            // The last second's usage is read at its end.
            timeline.sleepUntil(Timeline.seconds(Math.ceil(workload.durationS()) + 0.3));
        } finally {
            faults.ifPresent(FaultDealer::stop);
        }
    }

    private int tableCount() {
        return workload.tables().stream().mapToInt(Group::count).sum();
    }
}
