package io.fedcat.workers.publish;

import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.Goal;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import java.util.stream.IntStream;

/** The ends that a log had, in each lane that it had. */
record LogGoal(TableClient catalog, String source, LaneVector ends) implements Goal {
    static LogGoal now(WorkerContext context, String source) {
        TableClient catalog = new TableClient(context);
        Table table = catalog.table();
        Source log = table.source(source);
        LogStore store = context.stores().log(table, log);
        LaneVector written = store.written(log.lanes().count());
        LaneVector ends = store.ends(log.lanes().count());
        if (!ends.hasReached(written)) {
            context.report(
                    Step.WITHHELD,
                    source,
                    0,
                    "a producer's open transaction hides the records behind it until it ends");
        }
        return new LogGoal(catalog, source, ends);
    }

    @Override
    public long left() {
        LaneVector published = catalog.table().source(source).lanes().end();
        return IntStream.range(0, ends.size())
                .mapToLong(lane -> lane < published.size()
                        ? Math.max(0, ends.get(lane) - published.get(lane))
                        : ends.get(lane) + 1)
                .sum();
    }

    /** A steady producer always leaves more. */
    @Override
    public boolean hasSequel() {
        return false;
    }
}
