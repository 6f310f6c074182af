package io.fedcat.harness.bench.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.check.Sighting;
import io.fedcat.harness.bench.schedule.Arrivals;
import io.fedcat.harness.bench.schedule.Popularity;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.InTurn;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.harness.bench.workload.Readers;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writers of all the tables that one generator owns, with their records and stores. */
public final class Writers {
    private static final int SET_UP_AT_ONCE = 4096;
    private static final Duration SETTLING = Duration.ofSeconds(60);

    private final Workshop workshop;
    private final Map<Integer, TableWriters> tables = new ConcurrentHashMap<>();

    /** By number, the tables that began idle. One that is in {@link #tables} too has woken. */
    private final AtomicReferenceArray<IdleTable> idle;

    private final List<TablePlan> allPlans;
    private volatile @Nullable Timeline started;

    /** @param allPlans of all generators' tables */
    public Writers(List<TablePlan> allPlans, Workshop workshop) {
        this.allPlans = allPlans;
        this.idle = new AtomicReferenceArray<>(allPlans.size());
        this.workshop = workshop;
    }

    /** @param connect makes a target with so many threads */
    public void createTables(
            List<TablePlan> plans, IntFunction<Target> connect, int threadsForGroup, int threadsForIdle) {
        List<WritingClients.Pairing> pairings =
                WritingClients.deal(plans, connect, threadsForGroup, threadsForIdle, workshop.checker());
        InTurn.all(pairings.size(), SET_UP_AT_ONCE, i -> {
            TablePlan plan = pairings.get(i).table();
            WritingClients.Client client = pairings.get(i).client();
            return InTurn.on(
                            client.session().thread(),
                            () -> TableWriters.create(plan, workshop, client.session(), client.checked()))
                    .thenAcceptAsync(
                            writers -> {
                                if (plan.group().idle()) {
                                    idle.set(plan.number(), IdleTable.of(writers, client));
                                } else {
                                    tables.put(plan.number(), writers);
                                }
                            },
                            client.session().thread());
        });
    }

    /** @param tireless whether movers hand off as fast as they can, in place of their schedule and the publishers' */
    public void start(Timeline timeline, Workload workload, Popularity popularity, boolean tireless) {
        started = timeline;
        tables.values().forEach(table -> table.desk.execute(() -> table.start(timeline, tireless)));
        Workload.Correctors correctors = workload.correctors();
        new Errands(timeline, popularity, "corrections", correctors.perS(), random -> {
                    boolean overlap = random.nextDouble() < correctors.overlapMovesFraction();
                    double place = random.nextDouble();
                    return (table, dueAt) -> table.rows.correct(dueAt, overlap, place);
                })
                .next();
        Workload.SchemaChanges changes = workload.schemaChanges();
        new Errands(timeline, popularity, "schema changes", changes.perS(), random -> {
                    Workload.SchemaChanges.Op op =
                            changes.ops().get(random.nextInt(changes.ops().size()));
                    return (table, dueAt) ->
                            table.editor(changes.uniqueFields()).change(dueAt, op);
                })
                .next();
    }

    public void check(Sighting sighting) {
        TableWriters table = tables.get(sighting.table());
        if (table != null) {
            table.desk.record.check(sighting);
        } else if (!idle.get(sighting.table()).explains(sighting)) {
            workshop.checker()
                    .findings()
                    .add("%s: a cut at version %d, last changed at %d, is not the idle table that was made"
                            .formatted(
                                    allPlans.get(sighting.table()).name(), sighting.version(), sighting.changedAt()));
        }
    }

    /** Scans a held cut against the table's stores. */
    public void scan(int table, Table cut) {
        TableWriters writers = tables.get(table);
        if (writers == null) {
            whenAwake(table, woken -> scan(woken.desk, cut));
        } else {
            scan(writers.desk, cut);
        }
    }

