package io.fedcat.workers.inspect;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts the rows of a table's sources, and measures how far publishing and hand-offs are behind. It only reads. It is a
 * worker of its own so that it goes on measuring while a publisher or a mover hangs.
 */
public final class Inspector extends Worker {
    private static final Duration EVERY = Duration.ofSeconds(2);

    /** The inspectors of so few tables all begin with a round. */
    private static final int FEW_TABLES = 100;

    /** With more, the first rounds of the tables that have rows are spread over this time for each table. */
    private static final Duration SPREAD_PER_TABLE = Duration.ofMillis(30);

    private static final Duration LONGEST_SLEEP = Duration.ofDays(7);

    private record Counted(Snapshot snapshot, long rows) {}

    private final TableClient catalog;

    // Each of these is by the source's name.
    private final Map<String, Backlog> unpublished = new HashMap<>();
    private final Map<String, Backlog> unmoved = new HashMap<>();
    private final Map<String, Counted> snapshots = new HashMap<>();
    private final Map<String, DeadCount> dead = new HashMap<>();
    private final Map<String, OpenTransactions> transactions = new HashMap<>();
    private final Map<String, UnreadFields> unreadFields = new HashMap<>();

    private final List<Concern> concerns = new ArrayList<>();

    private volatile List<SourceHealth> findings = List.of();
    private Optional<Sleep> sleep = Optional.empty();

    public Inspector(WorkerContext context) {
        super(context, EVERY);
        this.catalog = new TableClient(context);
    }

    /** @param tables how many there are to inspect */
    public static Optional<Sleep> firstSleep(Table table, int tables) {
        if (tables <= FEW_TABLES) {
            return Optional.empty();
        }
        Duration spread = SPREAD_PER_TABLE.multipliedBy(tables);
        Sleep sleep = isUnwritten(table)
                ? Sleep.about(LONGEST_SLEEP)
                : Sleep.upTo(Duration.ofMillis(ThreadLocalRandom.current().nextLong(spread.toMillis())));
        return Optional.of(sleep.orChangeOf(table));
    }

    /** What the cut alone tells: nothing, unless the table has never had a row. */
    public static List<SourceHealth> findingsOf(Table table) {
        return table.sources().stream()
                .filter(source -> isUnwritten(table))
                .map(source -> new SourceHealth(source.name(), source.kind(), 0L, 0, 0, 0))
                .toList();
    }

    private static boolean isUnwritten(Table table) {
        return table.sources().stream().allMatch(Source::isUnwritten);
    }

    /** What the last round found. It is empty until a round has ended. */
    public List<SourceHealth> findings() {
        return findings;
    }

    @Override
    public List<Concern> concerns() {
        return List.copyOf(concerns);
    }

    @Override
    public boolean round() {
        Table table = catalog.table();
        concerns.clear();
        findings =
                table.sources().stream().map(source -> inspect(table, source)).toList();
        sleep = sleepAfter(table);
        return false;
    }

    @Override
    public Optional<Sleep> sleep() {
        return sleep;
    }

    /** Until the table changes or its rows can be overdue, unless it is timing something or has a count left to make. */
    private Optional<Sleep> sleepAfter(Table table) {
        boolean isTiming = Stream.concat(unpublished.values().stream(), unmoved.values().stream())
                        .anyMatch(Backlog::isOpen)
                || transactions.values().stream().anyMatch(OpenTransactions::isAnyOpen);
        if (isTiming || dead.values().stream().anyMatch(DeadCount::isOutdated)) {
            return Optional.empty();
        }
        Duration atMost = table.sources().stream()
                .filter(source -> source.move() != null && ranges(source).anyMatch(range -> range.length() > 0))
                .map(source ->
                        Objects.requireNonNull(source.move()).every().duration().dividedBy(2))
                .reduce(
                        unreadFields.values().stream().anyMatch(UnreadFields::isBehind)
                                ? UnreadFields.EVERY
                                : LONGEST_SLEEP,
                        BinaryOperator.minBy(Comparator.naturalOrder()));
        return Optional.of(Sleep.about(atMost).orChangeOf(table));
    }

