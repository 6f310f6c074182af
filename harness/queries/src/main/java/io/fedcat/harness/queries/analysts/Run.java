package io.fedcat.harness.queries.analysts;

import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Headline;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.Logbook.Window;
import io.fedcat.harness.queries.rig.Meter;
import io.fedcat.harness.queries.rig.SlowS3;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run: a warm-up in which the analysts connect, the steady load, the storm, and the kill. */
final class Run {
    private static final String SHORT = "A short query";
    private static final String FIRST = "From connecting to a first answer";
    private static final String EXPORT = "An export of the busiest table";
    private static final String HEAVY = "A heavy query";
    private static final String LATENESS = "The load's own lateness";

    /** Of the short queries, in percent: those of a table without a grant, of two areas, and of the asker's own table. */
    private static final int REFUSED = 2;

    private static final int ACROSS = 2;
    private static final int OWN = 2;

    /** Only the busiest tables are joined with each other, as on dashboards. */
    private static final int JOINED_TABLES = 4;

    private static final int FEEDS_PER_SECOND = 20;
    private static final int LOOKS_PER_SECOND = 10;
    private static final double MOST_LATENESS_MS = 100;
    private static final Duration STEADY_TARGET = Duration.ofMillis(250);
    private static final Duration STORM_TARGET = Duration.ofSeconds(1);
    private static final double MOST_GIB = 12;
    private static final double MOST_MS_BEYOND_DUCKDB = 8;

    private record Reading(long atMs, Map<String, Meter.Use> use, int runners) {}

    private final Testbed testbed;
    private final AnalystsBenchmark options;
    private final Firm firm;
    private final Office office;
    private final Logbook logbook = new Logbook();
    private final Connections connections;
    private final Window warmUp;
    private final Window steady;
    private final Window storm;
    private final Window afterKill;
    private final Queue<Reading> readings = new ConcurrentLinkedQueue<>();
    private final Set<Long> runnersSeen = ConcurrentHashMap.newKeySet();
    private final AtomicInteger arrived = new AtomicInteger();
    private volatile long beganNanos;

    Run(Testbed testbed, AnalystsBenchmark options) throws IOException {
        this.testbed = testbed;
        this.options = options;
        firm = new Firm(options);
        office = new Office(testbed, options, firm);
        connections = new Connections(office, logbook, this::nowMs);
        testbed.onClose(connections::close);
        warmUp = new Window(0, options.warmUpSeconds * 1000L);
        steady = after(warmUp, options.seconds);
        storm = after(steady, options.stormSeconds);
        afterKill = after(storm, options.stormSeconds);
    }

    Report play() throws IOException, InterruptedException {
        office.open();
        double plainMs = Yardstick.cpuMsOfAQuery(
                firm, Files.createDirectory(testbed.dir().resolve("plain")));
        connections.awaitAnswer(firm.analysts.get(0), Question.count(firm.reference));
        beganNanos = System.nanoTime();
        try (Crew crew = new Crew(this::nowMs, logbook, afterKill.toMs());
                Crew disturbers = new Crew(this::nowMs, logbook, storm.toMs())) {
            testbed.say("warming up");
            keepTablesFresh(crew);
            watch(crew);
            logIn(crew, firm.analysts, warmUp.seconds() / 2, arrived::incrementAndGet);
            offerShortQueries(crew);
            awaitStartOf(steady, "offering the steady load");
            awaitStartOf(storm, "adding an export, a heavy query and a storm of logins");
            Optional<ProcessHandle> busiest = busiestRunner();
            disturb(disturbers);
            awaitStartOf(afterKill, "killing the runner that had worked most before the storm");
            busiest.ifPresent(ProcessHandle::destroyForcibly);
            Duration patience = Connections.PATIENCE.multipliedBy(2);
            if (!crew.await(patience) || !disturbers.await(patience.plusSeconds(options.stormSeconds))) {
                logbook.failed(SHORT, new IllegalStateException("a query did not end when it was cancelled"));
            }
        }
        return report(plainMs);
    }

    private void keepTablesFresh(Crew crew) {
        crew.pace(
                "Sending events",
                FEEDS_PER_SECOND,
                (number, due) -> firm.live.forEach(table -> office.sendUpTo(
                        table,
                        table.firstRows + (long) (firm.shareOf(table) * options.eventsPerSecond * nowMs() / 1000))));
        crew.pace("Taking cuts", LOOKS_PER_SECOND, (number, due) -> firm.live.forEach(office::notePublished));
    }