    private static void scan(Desk desk, Table cut) {
        try {
            desk.stores.scan(cut);
        } catch (CatalogException e) {
            desk.wrong("the held cut of version %d cannot be scanned: %s"
                    .formatted(cut.changedAt(), e.problem().message()));
        }
    }

    /** Counts unfinished work, waits for the commits under way, and reads each table once more, to show a lost commit. */
    public void stop() throws InterruptedException {
        List<TableWriters> all = List.copyOf(tables.values());
        all.forEach(table -> table.desk.execute(table::stop));
        long began = System.nanoTime();
        while (isAwaitingOutcomes(all) && System.nanoTime() - began < SETTLING.toNanos()) {
            Thread.sleep(50);
        }
        InTurn.all(all.size(), SET_UP_AT_ONCE, i -> {
            Desk desk = all.get(i).desk;
            return CompletableFuture.runAsync(desk::abandonCommits, desk.session.thread());
        });
        try {
            InTurn.all(all.size(), SET_UP_AT_ONCE, i -> {
                Desk desk = all.get(i).desk;
                return InTurn.retrying(() -> InTurn.on(desk.session.thread(), desk::tryRead));
            });
            int[] asleep = IntStream.range(0, idle.length())
                    .filter(table -> idle.get(table) != null && !tables.containsKey(table))
                    .toArray();
            InTurn.all(asleep.length, SET_UP_AT_ONCE, i -> {
                WritingClients.Client client = idle.get(asleep[i]).client();
                return InTurn.retrying(() -> InTurn.on(
                        client.session().thread(), () -> client.read(allPlans.get(asleep[i]), workshop.checker())));
            });
        } catch (CompletionException e) {
            workshop.troubles().accept("the tables could not be read at the end of the run: " + e.getCause());
        }
    }

    /** How many commits have no known outcome, and how many sightings could not be checked for that reason. */
    public long unsettled() {
        return tables.values().stream()
                .mapToLong(table -> table.desk.record.unsettled())
                .sum();
    }

    private static boolean isAwaitingOutcomes(List<TableWriters> all) {
        return all.stream().anyMatch(table -> table.desk.requestsUnderWay() > 0);
    }

    /** Runs an action on a table's thread, if the table is this generator's. */
    private void whenAwake(int number, Consumer<TableWriters> action) {
        TableWriters awake = tables.get(number);
        IdleTable asleep = idle.get(number);
        if (awake != null) {
            awake.desk.execute(() -> action.accept(awake));
        } else if (asleep != null) {
            workshop.execute(
                    asleep.client().session(), () -> action.accept(tables.computeIfAbsent(number, this::wake)));
        }
    }

    private TableWriters wake(int number) {
        TableWriters woken = TableWriters.wake(idle.get(number), allPlans.get(number), workshop);
        woken.start(requireNonNull(started), false);
        return woken;
    }

    /** Poisson arrivals over all tables. Every generator draws them all, and acts on those of its own tables. */
    private final class Errands {
        private final Timeline timeline;
        private final Popularity popularity;
        private final SplittableRandom random;
        private final Arrivals arrivals;
        private final Function<SplittableRandom, ObjLongConsumer<TableWriters>> draw;

        Errands(
                Timeline timeline,
                Popularity popularity,
                String name,
                double perSecond,
                Function<SplittableRandom, ObjLongConsumer<TableWriters>> draw) {
            this.timeline = timeline;
            this.popularity = popularity;
            this.random = workshop.draws().of(name, 0);
            this.arrivals = new Arrivals(random, perSecond, Readers.Burst.NONE, timeline.start(), timeline.end());
            this.draw = draw;
        }

        void next() {
            long time = arrivals.next();
            if (time < timeline.end()) {
                workshop.timer().schedule(() -> arrive(time), time - timeline.now(), NANOSECONDS);
            }
        }

        private void arrive(long time) {
            int table = popularity.pick(random, time);
            ObjLongConsumer<TableWriters> action = draw.apply(random);
            whenAwake(table, writers -> action.accept(writers, time));
            next();
        }
    }
}
