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
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;

/** The writers of all the tables that one generator owns, with their records and stores. */
public final class Writers {
    private static final int SET_UP_AT_ONCE = 2048;
    private static final Duration SETTLING = Duration.ofSeconds(60);

    private final Workshop workshop;
    private final Map<Integer, TableWriters> tables = new ConcurrentHashMap<>();

    public Writers(Workshop workshop) {
        this.workshop = workshop;
    }

    /** @param connect makes a target with so many threads */
    public void createTables(List<TablePlan> plans, IntFunction<Target> connect, int threadsForGroup) {
        List<WritingClients.Pairing> pairings =
                WritingClients.deal(plans, connect, threadsForGroup, workshop.checker());
        InTurn.all(pairings.size(), SET_UP_AT_ONCE, i -> {
            TablePlan plan = pairings.get(i).table();
            WritingClients.Client client = pairings.get(i).client();
            return InTurn.on(
                            client.session().thread(),
                            () -> TableWriters.create(plan, workshop, client.session(), client.checked()))
                    .thenAccept(writers -> tables.put(plan.number(), writers));
        });
    }

    /** @param tireless whether movers hand off as fast as they can, in place of their schedule and the publishers' */
    public void start(Timeline timeline, Workload workload, Popularity popularity, boolean tireless) {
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
        deskOf(sighting.table()).record.check(sighting);
    }

    /** Scans a held cut against the table's stores. */
    public void scan(int table, Table cut) {
        Desk desk = deskOf(table);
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

    private Desk deskOf(int table) {
        return requireNonNull(tables.get(table)).desk;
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
            TableWriters table = tables.get(popularity.pick(random, time));
            ObjLongConsumer<TableWriters> action = draw.apply(random);
            if (table != null) {
                table.desk.execute(() -> action.accept(table, time));
            }
            next();
        }
    }
}
