package io.fedcat.workers.publish;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cache.Block;
import io.fedcat.stores.cache.TableCache;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A new process needs seconds for its first rounds, and would hide the events of its lanes meanwhile. So before it takes lanes from other
 * publishers, it decodes and writes some of their records for nothing. If there are no others, it does that on another thread, and
 * publishes without segments meanwhile. The collector deletes those files.
 */
final class Rehearsal {
    private static final Duration QUICK = Duration.ofMillis(250);
    private static final int QUICK_ROUNDS = 8;
    private static final Duration LONGEST = Duration.ofSeconds(8);

    /** So many records cost each reader about a quarter of a second, until a renderer has them. */
    private static final long MOST_WITHOUT_SEGMENTS = 250_000;

    private final WorkerContext context;
    private final String source;
    private int quickRounds;
    private long spentNanos;
    private long recordsLeft;
    private @Nullable CompletableFuture<Void> aside;

    /** @param mayStandIn whether the first records may go without segments */
    Rehearsal(WorkerContext context, String source, boolean mayStandIn) {
        this.recordsLeft = mayStandIn ? MOST_WITHOUT_SEGMENTS : 0;
        this.context = context;
        this.source = source;
    }

    boolean isOver() {
        return quickRounds >= QUICK_ROUNDS || spentNanos >= LONGEST.toNanos();
    }

    void end() {
        quickRounds = QUICK_ROUNDS;
    }

    /** Whether these new records should be published at once, since the publisher is still rehearsing. The first call begins that. */
    boolean standsInFor(Table table, Block block, long records) {
        recordsLeft -= records;
        if (recordsLeft < 0
                || spentNanos > 0
                || table.keyed()
                || table.source(source).setsAside()) {
            return false;
        }
        if (aside == null) {
            // A real round will report any failure.
            aside = CompletableFuture.runAsync(() -> decodeAndWrite(table, block), Segments.THREADS);
            return true;
        }
        return !aside.isDone();
    }

    /** @param publishers how many would share the log */
    void round(long publishers) {
        long began = System.nanoTime();
        Table table = new TableClient(context).table();
        try {
            decodeAndWrite(table, new Block(source, 0, (int)
                    ((table.source(source).lanes().count() - 1) / publishers)));
        } catch (StoreException forARealRoundToReport) {
            end();
        }
        long took = System.nanoTime() - began;
        spentNanos += took;
        quickRounds += took < QUICK.toNanos() ? 1 : 0;
    }

    void decodeAndWrite(Table table, Block block) {
        Source log = table.source(source);
        try (NewRecords records =
                NewRecords.of(context.stores().log(table, log), table, block, 1, Segments.THREADS, null)) {
            TableCache.homeOf(table)
                    .filter(home ->
                            !records.decoded().isEmpty() && context.segmenting().writes(records.positions()))
                    .ifPresent(home -> context.stores()
                            .files(table, home)
                            .cache()
                            .writeSegment(table.changedAt(), Projection.all(table, home), records.decoded(), () -> {}));
        }
    }
}
