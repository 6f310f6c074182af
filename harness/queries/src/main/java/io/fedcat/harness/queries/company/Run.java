package io.fedcat.harness.queries.company;

import io.fedcat.client.PinnedCut;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.Logbook.Window;
import io.fedcat.harness.queries.rig.Meter;
import io.fedcat.harness.queries.rig.SideBySide;
import io.fedcat.local.Patience;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.report.HealthList;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** One run: a first start under load, the measurement, and a check of every live table. Each step ends in time, whatever the product does. */
final class Run {
    /** If a larger share of the tables is not fresh after the first start, the product has collapsed. */
    private static final double COLLAPSED = 0.1;

    /** It is then measured and waited for only so long, and gets no faults. */
    private static final int SECONDS_OF_A_COLLAPSE = 20;

    private static final int SWEEPERS = 16;
    private static final int IDLE_TABLES_IN_A_SWEEP = 100;

    private final Testbed testbed;
    private final Workload workload;
    private final List<Topic> topics;
    private final List<Topic> live;
    private final Logbook logbook = new Logbook();
    private final Premises premises;
    private final Producers producers;
    private final Readers readers;
    private final Footprints footprints;
    private final Meter meter;
    private final Scorecard scorecard;
    private final String policy;
    private final int topicsBefore;

    Run(Testbed testbed, CompanyBenchmark options, Workload workload) throws IOException, InterruptedException {
        this.testbed = testbed;
        this.workload = workload;
        topics = Topic.allOf(workload);
        live = topics.stream().filter(topic -> !topic.group.isIdle()).toList();
        premises = new Premises(testbed, options, workload, topics);
        Founding founding = new Founding(premises, workload, topics);
        testbed.say("making %s topics and tables".formatted(topics.size()));
        policy = founding.makeAll();
        testbed.say("starting the producers and the readers");
        topicsBefore = countTopics();
        producers = new Producers(premises.kafka.addresses(), workload, topics, logbook, options.plantsAnError);
        testbed.onClose(producers::close);
        producers.prepare();
        premises.startReaders();
        readers = new Readers(testbed, premises, logbook, workload::patience);
        testbed.onClose(readers::close);
        footprints = new Footprints(premises.product, logbook);
        meter = new Meter(premises::processes);
        scorecard = new Scorecard(workload, topics, logbook);
    }

    Report play() throws IOException, InterruptedException {
        Clock clock = new Clock();
        try (Crew watch = new Crew(clock::nowMs, logbook, Long.MAX_VALUE)) {
            watch.pace("meter", 0.5, (number, due) -> {
                meter.read();
                footprints.read();
            });
            boolean collapsed = offerTheLoad(clock);
            Duration allowed = workload.allowed(workload.sweepSeconds);
            if (!collapsed) {
                failIfBehind(CatchUp.of(
                        "the end",
                        System.nanoTime(),
                        remaining(live),
                        producers,
                        premises.catalog,
                        workload.patience()));
            }
            sweep(Workload.Service.sql, allowed);
            sweep(Workload.Service.front, allowed);
            footprints.read();
            scorecard.addFootprints(footprints);
        }
        return scorecard.report(describe(), producers.wentAstray() || !premises.storesAreUp());
    }

