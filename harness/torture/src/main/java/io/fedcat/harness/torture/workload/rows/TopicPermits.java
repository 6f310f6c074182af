package io.fedcat.harness.torture.workload.rows;

import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.table.Table;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Trimming;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;

/** Stands for the operator who lets each new topic be trimmed. The table gets one whenever it is created again. */
final class TopicPermits extends Worker {
    private long lastTableId = -1;

    TopicPermits(WorkerContext context, Duration every) {
        super(context, every);
    }

    @Override
    public boolean round() {
        Table table = new TableClient(context).table();
        boolean isTopic = !new Location(table.source(Tables.LOG).location()).isLocal();
        if (table.id() != lastTableId && (!isTopic || Trimming.permit(context, Tables.LOG, holders -> true))) {
            lastTableId = table.id();
        }
        return false;
    }
}
