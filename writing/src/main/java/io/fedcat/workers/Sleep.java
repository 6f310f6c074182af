package io.fedcat.workers;

import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says that a worker has nothing to do, and what ends that. A pool may close the worker and its stores meanwhile, and make another
 * when the first of these conditions holds. It keeps sleeps for all its tables, so one must hold neither a worker nor a table.
 *
 * <p>Each condition is a state and not an event, so that one which is missed is still true when it is looked at again.
 *
 * @param atMost ends it whatever else happens
 * @param when is asked of a cut taken after the sleep began, and again soon after each change. It must be quick and do no I/O.
 *     A new definition of the table ends every sleep, so it need not look for that.
 * @param horizon ends it once the catalog's horizon has reached this version
 * @param log ends it once this source has records that are not published
 */
public record Sleep(
        Duration atMost,
        @Nullable Predicate<Table> when,
        long horizon,
        @Nullable String log) {

    public static Sleep upTo(Duration atMost) {
        return new Sleep(atMost, null, Long.MAX_VALUE, null);
    }

    /** For a random time between half of this and all of it, so that tables which begin together do not wake together. */
    public static Sleep about(Duration atMost) {
        long half = atMost.toMillis() / 2;
        return upTo(atMost.minusMillis(ThreadLocalRandom.current().nextLong(half + 1)));
    }

    public Sleep orWhen(Predicate<Table> condition) {
        return new Sleep(atMost, when == null ? condition : when.or(condition), horizon, log);
    }

    /** Until a commit after this cut has changed the table. A publish is such a commit. */
    public Sleep orChangeOf(Table seen) {
        long changedAt = seen.changedAt();
        return orWhen(table -> table.changedAt() != changedAt);
    }

    public Sleep orHorizonAt(long version) {
        return new Sleep(atMost, when, Math.min(horizon, version), log);
    }

    public Sleep orGrowthOf(String logSource) {
        return new Sleep(atMost, when, horizon, logSource);
    }

    /** Whether this cut ends it. */
    public boolean isEndedBy(Table table) {
        return when != null && when.test(table);
    }
}
