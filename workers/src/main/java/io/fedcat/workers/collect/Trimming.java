package io.fedcat.workers.collect;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.hold.Holder;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Joining;
import io.fedcat.workers.turn.TableClient;
import java.util.List;
import java.util.function.Predicate;

/** An operator's word that collectors know every table that reads a log. They trim nothing of a topic without it. */
public final class Trimming {
    private Trimming() {}

    /**
     * Gives the table its hold on the log, and then lets collectors trim that log until its holds are lost.
     *
     * @param areAll is asked whether these are all the tables, of any catalog, that read the log
     * @return whether they are
     */
    public static boolean permit(WorkerContext context, String source, Predicate<List<Holder>> areAll) {
        Table table = new TableClient(context).table();
        Source log = table.source(source);
        Joining.join(context, table, log);
        return context.stores().log(table, log).permitTrimming(areAll);
    }
}
