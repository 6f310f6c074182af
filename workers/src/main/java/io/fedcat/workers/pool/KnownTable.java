package io.fedcat.workers.pool;

import io.fedcat.model.table.TableName;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What a pool remembers of any table that it could run. Only the {@link Directory} changes it. */
final class KnownTable {
    /** How much a table changes, the most first. Every pool sees the same, since it follows all tables' commits. */
    enum Activity {
        BUSY,
        LIVE,
        IDLE
    }

    private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long BUSY_AFTER_NANOS = Duration.ofSeconds(20).toNanos();
    private static final long LIVE_FOR_NANOS = Duration.ofMinutes(15).toNanos();

    final TableName name;
    long changedAt;

    /** Null if it is free. */
    @Nullable
    String pool;

    /** Its index among the tables of that pool, or among the free ones. */
    int slot;

    /** The last full listing during which it was seen. */
    int listing;

    long freeSinceNanos;

    /** Whether a listing has shown it still free, after the pool whose share it is has had time to take it. */
    boolean isLeftOver;

    /** It is not claimed before then. */
    long notBeforeNanos = System.nanoTime();

    private long seenChangingAtNanos = notBeforeNanos - LIVE_FOR_NANOS;
    private long changingSinceNanos = seenChangingAtNanos;

    KnownTable(TableName name, long changedAt) {
        this.name = name;
        this.changedAt = changedAt;
    }

    void noteChange(long version, long nowNanos) {
        changedAt = version;
        changingSinceNanos = nowNanos - seenChangingAtNanos > LONGEST_GAP_NANOS ? nowNanos : changingSinceNanos;
        seenChangingAtNanos = nowNanos;
    }

    Activity activity(long nowNanos) {
        long restedNanos = nowNanos - seenChangingAtNanos;
        if (restedNanos >= LIVE_FOR_NANOS) {
            return Activity.IDLE;
        }
        return restedNanos <= LONGEST_GAP_NANOS && seenChangingAtNanos - changingSinceNanos >= BUSY_AFTER_NANOS
                ? Activity.BUSY
                : Activity.LIVE;
    }

    boolean mayBeClaimed(long nowNanos) {
        return nowNanos - notBeforeNanos >= 0;
    }
}
