package io.fedcat.workers.inspect;

import io.fedcat.data.error.MisfitException;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.LaterOverlaps;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.List;

/**
 * Tells the table's health of keys that are both in its attached history and in a source of its own. Nothing can keep a producer from sending
 * such a row, and it may be meant. While the table does not change, it asks no store.
 */
public final class OverlapWatch extends Worker {
    private static final Duration EVERY = Duration.ofSeconds(15);

    private final TableClient catalog;
    private final LaterOverlaps overlaps = new LaterOverlaps();
    private long comparedAt;
    private volatile List<Concern> concerns = List.of();

    public OverlapWatch(WorkerContext context) {
        super(context, EVERY);
        this.catalog = new TableClient(context);
    }

    public static boolean isNeededFor(Table table) {
        return table.sources().stream().anyMatch(Source::showsAttachedTable)
                && !table.sources().stream().allMatch(Source::showsAttachedTable);
    }

    @Override
    public boolean round() {
        Table table = catalog.table();
        if (table.changedAt() == comparedAt) {
            return false;
        }
        LaterOverlaps.Result result;
        try {
            result = overlaps.compareNextPart(context.stores(), table);
        } catch (MisfitException e) {
            // The mover reports it, and whatever mends it changes the table.
            comparedAt = table.changedAt();
            return false;
        }
        concerns = result.row().map(OverlapWatch::concern).stream().toList();
        comparedAt = result.hasMore() ? 0 : table.changedAt();
        return result.hasMore();
    }

    @Override
    public List<Concern> concerns() {
        return concerns;
    }

    private static Concern concern(String row) {
        return Concern.of(
                TableHealth.Status.FAILING,
                ("Another source has the key of %s, so rows may show twice. 'fedcat verify' counts them. DELETE the table's own,"
                                + " or attach again with --replace --no-check if keys may repeat")
                        .formatted(row));
    }
}