    private void watch(Crew crew) {
        Meter meter = new Meter(office::processes);
        crew.pace("Reading the meter", 1, (number, due) -> {
            List<ProcessHandle> runners = office.runners();
            runners.forEach(runner -> runnersSeen.add(runner.pid()));
            readings.add(new Reading(nowMs(), meter.read(), runners.size()));
        });
    }

    private void logIn(Crew crew, List<Firm.Analyst> all, double withinSeconds, Runnable afterEach) {
        crew.offer(FIRST, all.size() / withinSeconds, (number, due) -> {
            if (number < all.size()) {
                Firm.Analyst analyst = all.get((int) number);
                connections.ask(FIRST, analyst, Question.count(tableFor(analyst)), true, due);
                afterEach.run();
            }
        });
    }

    private void offerShortQueries(Crew crew) {
        Crew.Work ask = (number, due) -> {
            logbook.note(LATENESS, nowMs(), Crew.since(due));
            // A quarter of the analysts ask half of the queries. In the warm-up the load rises as they arrive.
            int asker = (int)
                    (firm.analysts.size() * Math.pow(ThreadLocalRandom.current().nextDouble(), 2));
            if (asker < arrived.get() || !warmUp.has(nowMs())) {
                askAShortQuery(firm.analysts.get(asker), due);
            } else {
                Thread.sleep(1);
            }
        };
        if (options.clients == 0) {
            crew.offer(SHORT, options.queriesPerSecond, ask);
        }
        IntStream.range(0, options.clients).forEach(client -> crew.repeat(SHORT, ask));
    }

    private void askAShortQuery(Firm.Analyst analyst, long dueNanos) {
        RandomGenerator random = ThreadLocalRandom.current();

        int chance = random.nextInt(100);
        if (chance < OWN && !firm.desks.isEmpty()) {
            Firm.Desk desk = deskInUse(random.nextInt(options.atOwnTables));
            connections.ask(SHORT, desk.owner(), Question.draw(desk.table(), firm.reference, random), true, dueNanos);
        } else if (chance < OWN + REFUSED) {
            List<EventTable> others = firm.tables().stream()
                    .filter(table -> !analyst.mayRead(table))
                    .toList();
            EventTable table = others.isEmpty() ? firm.reference : others.get(random.nextInt(others.size()));
            connections.ask(
                    SHORT, analyst, Question.draw(table, firm.reference, random), analyst.mayRead(table), dueNanos);
        } else if (chance < OWN + REFUSED + ACROSS) {
            EventTable one = firm.live.get(random.nextInt(Math.min(JOINED_TABLES, firm.live.size())));
            EventTable other = firm.live.get(random.nextInt(Math.min(JOINED_TABLES, firm.live.size())));
            connections.ask(
                    SHORT,
                    analyst,
                    Question.joined(one, other),
                    analyst.mayRead(one) && analyst.mayRead(other),
                    dueNanos);
        } else {
            connections.ask(SHORT, analyst, Question.draw(tableFor(analyst), firm.reference, random), true, dueNanos);
        }
    }

    /** The places change hands in turn. */
    private Firm.Desk deskInUse(int place) {
        long sessionMs = Firm.SESSION_SECONDS * 1000L;
        long session = (nowMs() + place * sessionMs / options.atOwnTables) / sessionMs;
        return firm.desks.get((int) ((session * options.atOwnTables + place) % firm.desks.size()));
    }

    private EventTable tableFor(Firm.Analyst analyst) {
        return Stream.generate(() -> firm.drawTable(ThreadLocalRandom.current()))
                .filter(analyst::mayRead)
                .findFirst()
                .orElseThrow();
    }

    private void disturb(Crew crew) {
        EventTable busiest = firm.live.get(0);
        Firm.Analyst exporter = firm.analysts.get(firm.analysts.size() - 1);
        Firm.Analyst cruncher = firm.analysts.get(firm.analysts.size() / 2);
        crew.repeat(EXPORT, (number, due) -> connections.ask(EXPORT, exporter, Question.export(busiest), true, due));
        crew.repeat(HEAVY, (number, due) -> connections.ask(HEAVY, cruncher, Question.heavy(busiest), true, due));
        logIn(crew, firm.latecomers, storm.seconds(), () -> {});
    }

    private Optional<ProcessHandle> busiestRunner() {
        return office.runners().stream()
                .max(Comparator.comparing(
                        runner -> runner.info().totalCpuDuration().orElse(Duration.ZERO)));
    }

