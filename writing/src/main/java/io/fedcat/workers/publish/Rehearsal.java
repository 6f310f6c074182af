package io.fedcat.workers.publish;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;

/**
 * A new process needs seconds for its first rounds, and would hide the events of its lanes meanwhile. So before it takes lanes from other
 * publishers, it decodes and writes some of their records for nothing. The collector deletes those files.
 */
final class Rehearsal {
    private static final Duration QUICK = Duration.ofMillis(250);
    private static final int QUICK_ROUNDS = 8;
    private static final Duration LONGEST = Duration.ofSeconds(8);

    private final WorkerContext context;
    private final String source;
    private int quickRounds;
    private long spentNanos;

    Rehearsal(WorkerContext context, String source) {
        this.context = context;
        this.source = source;
    }

    boolean isOver() {
        return quickRounds >= QUICK_ROUNDS || spentNanos >= LONGEST.toNanos();
    }

    void end() {
        quickRounds = QUICK_ROUNDS;
    }

    /** @param publishers how many would share the log */
    void round(long publishers) {
        long began = System.nanoTime();
        Table table = new TableClient(context).table();
        Source log = table.source(source);
        Block block = new Block(source, 0, (int) ((log.lanes().count() - 1) / publishers));
        try (NewRecords records =
                NewRecords.of(context.stores().log(table, log), table, block, 1, Segments.THREADS, null)) {
            TableCache.homeOf(table)
                    .filter(home -> !records.decoded().isEmpty())
                    .ifPresent(home -> context.stores()
                            .files(table, home)
                            .cache()
                            .writeSegment(table.changedAt(), Projection.all(table, home), records.decoded(), () -> {}));
        } catch (StoreException forARealRoundToReport) {
            end();
        }
        long took = System.nanoTime() - began;
        spentNanos += took;
        quickRounds += took < QUICK.toNanos() ? 1 : 0;
    }
}
