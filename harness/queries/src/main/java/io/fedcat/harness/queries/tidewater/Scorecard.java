package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Headline;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.Logbook.Window;
import io.fedcat.harness.queries.rig.Meter;
import io.fedcat.harness.queries.rig.S3Requests;
import io.fedcat.harness.queries.rig.SlowS3;
import io.fedcat.workers.collect.Collector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns what a run has noted into figures, and holds them to the targets. */
final class Scorecard {
    private static final Duration LOAD_TABLE = Duration.ofMillis(100);
    private static final Duration FRESHNESS = Duration.ofSeconds(1);
    private static final Duration LOAD_TO_PLAN = Duration.ofMillis(10);
    private static final Duration PLAN_BY_THE_FRONT = Duration.ofMillis(100);
    private static final Duration PLAN = Duration.ofSeconds(1);

    /** A collector's pause, and as much again for its round. */
    private static final Duration TRIMMING = Collector.DEFAULT_EVERY.multipliedBy(2);

    private static final Duration LATE = Duration.ofMillis(100);
    private static final double TIMES_DUCKDB = 1.5;
    private static final double SLACK_MS = 50;
    private static final double CPU_FOR_A_MILLION = 5;
    private static final double HIDDEN_S = 3;
    private static final double RECOVERY_S = 15;

    /**
     * The counters of a run at one moment.
     *
     * @param counts by what they count
     */
    record Reading(
            long atMs,
            long events,
            Map<String, Long> counts,
            Optional<S3Requests> s3Requests,
            Optional<SlowS3.Bytes> s3Bytes,
            Map<String, Meter.Use> use) {}

    private final Logbook logbook;
    private final List<Figure> figures = new ArrayList<>();
    private final List<Amount> amounts = new ArrayList<>();
    private double poolCores;
    private @Nullable Double dollars;

    Scorecard(Logbook logbook) {
        this.logbook = logbook;
    }

    void addAll(List<Amount> more) {
        amounts.addAll(more);
    }

    void addTimes(Window measured, boolean frontPlans) {
        add(FrontLoad.LOAD_TABLE, measured, figure -> figure.withP99Target(frontPlans ? LOAD_TO_PLAN : LOAD_TABLE));
        add(Analysts.FRESHNESS, measured, figure -> figure.withP99Target(FRESHNESS));
        add(StockEngine.PLAN, measured, figure -> figure.withP99Target(frontPlans ? PLAN_BY_THE_FRONT : PLAN));
        Stream.of(
                        RowStoreLoad.INSERT,
                        RowStoreLoad.CORRECT,
                        StatementLoad.DELETE,
                        StatementLoad.UPDATE,
                        Cuts.UNPUBLISHED,
                        Cuts.STAY,
                        Trims.UNTRIMMED)
                .forEach(work -> add(work, measured, figure -> figure));
        add(Trims.LAG, measured, figure -> figure.withP99Target(TRIMMING));
        add(Feed.LATENESS, measured, figure -> figure.withP99Target(LATE));
    }

    void addQueries(Window measured, Window ofDuckDb) {
        for (Question.Kind kind : Question.Kind.values()) {
            Optional<Figure> yardstick = logbook.figure(kind.title + PlainDuckDb.SUFFIX, ofDuckDb);
            add(
                    kind.title,
                    measured,
                    figure -> yardstick.map(plain -> against(figure, plain)).orElse(figure));
            yardstick.ifPresent(figures::add);
        }
    }

    /** @param share of plain DuckDB's queries a second that is the target */
    void addThroughput(String when, Window measured, Window ofDuckDb, double share) {
        double own = queriesASecond("", measured);
        double plain = queriesASecond(PlainDuckDb.SUFFIX, ofDuckDb);
        amounts.add(new Amount("Queries " + when, own, "a second", null).atLeast(share * plain));
        amounts.add(new Amount("Queries on as many rows" + PlainDuckDb.SUFFIX, plain, "a second", null));
    }

    void addCosts(Reading from, Reading to) {
        double seconds = (to.atMs() - from.atMs()) / 1000.0;
        double millions = Math.max(1, to.events() - from.events()) / 1e6;
        amounts.add(new Amount("Events acknowledged", millions * 1e6 / seconds, "a second", null));
        to.counts()
                .forEach((what, count) -> amounts.add(
                        new Amount(what, (count - from.counts().getOrDefault(what, 0L)) / seconds, "a second", null)));
        to.s3Requests().map(all -> all.minus(from.s3Requests().orElseThrow())).ifPresent(made -> {
            amounts.add(new Amount("Reads from S3", (made.gets() + made.listings()) / millions, "a million events"));
            amounts.add(new Amount("Writes to S3", (made.puts() + made.deletes()) / millions, "a million events"));
            dollars = made.dollarsAMonth(seconds);
        });
        to.s3Bytes().ifPresent(all -> {
            SlowS3.Bytes before = from.s3Bytes().orElseThrow();
            String unit = "MB a million events";
            amounts.add(new Amount("Bytes read from S3", (all.read() - before.read()) / 1e6 / millions, unit));
            amounts.add(new Amount("Bytes written to S3", (all.written() - before.written()) / 1e6 / millions, unit));
        });
        double ofPoolsAndFront = 0;
        for (Map.Entry<String, Meter.Use> group : to.use().entrySet()) {
            Meter.Use before = from.use().getOrDefault(group.getKey(), new Meter.Use(0, 0));
            double cost = (group.getValue().cpuSeconds() - before.cpuSeconds()) / millions;
            ofPoolsAndFront += List.of(Deployment.POOL, Deployment.FRONT).contains(group.getKey()) ? cost : 0;
            poolCores += group.getKey().equals(Deployment.POOL) ? cost * millions / seconds : 0;
            String unit = "s a million events; memory from %s to %s MiB".formatted((long) before.residentMib(), (long)
                    group.getValue().residentMib());
            amounts.add(new Amount("Processor time of " + group.getKey(), cost, unit, null));
        }
        amounts.add(new Amount("Processor time of the pools and the front", ofPoolsAndFront, "s a million events", null)
                .atMost(CPU_FOR_A_MILLION));
    }