    private SourceHealth inspect(Table table, Source source) {
        try {
            return source.kind() == SourceKind.FILES ? inspectFiles(table, source) : inspectLanes(table, source);
        } catch (StoreException e) {
            context.reportFailure(
                    new StoreException("could not inspect '" + source.name() + "'", catalog.causeOf(e, table)));
            return SourceHealth.unknown(source);
        }
    }

    private SourceHealth inspectFiles(Table table, Source source) {
        long rows =
                source.files().manifests().stream().mapToLong(Manifest::rows).sum();
        Snapshot snapshot = source.files().snapshot();
        if (snapshot != null) {
            rows += snapshots.compute(
                            source.name(),
                            (name, last) -> last != null && last.snapshot.equals(snapshot)
                                    ? last
                                    : new Counted(
                                            snapshot,
                                            context.stores()
                                                    .files(table, source)
                                                    .count(snapshot)))
                    .rows;
        }
        return new SourceHealth(source.name(), source.kind(), live(table, source, rows), 0, 0, 0);
    }

    private SourceHealth inspectLanes(Table table, Source source) {
        LaneStore store = context.stores().lanes(table, source);
        LaneBounds bounds = source.lanes();
        long rows = ranges(source).mapToLong(store::count).sum();
        long overdueMs = source.move() == null
                ? 0
                : lagMs(unmoved, source, bounds.start(), dueBelow(store, source, source.move()));
        LaneVector written = source.kind() == SourceKind.LOG ? publishableEnds(table, source) : bounds.end();
        return new SourceHealth(
                source.name(),
                source.kind(),
                live(table, source, rows),
                Backlog.distance(bounds.end(), written),
                lagMs(unpublished, source, bounds.end(), written),
                overdueMs);
    }

    private LaneVector publishableEnds(Table table, Source source) {
        LogStore log = context.stores().log(table, source);
        LaneVector published = source.lanes().end();
        LaneVector written = log.written(published.size());
        LaneVector ends = Backlog.distance(published, written) == 0 ? written : log.ends(published.size());
        transactions
                .computeIfAbsent(source.name(), OpenTransactions::new)
                .observe(ends, written, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()))
                .ifPresent(concerns::add);
        unreadFields
                .computeIfAbsent(source.name(), name -> new UnreadFields(context))
                .observe(log, table, source)
                .ifPresent(concerns::add);
        return ends;
    }

    private long live(Table table, Source source, long stored) {
        DeadCount count = dead.computeIfAbsent(source.name(), name -> new DeadCount());
        return Math.max(0, stored - count.of(context.stores(), table, source));
    }

    /** For each lane, the position below which rows have outstayed the policy's age by a whole interval. */
    private static LaneVector dueBelow(LaneStore store, Source source, MovePolicy move) {
        Instant time =
                Instant.now().minus(move.leave().duration()).minus(move.every().duration());
        List<LaneRange> filled =
                ranges(source).filter(range -> range.length() > 0).toList();
        long[] due = source.lanes().start().toArray();
        long[] young = filled.isEmpty() ? due : store.positionsAt(filled, time);
        IntStream.range(0, filled.size()).forEach(i -> due[filled.get(i).lane()] = young[i]);
        return LaneVector.of(due);
    }

    private static long lagMs(Map<String, Backlog> backlogs, Source source, LaneVector reached, LaneVector goal) {
        return backlogs.computeIfAbsent(source.name(), name -> new Backlog())
                .lagMs(reached, goal, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    static Stream<LaneRange> ranges(Source source) {
        return IntStream.range(0, source.lanes().count()).mapToObj(lane -> LaneRange.shownBy(source, lane));
    }
}
