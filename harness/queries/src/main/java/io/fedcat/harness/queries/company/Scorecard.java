package io.fedcat.harness.queries.company;

import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Headline;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.Logbook.Window;
import io.fedcat.harness.queries.rig.Meter;
import io.fedcat.harness.queries.rig.S3Requests;
import io.fedcat.model.report.TableHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns what a run has noted into figures, and holds them to the targets. */
final class Scorecard {
    static final double FIRST_START_S = 60;
    static final double RECOVERY_S = 10;

    private static final Duration LATE = Duration.ofMillis(500);
    private static final double MINUTES_UNTIL_IN_FILES = 65;
    private static final double ADDED_TOPICS = 2;
    private static final double THREADS = 400;
    private static final double SOCKETS = 300;
    private static final double GIB = 4;
    private static final double IDLE_DOLLARS = 0.001;
    private static final double QUIET_DOLLARS = 0.1;
    private static final double POLLED_DOLLARS = 2;

    /** Fewer can show only that a target is missed. */
    private static final int SAMPLES_OF_A_P99 = 100;

    private static final int POLLED_EVERY_S = 30;
    private static final List<String> PRODUCT = List.of("catalog", Premises.POOL, Premises.FRONT, Premises.SQL);

    /** The counters of a run at one moment. */
    record Reading(long atMs, long events, Map<String, S3Requests> byFolder, Map<String, Meter.Use> use) {}

    private final Workload workload;
    private final List<Topic> topics;
    private final Logbook logbook;
    private final List<Figure> figures = new ArrayList<>();
    private final List<Amount> amounts = new ArrayList<>();

    /** By name, the services that have not met every live table. */
    private final Set<String> unswept = new HashSet<>();

    private @Nullable Double freshnessP99Ms;
    private final Map<Workload.Service, Double> pollP99Ms = new EnumMap<>(Workload.Service.class);
    private double poolCores;
    private double dollars;
    private boolean wasLate;
    private boolean collapsed;

    Scorecard(Workload workload, List<Topic> topics, Logbook logbook) {
        this.workload = workload;
        this.topics = topics;
        this.logbook = logbook;
    }

    static String pollBy(Workload.Service service) {
        return service == Workload.Service.sql ? "A poll by SQL" : "A poll by loadTable";
    }

    /** @param excused the requests that a pool's fault may have held up */
    void addTimes(Window measured, Predicate<Logbook.Sample> excused) {
        for (Probes.Kind kind : Probes.Kind.values()) {
            figure(kind.title, measured, excused.negate()).ifPresent(figure -> {
                boolean tells = figure.samples() >= SAMPLES_OF_A_P99 || figure.p99Ms() > kind.target.toMillis();
                figures.add(tells ? figure.withP99Target(kind.target) : figure);
                freshnessP99Ms = Math.max(figure.p99Ms(), freshnessP99Ms == null ? 0 : freshnessP99Ms);
            });
        }
        for (Workload.Service service : Workload.Service.values()) {
            logbook.figure(pollBy(service), measured).ifPresent(figure -> {
                figures.add(figure);
                pollP99Ms.put(service, figure.p99Ms());
            });
        }
        logbook.figure(Producers.LATENESS, measured).ifPresent(figure -> {
            figures.add(figure.withP99Target(LATE));
            wasLate = figure.p99Ms() > LATE.toMillis();
        });
    }

    void addCatchUp(CatchUp catchUp, double targetSeconds) {
        String name = "All %s tables were fresh after %s in".formatted(catchUp.tables(), catchUp.after());
        amounts.add(
                catchUp.behind() == 0
                        ? new Amount(name, catchUp.seconds(), "s").atMost(targetSeconds)
                        : new Amount(
                                name,
                                catchUp.seconds(),
                                "s, but for " + catchUp.behind(),
                                new Figure.Target("all of them", false)));
    }

    /** A product that does not do its work is cheap, so it then meets no target for a cost. */
    void noteCollapse() {
        collapsed = true;
    }

    void addCosts(Reading from, Reading to) {
        double seconds = (to.atMs() - from.atMs()) / 1000.0;
        amounts.add(new Amount("Costs were measured for", seconds, "s"));
        amounts.add(new Amount("Events acknowledged", (to.events() - from.events()) / seconds, "a second"));
        Map<String, Double> cores = new TreeMap<>();
        to.use()
                .forEach((group, use) -> cores.put(
                        group,
                        (use.cpuSeconds()
                                        - from.use()
                                                .getOrDefault(group, new Meter.Use(0, 0))
                                                .cpuSeconds())
                                / seconds));
        poolCores = cores.getOrDefault(Premises.POOL, 0.0);
        cores.forEach((group, used) -> amounts.add(held(
                new Amount("Cores of " + group, used, ""),
                group.equals(Premises.POOL) ? workload.targets.poolCores : 0)));
        double ofProduct = PRODUCT.stream()
                .mapToDouble(group -> cores.getOrDefault(group, 0.0))
                .sum();
        amounts.add(held(new Amount("Cores of all of fedcat", ofProduct, ""), workload.targets.allCores));

        Function<String, S3Requests> since = folder -> to.byFolder()
                .getOrDefault(folder, S3Requests.NONE)
                .minus(from.byFolder().getOrDefault(folder, S3Requests.NONE));
        S3Requests all = to.byFolder().keySet().stream().map(since).reduce(S3Requests.NONE, S3Requests::plus);
        dollars = all.dollarsAMonth(seconds);
        amounts.add(new Amount(
                "Requests to S3",
                all.all() / seconds,
                "a second, of which %.0f are listings".formatted(all.listings() / seconds)));
        amounts.add(new Amount("All requests to S3 cost", dollars, "dollars a month"));
        for (Workload.Group group : workload.groups) {
            topics.stream()
                    .filter(topic -> topic.group.name.equals(group.name) && !topic.mayBeProbed)
                    .mapToDouble(topic -> since.apply(topic.name()).dollarsAMonth(seconds))
                    .average()
                    .ifPresent(each -> amounts.add(held(
                            new Amount("A table of '%s' costs".formatted(group.name), each, "dollars a month"),
                            dollarsFor(group))));
        }
    }