    /** @param after from the fault to the end of the load */
    void addRecovery(Window after) {
        logbook.figure(Analysts.FRESHNESS, after)
                .ifPresent(figure -> amounts.add(
                        new Amount("After the fault, new events were hidden for", figure.maxMs() / 1000, "s", null)
                                .atMost(HIDDEN_S)));
        long lastSlowMs = Stream.concat(
                        slowerThan(FRESHNESS, Analysts.FRESHNESS, after),
                        slowerThan(LOAD_TABLE, FrontLoad.LOAD_TABLE, after))
                .mapToLong(Logbook.Sample::atMs)
                .reduce(after.fromMs(), Math::max);
        amounts.add(new Amount(
                        "The last request over its target came",
                        (lastSlowMs - after.fromMs()) / 1000.0,
                        "s after the fault",
                        null)
                .atMost(RECOVERY_S));
        Window recovered = new Window(after.fromMs() + (long) (1000 * RECOVERY_S), after.toMs());
        new TreeMap<>(Map.of(FrontLoad.LOAD_TABLE, LOAD_TABLE, Analysts.FRESHNESS, FRESHNESS))
                .forEach((work, limit) -> {
                    List<Duration> times = logbook.times(work, recovered);
                    if (!times.isEmpty()) {
                        figures.add(Figure.of(work + ", from 15 s after the fault", times)
                                .withP99Target(limit));
                    }
                });
    }

    /** For people: the longest time that the work took in each second. */
    String course(String work, Window window) {
        return LongStream.iterate(window.fromMs(), window::has, ms -> ms + 1000)
                .mapToObj(ms -> logbook.figure(work, new Window(ms, ms + 1000))
                        .map(second -> Long.toString((long) second.maxMs()))
                        .orElse("-"))
                .collect(Collectors.joining(" ", work + ", the most ms in each second: ", ""));
    }

    /** @param wentAstray whether the producers failed to send what was planned */
    Report report(String setup, Window measured, boolean wentAstray) {
        Double late = p99Ms(measured, Stream.of(Feed.LATENESS));
        Headline headline = new Headline(
                logbook.wrong().size(),
                logbook.failed(),
                wentAstray || late == null || late > LATE.toMillis(),
                p99Ms(measured, Stream.of(Analysts.FRESHNESS)),
                p99Ms(measured, Stream.of(FrontLoad.LOAD_TABLE)),
                p99Ms(measured, Stream.of(Question.Kind.values()).map(kind -> kind.title)),
                poolCores,
                dollars,
                logbook.figure(Trims.LAG, measured)
                        .map(age -> age.maxMs() / 1000)
                        .orElse(null));
        return new Report(setup, figures, amounts, logbook.failures(), logbook.checked(), logbook.wrong(), headline);
    }

    private @Nullable Double p99Ms(Window measured, Stream<String> works) {
        List<Duration> times =
                works.flatMap(work -> logbook.times(work, measured).stream()).toList();
        return times.isEmpty() ? null : Figure.of("", times).p99Ms();
    }

    private Stream<Logbook.Sample> slowerThan(Duration limit, String work, Window window) {
        return logbook.samples(work, window).stream()
                .filter(sample -> sample.failed() || sample.took().compareTo(limit) > 0);
    }

    /** Only queries that ended within the window count. */
    private double queriesASecond(String suffix, Window window) {
        Window untilItsEnd = new Window(Long.MIN_VALUE, window.toMs());
        return Stream.of(Question.Kind.values())
                        .flatMap(kind -> logbook.samples(kind.title + suffix, untilItsEnd).stream())
                        .filter(sample -> !sample.failed()
                                && window.has(sample.atMs() + sample.took().toMillis()))
                        .count()
                / window.seconds();
    }

    private void add(String work, Window window, UnaryOperator<Figure> target) {
        long failed = logbook.samples(work, window).stream()
                .filter(Logbook.Sample::failed)
                .count();
        logbook.figure(work, window)
                .map(figure ->
                        failed == 0 ? target.apply(figure) : figure.withTarget("no failure; found " + failed, false))
                .ifPresent(figures::add);
    }

    private static Figure against(Figure figure, Figure plain) {
        double median = TIMES_DUCKDB * plain.medianMs() + SLACK_MS;
        double p95 = TIMES_DUCKDB * plain.p95Ms() + SLACK_MS;
        return figure.withTarget(
                "median of %s, p95 of %s".formatted(Figure.format(median), Figure.format(p95)),
                figure.medianMs() <= median && figure.p95Ms() <= p95);
    }
}