    private Report report(double plainMs) {
        List<Figure> figures = Stream.of(
                        figure(SHORT, steady, "").map(figure -> figure.withP99Target(STEADY_TARGET)),
                        figure(SHORT, storm, ", in the storm").map(figure -> figure.withP99Target(STORM_TARGET)),
                        figure(SHORT, afterKill, ", after the kill"),
                        figure(SHORT, warmUp, ", in the warm-up"),
                        figure(FIRST, storm, ", in the storm").map(figure -> figure.withP99Target(STORM_TARGET)),
                        figure(FIRST, warmUp, ", in the warm-up"),
                        figure(EXPORT, storm, ""),
                        figure(HEAVY, storm, ""),
                        figure(LATENESS, steady, ""))
                .flatMap(Optional::stream)
                .toList();
        return new Report(
                "%s analysts with %s different sets of grants ask %s of %s live tables, which take %s events a second%s."
                        .formatted(
                                firm.analysts.size(),
                                firm.analysts.stream()
                                        .map(Firm.Analyst::scopes)
                                        .distinct()
                                        .count(),
                                options.clients == 0
                                        ? options.queriesPerSecond + " queries a second"
                                        : options.clients + " queries at once",
                                firm.live.size(),
                                options.eventsPerSecond,
                                " through Kafka to S3"
                                        + SlowS3.Delays.of(true, options.s3Tail).describe()),
                figures,
                amounts(plainMs),
                logbook.failures(),
                logbook.checked(),
                logbook.wrong(),
                new Headline(
                        logbook.wrong().size(),
                        logbook.failed(),
                        figure(LATENESS, steady, "")
                                .filter(late -> late.p99Ms() <= MOST_LATENESS_MS)
                                .isEmpty(),
                        null,
                        null,
                        figure(SHORT, steady, "").map(Figure::p99Ms).orElse(null),
                        null,
                        null,
                        null));
    }

    private List<Amount> amounts(double plainMs) {
        double answered = logbook.samples(SHORT, steady).stream()
                        .filter(sample -> !sample.failed())
                        .count()
                / steady.seconds();
        List<Amount> amounts = new ArrayList<>(List.of(
                new Amount("Answered", answered, "a second"),
                new Amount("Connections", connections.count(), ""),
                new Amount("CPU of a short query in plain DuckDB", plainMs, "ms")));
        List<Reading> during =
                readings.stream().filter(reading -> steady.has(reading.atMs())).toList();
        if (during.size() > 1) {
            Reading first = during.get(0);
            Reading last = during.get(during.size() - 1);
            last.use().forEach((group, use) -> {
                double before =
                        first.use().getOrDefault(group, new Meter.Use(0, 0)).cpuSeconds();
                double cores = (use.cpuSeconds() - before) * 1000 / (last.atMs() - first.atMs());
                amounts.add(new Amount("Cores of " + group, cores, ""));
                if (group.equals(Office.SQL) && answered > 0) {
                    amounts.add(new Amount("CPU of a short query", cores * 1000 / answered, "ms")
                            .atMost(plainMs + MOST_MS_BEYOND_DUCKDB));
                }
            });
        }
        double mostMib = readings.stream()
                .flatMap(reading -> Stream.ofNullable(reading.use().get(Office.SQL)))
                .mapToDouble(Meter.Use::residentMib)
                .max()
                .orElse(0);
        amounts.add(
                new Amount("Most memory of a server, with its runners", mostMib / 1024 / office.sqlUrls.size(), "GiB")
                        .atMost(MOST_GIB));
        amounts.add(new Amount(
                "Most runners of a server",
                readings.stream().mapToInt(Reading::runners).max().orElse(0),
                ""));
        amounts.add(new Amount("Runners that it started", runnersSeen.size(), ""));
        return amounts;
    }

    private Optional<Figure> figure(String work, Window window, String suffix) {
        return Optional.of(logbook.times(work, window))
                .filter(times -> !times.isEmpty())
                .map(times -> Figure.of(work + suffix, times));
    }

    private void awaitStartOf(Window window, String what) throws InterruptedException {
        Thread.sleep(Math.max(0, window.fromMs() - nowMs()));
        testbed.say(what);
    }

    private long nowMs() {
        return Crew.since(beganNanos).toMillis();
    }

    private static Window after(Window earlier, int seconds) {
        return new Window(earlier.toMs(), earlier.toMs() + seconds * 1000L);
    }
}
