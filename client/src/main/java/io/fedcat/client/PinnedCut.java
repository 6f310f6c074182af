package io.fedcat.client;

import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;

/**
 * A cut whose data is sure to stay for a while.
 *
 * @param askedAtNanos {@link System#nanoTime} when it was asked for, which is when its pin starts to run
 */
public record PinnedCut(Cut cut, long askedAtNanos) {
    public long version() {
        return cut.version();
    }

    /** The table of a cut that has just one. */
    public Table table() {
        return cut.table();
    }

    public Table table(TableName name) {
        return cut.table(name);
    }

    /** How much longer its data is sure to stay. A longer job takes a named pin before this runs out. */
    public Duration pinRemaining() {
        return Duration.ofMillis(cut.pinnedForMs()).minusNanos(System.nanoTime() - askedAtNanos);
    }
}
