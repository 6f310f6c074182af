package io.fedcat.workers.publish;

import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.LogWatch.Finding;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A publisher's side of its log's {@link LogWatch}, if the process has one. Once the publisher has joined and checked the log, it takes the
 * watch's word: it asks the log nothing while all goes well, and needs a claim only while events come.
 */
final class Vigil {
    private static final Duration CLAIM_KEPT_FOR = Duration.ofSeconds(10);

    /** Another publisher, such as an ingest's, would have to read all of the table's keys. */
    private static final Duration KEYED_CLAIM_KEPT_FOR = Duration.ofMinutes(10);

    /** Records that have gathered for longer still count as those of so many rounds, so that a large burst gets its segments. */
    private static final int MOST_ROUNDS_APART = 64;

    private final WorkerContext context;
    private final String source;
    private @Nullable LogWatch watch;
    private Finding finding = Finding.UNKNOWN;

    /** The table and definition for which the log has been joined and checked. */
    private List<?> checkedFor = List.of();

    private boolean isHoldDoubted;
    private boolean isSettled;
    private boolean isKeyed;
    private boolean hasPublished;
    private long publishedAtNanos = System.nanoTime();

    Vigil(WorkerContext context, String source) {
        this.context = context;
        this.source = source;
    }

    /**
     * @param polls whether the publisher fetches for itself, so that the watch need not
     * @return whether there may be anything to do
     */
    boolean beginRound(boolean polls) {
        watch = context.stores().watches().of(context.table(), source).orElse(null);
        Finding found = watch == null ? Finding.UNKNOWN : watch.beginRound(!polls);
        isHoldDoubted = context.stores().watches().takeDoubt(context.table(), source);
        finding = isSettled && !polls && !isHoldDoubted ? found : Finding.UNKNOWN;
        return finding != Finding.NOTHING;
    }

    /** @param isSettled whether the round has left nothing that the watch would not tell of again */
    void endRound(boolean isSettled) {
        this.isSettled = isSettled;
        finding = Finding.UNKNOWN;
        if (watch != null) {
            watch.endRound();
        }
    }

    /** Whether a wake will come when the log needs the next round. */
    boolean maySleep() {
        return watch != null && isSettled;
    }

    /** How much longer the claim is worth keeping without an event. */
    Duration claimLeft() {
        Duration left =
                (isKeyed ? KEYED_CLAIM_KEPT_FOR : CLAIM_KEPT_FOR).minusNanos(System.nanoTime() - publishedAtNanos);
        return left.isNegative() ? Duration.ZERO : left;
    }

    /** The new records, if the watch has fetched them and they continue these bounds. */
    Optional<LogTail> tail(LogStore store, Source log) {
        return store.tailOf(finding, log.lanes());
    }

    /**
     * How many of these records came in one round of this length. Otherwise a pool that is behind would take all its logs for busy, and
     * their segments would put it further behind.
     */
    long inOneRound(long records, Duration round) {
        long roundsApart = hasPublished ? (System.nanoTime() - publishedAtNanos) / round.toNanos() : MOST_ROUNDS_APART;
        return watch != null && records > 0
                ? 1 + (records - 1) / Math.max(1, Math.min(MOST_ROUNDS_APART, roundsApart))
                : records;
    }

    /** Whether this round must join the log, even if an earlier one has. */
    boolean isHoldDoubted() {
        return isHoldDoubted;
    }

    boolean hasChecked(Table table) {
        return checkedFor.equals(definitionOf(table));
    }

    void noteChecked(Table table) {
        checkedFor = definitionOf(table);
    }

    /** For a publisher whose claim has ended otherwise than for want of events. */
    void forgetCheck() {
        checkedFor = List.of();
    }

    void noteCut(Table table, Source log) {
        isKeyed = table.keyed();
        if (watch != null) {
            watch.published(log.lanes(), table.changedAt());
        }
    }

    void notePublished(LaneBounds bounds, long version) {
        hasPublished = true;
        publishedAtNanos = System.nanoTime();
        if (watch != null) {
            watch.published(bounds, version);
        }
    }

    private List<?> definitionOf(Table table) {
        Source log = table.source(source);
        return List.of(
                table.id(),
                table.restoredAt(),
                table.schema().id(),
                log.location(),
                log.lanes().count());
    }
}