    void addHealth(Map<TableHealth.Status, Long> counts) {
        counts.forEach((status, count) ->
                amounts.add(new Amount("Tables that were " + status.name().toLowerCase(Locale.ROOT), count, "")));
    }

    /** A run that is too short can show only that the target is missed. */
    void addJourneys(Journeys journeys, long runMs) {
        double minutes = journeys.longest().toMillis() * (double) workload.policySpeedUp / 60_000;
        boolean tells = minutes > MINUTES_UNTIL_IN_FILES
                || runMs * (double) workload.policySpeedUp / 60_000 > MINUTES_UNTIL_IN_FILES;
        Amount longest = new Amount(
                "The longest time until a row was in files",
                minutes,
                tells ? "minutes of the policy" : "minutes of the policy, in a run too short to tell");
        amounts.add(tells ? longest.atMost(MINUTES_UNTIL_IN_FILES) : longest);
        amounts.add(new Amount(
                "Hand-offs from the logs of %s followed tables".formatted(journeys.tables()),
                (double) journeys.handOffs(),
                ""));
    }

    void addTopics(long added) {
        amounts.add(held(new Amount("Topics that fedcat added", (double) added, ""), ADDED_TOPICS));
    }

    void addSweep(Workload.Service service, long met, int of) {
        amounts.add(new Amount("Tables that were read whole by " + service, (double) met, "").atLeast(of));
        if (met < of) {
            unswept.add(service.name());
        }
    }

    /** A reader that has not met every live table can only miss its targets. */
    void addFootprints(Footprints footprints) {
        for (String kind : List.of(Premises.POOL, Premises.FRONT, Premises.SQL)) {
            Footprints.Footprint peak = footprints.peakOf(kind);
            BiConsumer<Amount, Double> add = (amount, limit) ->
                    amounts.add(unswept.contains(kind) && amount.value() <= limit ? amount : held(amount, limit));
            add.accept(new Amount("Most threads of one " + kind, (double) peak.threads(), ""), THREADS);
            add.accept(new Amount("Most sockets of one " + kind, (double) peak.sockets(), ""), SOCKETS);
            amounts.add(new Amount("Most descriptors of one " + kind, (double) peak.descriptors(), ""));
            add.accept(new Amount("Most memory of one " + kind, peak.gib(), "GiB"), GIB);
        }
        amounts.add(held(
                new Amount("Most memory of all of fedcat", footprints.peakGibOfAll(), "GiB"), workload.targets.allGib));
    }

    /** @param wentAstray whether the producers failed to send what was planned, or a store's server ended */
    Report report(String setup, boolean wentAstray) {
        amounts.add(new Amount(
                "Requests and recoveries that failed",
                (double) logbook.failed(),
                "beside %s answers".formatted(logbook.checked())));
        Headline headline = new Headline(
                logbook.wrong().size(),
                logbook.failed(),
                wentAstray || wasLate,
                freshnessP99Ms,
                pollP99Ms.get(Workload.Service.front),
                pollP99Ms.get(Workload.Service.sql),
                poolCores,
                dollars,
                null);
        return new Report(setup, figures, amounts, logbook.failures(), logbook.checked(), logbook.wrong(), headline);
    }

    /** The targets are for quiet and idle tables whose policy runs at its own speed. */
    private double dollarsFor(Workload.Group group) {
        boolean isQuiet = group.rates()[0] <= 1 && workload.policySpeedUp == 1;
        if (group.polledEveryS > 0) {
            return isQuiet && group.polledEveryS >= POLLED_EVERY_S ? POLLED_DOLLARS : 0;
        }
        return group.isIdle() ? IDLE_DOLLARS : isQuiet ? QUIET_DOLLARS : 0;
    }

    private Optional<Figure> figure(String work, Window window, Predicate<Logbook.Sample> counts) {
        List<Duration> times = logbook.samples(work, window).stream()
                .filter(counts)
                .map(Logbook.Sample::took)
                .toList();
        return times.isEmpty() ? Optional.empty() : Optional.of(Figure.of(work, times));
    }

    /** @param limit 0 for none */
    private Amount held(Amount amount, double limit) {
        if (limit > 0 && collapsed) {
            return new Amount(amount.name(), amount.value(), amount.unit(), new Figure.Target("no collapse", false));
        }
        return limit > 0 ? amount.atMost(limit) : amount;
    }
}