    /** Returns whether the product collapsed. */
    private boolean offerTheLoad(Clock clock) throws IOException, InterruptedException {
        try (Crew crew = new Crew(clock::nowMs, logbook, Long.MAX_VALUE)) {
            testbed.say("starting the pools");
            long began = System.nanoTime();
            premises.startPools();
            producers.start(crew, clock);
            Journeys journeys = new Journeys(live, readers, clock);
            crew.pace("following rows", Journeys.LOOKS_A_SECOND, (number, due) -> journeys.look(number));
            List<Topic> first =
                    live.stream().filter(topic -> topic.group.wakesAtS < 0).toList();
            CatchUp start =
                    CatchUp.of("the first start", began, first, producers, premises.catalog, workload.patience());
            failIfBehind(start);
            scorecard.addCatchUp(start, Scorecard.FIRST_START_S);
            boolean collapsed = start.behind() > COLLAPSED * start.tables();
            testbed.say(
                    collapsed
                            ? "%s of %s tables are not fresh, so the run is cut short"
                                    .formatted(start.behind(), start.tables())
                            : "warming up");

            if (collapsed) {
                scorecard.noteCollapse();
                workload.cutShort(SECONDS_OF_A_COLLAPSE);
            }
            long fromMs = clock.nowMs() + (collapsed ? 0 : workload.warmUpSeconds * 1000L);
            Window measured = new Window(
                    fromMs, fromMs + workload.allowed(workload.seconds).toMillis());
            clock.measureFrom(fromMs);
            crew.endAt(measured.toMs());
            List<Workload.Fault> planned = collapsed ? List.of() : workload.faults;
            Faults faults = new Faults(workload, topics, premises, producers, footprints, clock);
            startReading(crew, clock);
            for (Workload.Fault fault : planned) {
                crew.once(fault.kind.name(), (number, due) -> {
                    clock.sleepUntil(fromMs + fault.atS * 1000L);
                    testbed.say(fault.kind.name().replace('_', ' '));
                    faults.deal(fault);
                });
            }
            // A pool's fault wakes every table, and starts a JVM.
            measureCosts(
                    clock,
                    fromMs,
                    planned.stream()
                            .filter(Workload.Fault::strikesAPool)
                            .mapToLong(fault -> fromMs + fault.atS * 1000L)
                            .reduce(measured.toMs(), Math::min));
            if (collapsed) {
                // They would starve the check of what they have published.
                IntStream.rangeClosed(1, workload.pools).forEach(pool -> footprints.kill(Premises.POOL + pool));
            }
            // A probe may wait for its publish, and then for its query.
            if (!crew.await(workload.patience().multipliedBy(2).plusSeconds(5))) {
                logbook.failed("the end", new IllegalStateException("some work did not end, and is in no figure"));
            }
            faults.recoveries().forEach(this::failIfBehind);
            faults.recoveries().forEach(recovery -> scorecard.addCatchUp(recovery, Scorecard.RECOVERY_S));
            scorecard.addTimes(measured, faults::excuses);
            scorecard.addJourneys(journeys, clock.nowMs());
            addTopics();
            return collapsed;
        }
    }

    private void measureCosts(Clock clock, long fromMs, long toMs) throws InterruptedException {
        clock.sleepUntil(fromMs);
        testbed.say("measuring");
        Scorecard.Reading before = read(clock);
        clock.sleepUntil(toMs);
        scorecard.addCosts(before, read(clock));
        try {
            scorecard.addHealth(health());
        } catch (RuntimeException e) {
            logbook.failed("listing the health", e);
        }
    }

    private void startReading(Crew crew, Clock clock) {
        Probes probes = new Probes(workload, topics, producers, readers, logbook, clock);
        crew.offer("a probe", workload.probesPerS, (number, due) -> probes.probe(number));
        crew.offer(
                "a schema change", live.isEmpty() ? 0 : workload.schemaChangesPerS, (number, due) -> addColumn(number));
        for (Workload.Group group : workload.groups) {
            List<Topic> polled = topics.stream()
                    .filter(topic -> topic.group.name.equals(group.name))
                    .toList();
            double perSecond = group.polledEveryS == 0 ? 0 : group.count / (double) group.polledEveryS;
            crew.offer(
                    "a poll",
                    perSecond,
                    (number, due) -> poll(polled.get((int) (number % polled.size())), clock.nowMs(), due));
        }
    }

    private void poll(Topic topic, long atMs, long dueNanos) throws IOException {
        if (topic.isStruck || topic.isDeleted) {
            return;
        }
        String work = Scorecard.pollBy(topic.group.polledBy);
        try {
            logbook.note(
                    work, atMs, Duration.ofNanos(read(topic, topic.group.polledBy, Probes.recentOf(topic)) - dueNanos));
        } catch (RuntimeException e) {
            logbook.note(work, new Logbook.Sample(atMs, workload.patience(), true));
            throw e;
        }
    }

    private long read(Topic topic, Workload.Service service, long fromEvent) throws IOException {
        PinnedCut earlier = readers.cut(topic);
        return service == Workload.Service.sql
                ? readers.query(topic, fromEvent, earlier)
                : readers.load(topic, earlier);
    }

