package io.fedcat.stores.dead;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a range of a log, and passes over the records that do not fit the schema if they are dead. */
public final class PastDeadMisfits implements BatchReader {
    private final String log;
    private final LaneRange range;
    private final Function<LaneRange, BatchReader> reopen;
    private final Supplier<DeadSet> dead;
    private BatchReader batches;

    private PastDeadMisfits(
            String log,
            LaneRange range,
            BatchReader batches,
            Function<LaneRange, BatchReader> reopen,
            Supplier<DeadSet> dead) {
        this.log = log;
        this.range = range;
        this.batches = batches;
        this.reopen = reopen;
        this.dead = dead;
    }

    /** @param batches of that range of a log or a row store */
    public static BatchReader of(Stores stores, Table table, Projection columns, LaneRange range, BatchReader batches) {
        return columns.kind() != SourceKind.LOG || table.edits().dead().isEmpty()
                ? batches
                : new PastDeadMisfits(
                        columns.source(),
                        range,
                        batches,
                        rest -> stores.lanes(table, table.source(columns.source()))
                                .batches(rest, columns),
                        () -> stores.deadRows().of(table));
    }

    @Override
    public @Nullable Batch next() {
        while (true) {
            try {
                return batches.next();
            } catch (MisfitException e) {
                long next = e.position() + 1;
                if (dead.get().countIn(log, LaneRange.of(e.lane(), e.position(), next)) == 0) {
                    throw e;
                }
                batches.close();
                batches = next < range.to() ? reopen.apply(range.onFrom(next)) : BatchReader.empty();
            }
        }
    }

    @Override
    public void close() {
        batches.close();
    }
}
