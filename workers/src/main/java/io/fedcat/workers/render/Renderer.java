package io.fedcat.workers.render;

import io.fedcat.data.error.MisfitException;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the rows of a table's logs and row stores as Parquet files, which all queries share. It takes no claim and commits
 * nothing: a reader checks each cached file against its own cut, so a stale renderer can only waste work.
 */
public final class Renderer extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofSeconds(1);

    private final TableClient catalog;
    private Set<String> reportedMisfits = Set.of();
    private final long leastRows;
    private long beganAtNanos;
    private Optional<Sleep> sleep = Optional.empty();

    public Renderer(WorkerContext context, Duration every) {
        this(context, every, 1);
    }

    private Renderer(WorkerContext context, Duration every, long leastRows) {
        super(context, every);
        this.catalog = new TableClient(context);
        this.leastRows = leastRows;
    }

    /** One for a process that runs thousands. It leaves a short tail for readers to decode, which costs less than its file's requests. */
    public static Renderer bySize(WorkerContext context) {
        return new Renderer(context, DEFAULT_EVERY, context.segmenting().leastRendered());
    }

    /** What a pool that has just taken the table does in place of a first round of that one. */
    public static Optional<Sleep> firstSleep(Table table) {
        return RendererSleep.first(table, Segmenting.ofThisProcess().leastRendered());
    }

    @Override
    public Optional<Sleep> sleep() {
        return sleep;
    }

    /** A round's own time counts, or every query would read that much more from the stores. */
    @Override
    public Duration pause() {
        Duration left = super.pause().minusNanos(System.nanoTime() - beganAtNanos);
        return Collections.max(List.of(left, super.pause().dividedBy(4)));
    }

    @Override
    public boolean round() {
        beganAtNanos = System.nanoTime();
        Table table = catalog.table();
        TableCache.Progress progress = context.stores().cache(table).render(table, catalog::level, leastRows);
        sleep = RendererSleep.after(table, progress.left(), leastRows);
        if (progress.files() > 0) {
            String detail = "%d files, with %d positions from the stores and %d from other cached files"
                    .formatted(progress.files(), progress.decoded(), progress.copied());
            context.report(Step.RENDERED, "", progress.decoded(), detail);
        }
        // Every round meets the same bad records again.
        progress.misfits().stream()
                .filter(misfit -> !reportedMisfits.contains(misfit.toString()))
                .forEach(context::reportFailure);
        reportedMisfits =
                progress.misfits().stream().map(MisfitException::toString).collect(Collectors.toSet());
        return progress.more();
    }
}
