package io.fedcat.workers.pool;

import io.fedcat.model.report.TableList;
import io.fedcat.workers.publish.WarmUp;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a {@link WarmUp} in a pool that has had no work yet, on the table that changed last. Only the pool's own thread uses this. */
final class Standby {
    /** About half a minute. */
    private static final int LOOKS = 60;

    private final Function<TableList.Entry, PooledTable> create;
    private @Nullable PooledTable warming;
    private int looksLeft = LOOKS;

    Standby(Function<TableList.Entry, PooledTable> create) {
        this.create = create;
    }

    void look(Collection<TableList.Entry> tables, boolean hasWork) {
        if (hasWork || looksLeft == 0) {
            var unused = stop();
        } else if (warming != null) {
            looksLeft--;
        } else {
            tables.stream()
                    .filter(table -> table.pool() != null)
                    .max(Comparator.comparingLong(TableList.Entry::changedAt))
                    .ifPresent(this::begin);
        }
    }

    CompletableFuture<Void> stop() {
        PooledTable ending = warming;
        warming = null;
        looksLeft = 0;
        return ending == null ? CompletableFuture.completedFuture(null) : ending.stop();
    }

    private void begin(TableList.Entry table) {
        warming = create.apply(table);
        warming.run(table.schemaId(), List.of(new JobPlan("warm-up", JobKind.PUBLISH, List.of(), WarmUp::new)));
    }
}
