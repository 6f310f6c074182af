package io.fedcat.workers.pool;

import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Agenda;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.collect.PooledCollector;
import io.fedcat.workers.correct.Inbox;
import io.fedcat.workers.fold.FoldPace;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.follow.LakeFollower;
import io.fedcat.workers.inspect.Inspector;
import io.fedcat.workers.inspect.OverlapWatch;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Pace;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.render.Renderer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A worker that a table's definition calls for.
 *
 * @param role what it does, for people. No two plans of a table have the same role.
 * @param settings a job is replaced when these change, even if it hangs. So a new location takes effect at once.
 * @param create is called again after each long sleep. What it captures lasts while the pool has the table, so it must not be a cut.
 * @param firstSleep tells from a cut alone that no first round is needed, when a pool takes the table or its definition has changed
 */
record JobPlan(
        String role,
        JobKind kind,
        List<?> settings,
        Function<WorkerContext, Worker> create,
        Function<Table, Optional<Sleep>> firstSleep) {
    /** Smaller blocks would give a quiet table many tiny files. */
    private static final int MIN_LANES_PER_HAND_OFF = 16;

    private static final int MAX_BLOCKS = 16;

    /** For a worker that always begins with a round. */
    JobPlan(String role, JobKind kind, List<?> settings, Function<WorkerContext, Worker> create) {
        this(role, kind, settings, create, table -> Optional.empty());
    }

    /** @param tables how many the pools share */
    static List<JobPlan> of(Table table, int cores, @Nullable Path inbox, int tables) {
        List<String> locations = table.sources().stream().map(Source::location).toList();
        List<JobPlan> plans = new ArrayList<>();
        for (Source source : table.sources()) {
            String name = source.name();
            if (source.kind() == SourceKind.LOG) {
                plans.add(publisher(source, tables));
            } else if (source.kind() == SourceKind.FILES && !source.showsAttachedTable()) {
                FoldPace pace = new FoldPace(name);
                plans.add(new JobPlan(
                        "folder of '" + name + "'",
                        JobKind.FOLD,
                        List.of(source.location()),
                        context -> Folder.paced(context, name, pace),
                        cut -> pace.firstSleep(cut, tables)));
            }
            if (LakeFollower.isNeededFor(source)) {
                plans.add(new JobPlan(
                        "follower of '" + name + "'",
                        JobKind.FOLD,
                        List.of(source.location()),
                        context -> new LakeFollower(context, name, LakeFollower.DEFAULT_EVERY)));
            }
            if (source.move() != null) {
                plans.addAll(movers(table, source, source.move(), locations, cores));
            }
        }
        List<Source> rowStores = table.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .toList();
        if (inbox != null && rowStores.size() == 1) {
            Path directory = inbox.resolve(table.name().toString());
            String rows = rowStores.get(0).name();
            plans.add(new JobPlan(
                    "corrector of '" + rows + "'",
                    JobKind.PUBLISH,
                    locations,
                    context -> new Inbox(context, rows, directory)));
        }
        if (TableCache.homeOf(table).isPresent()
                && table.sources().stream().anyMatch(source -> source.kind() != SourceKind.FILES)) {
            plans.add(new JobPlan("renderer", JobKind.RENDER, locations, Renderer::bySize, Renderer::firstSleep));
        }
        plans.add(new JobPlan(
                "inspector",
                JobKind.INSPECT,
                List.of(
                        locations,
                        table.sources().stream()
                                .map(source -> Optional.ofNullable(source.move()))
                                .toList()),
                Inspector::new,
                cut -> Inspector.firstSleep(cut, tables)));
        if (OverlapWatch.isNeededFor(table)) {
            plans.add(new JobPlan("check against attached history", JobKind.COLLECT, locations, OverlapWatch::new));
        }
        plans.add(collector(locations, tables));
        return plans;
    }

    /** All that a pool runs for another pool's table. */
    static List<JobPlan> ofPublishers(Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .map(log -> publisher(log, 1))
                .toList();
    }

    private static JobPlan publisher(Source log, int tables) {
        String name = log.name();
        return new JobPlan(
                "publisher of '" + name + "'",
                JobKind.PUBLISH,
                List.of(log.location()),
                context -> new Publisher(
                        context.withClaimTtl(PoolOptions.leavingTimeToStart(context.claimTtl())),
                        name,
                        Publisher.DEFAULT_EVERY),
                cut -> Publisher.firstSleep(cut.source(name), tables));
    }

    /** All that a dropped table still needs. */
    static JobPlan ofDroppedTable() {
        return new JobPlan(
                "collector", JobKind.COLLECT, List.of(), context -> new Collector(context, Collector.DEFAULT_EVERY));
    }

    private static JobPlan collector(List<String> locations, int tables) {
        Agenda agenda = new Agenda();
        return new JobPlan(
                "collector",
                JobKind.COLLECT,
                locations,
                context -> new PooledCollector(context, agenda),
                table -> agenda.firstSleep(table, tables));
    }

    /** A mover for each block of lanes, up to one for each core, so that a large table can use the whole process. */
    private static List<JobPlan> movers(
            Table table, Source source, MovePolicy move, List<String> locations, int cores) {
        int lanes = source.lanes().count();
        int lanesPerHandOff = Math.max(MIN_LANES_PER_HAND_OFF, (lanes - 1) / MAX_BLOCKS + 1);
        int count = Math.min(cores, (lanes - 1) / lanesPerHandOff + 1);
        // A hand-off begins a tenth of the interval early, or a minute, so that it has ended when the interval is over.
        Duration interval =
                move.every().duration().minusMillis(Math.min(move.every().ms() / 10, 60_000));
        Route route = new Route(source.name(), move.to(), move.leave().duration(), interval, lanesPerHandOff);
        Pace pace = Pace.of(table, route);
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> new JobPlan(
                        "mover of '" + source.name() + "'" + (number == 1 ? "" : " #" + number),
                        JobKind.MOVE,
                        List.of(route, locations),
                        context -> Mover.paced(context, route, pace),
                        cut -> Optional.of(Mover.firstSleep(cut, route))))
                .toList();
    }
}