    private void addColumn(long number) {
        Topic topic = live.get(ThreadLocalRandom.current().nextInt(live.size()));
        String column = "added_" + number;
        SchemaEdit edit = new SchemaEdit.Add(column, ColumnType.parse("string"), false, 0);
        Alter alter = new Alter(topic.table, readers.cut(topic).table().schema().id(), List.of(edit));
        premises.catalog.submit(Commit.of("bench-queries", alter)).join().orThrow();
        topic.addedColumn = column;
        if (topic.mayBeProbed && !topic.isStruck && !topic.isDeleted) {
            readers.query(topic, Probes.recentOf(topic), readers.cut(topic));
        }
    }

    /** Reads each live table whole, and some idle ones, in a random order while the time lasts. */
    private void sweep(Workload.Service service, Duration allowed) throws InterruptedException {
        List<Topic> idle = new ArrayList<>(
                topics.stream().filter(topic -> topic.group.isIdle()).toList());
        Collections.shuffle(idle, new Random(workload.seed));
        List<Topic> all = new ArrayList<>(remaining(live));
        all.addAll(idle.subList(0, Math.min(IDLE_TABLES_IN_A_SWEEP, idle.size())));
        Collections.shuffle(all, new Random(workload.seed));
        long began = System.nanoTime();
        testbed.say("reading %s tables whole, by %s".formatted(all.size(), service));
        LongAdder met = new LongAdder();
        SideBySide.each(all, SWEEPERS, topic -> {
            try {
                if (Crew.since(began).compareTo(allowed) < 0) {
                    read(topic, service, 0);
                    met.increment();
                }
            } catch (IOException | RuntimeException e) {
                logbook.failed("reading a whole table by " + service, e);
            }
        });
        scorecard.addSweep(service, met.sum(), all.size());
    }

    private void failIfBehind(CatchUp catchUp) {
        for (int table = 0; table < catchUp.behind(); table++) {
            logbook.failed("after " + catchUp.after(), new TimeoutException("a table was not fresh in time"));
        }
    }

    private Map<TableHealth.Status, Long> health() {
        Map<TableHealth.Status, Long> counts = new EnumMap<>(TableHealth.Status.class);
        HealthList page = premises.catalog.health(null, null, Limits.PAGE_SIZE).join();
        while (true) {
            page.tables().forEach(table -> counts.merge(table.status(), 1L, Long::sum));
            if (!page.more()) {
                return counts;
            }
            page = premises.catalog
                    .health(null, page.tables().get(page.tables().size() - 1).name(), Limits.PAGE_SIZE)
                    .join();
        }
    }

    private Scorecard.Reading read(Clock clock) {
        return new Scorecard.Reading(
                clock.nowMs(), producers.acknowledged(), premises.slowS3.requestsByFolder(), meter.read());
    }

    private void addTopics() {
        try {
            scorecard.addTopics(countTopics()
                    - topicsBefore
                    + topics.size()
                    - remaining(topics).size());
        } catch (RuntimeException e) {
            logbook.failed("listing the topics", e);
        }
    }

    private int countTopics() {
        return premises.admin
                .listTopics()
                .names()
                .toCompletionStage()
                .toCompletableFuture()
                .orTimeout(Patience.LONG.toSeconds(), TimeUnit.SECONDS)
                .join()
                .size();
    }

    private static List<Topic> remaining(List<Topic> topics) {
        return topics.stream().filter(topic -> !topic.isDeleted).toList();
    }

    private String describe() {
        return "%s: %s live and %s idle tables, with %s events a second. Proposed policy: %s%s. Pools: %s. Brokers: %s. S3: %s%s. Cores: %s. Seed: %s."
                .formatted(
                        workload.name,
                        live.size(),
                        topics.size() - live.size(),
                        Math.round(
                                live.stream().mapToDouble(topic -> topic.rate).sum()),
                        policy,
                        workload.policySpeedUp > 1 ? ", sped up %s times".formatted(workload.policySpeedUp) : "",
                        workload.pools,
                        workload.brokers,
                        premises.s3,
                        workload.delays().describe(),
                        Runtime.getRuntime().availableProcessors(),
                        workload.seed);
    }
}
