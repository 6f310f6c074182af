package io.fedcat.harness.bench.thin;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.model.error.CatalogException;
import org.jspecify.annotations.Nullable;

/** A cut that a thin client was asked for. One of its two methods is called once, on the client's thread. */
public abstract class ThinCut {
    final ThinClient client;
    final TablePlan table;
    final long askedAtNanos = System.nanoTime();

    @Nullable
    Copy base;

    long id;
    boolean ended;

    /** When to ask one more node, or to give up. */
    long dueAtNanos;

    /** How many nodes owe an answer. */
    int owed;

    protected ThinCut(ThinClient client, TablePlan table) {
        this.client = client;
        this.table = table;
    }

    protected abstract void obtained(long version, long pinnedForMs, Copy copy);

    protected abstract void failed(CatalogException why);

    final void fail(CatalogException why) {
        ended = true;
        failed(why);
    }
}
