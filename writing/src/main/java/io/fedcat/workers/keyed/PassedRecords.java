package io.fedcat.workers.keyed;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Version;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.core.key.Precedence;
import io.fedcat.stores.key.Mark;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * No record can {@linkplain StoppedLanes wait} for one whose key is unknown, as a damaged one's is. So those that pass it without an order
 * leave their timestamps among the marks, by which it is judged once it has been mended.
 */
final class PassedRecords {
    /** Tells the log from one that was attached earlier, whose positions mean nothing now. */
    private final Key log;

    private final LaneVector published;
    private final KeyStates states;
    private final Map<Integer, Long> unreadBelow;
    private final Map<Integer, Long> passedBelow = new HashMap<>();
    private boolean hasPassed;

    /** @param unreadBelow as {@link StoppedLanes#unreadBelow} */
    PassedRecords(ChangeRound round, KeyStates states, Map<Integer, Long> unreadBelow) {
        Field ofKey = Projection.of(
                        round.table(), round.log(), round.table().schema().keyColumns())
                .fields()
                .get(0);
        this.log = new Key(0, ofKey.choice().since());
        this.published = round.log().lanes().end();
        this.states = states;
        this.unreadBelow = unreadBelow;
    }

    /** @param timestampMs negative if it has none */
    void won(Key key, Version record, long timestampMs) {
        if (timestampMs >= 0 && !record.order().isKnown()) {
            for (int lane : unreadBelow.keySet()) {
                if (!hasPassed && states.numberOf(unreadIn(lane)) <= published.get(lane)) {
                    states.mark(firstIn(lane), Order.NONE);
                }
                states.markWithNumber(Mark.PASSED_AT.of(key, Order.of(lane)), timestampMs);
            }
            hasPassed = true;
        }
    }

    /** Call it after all records, since the oldest marks are forgotten first. */
    void finish() {
        if (hasPassed) {
            unreadBelow.forEach((lane, end) -> states.markWithNumber(unreadIn(lane), end));
        }
    }

    /** It is outdated if a later record of its key has passed it, and in doubt if that may have been forgotten. Otherwise this is null. */
    Precedence.@Nullable Verdict judge(Key key, Origin record, long timestampMs, @Nullable Version live) {
        if (timestampMs < 0
                || record.position()
                        >= passedBelow.computeIfAbsent(record.lane(), lane -> states.numberOf(unreadIn(lane)))
                || (live != null
                        && LogDeletes.followsInALane(record, live.origin()).isPresent())) {
            return null;
        }
        long passedAt = states.numberOf(Mark.PASSED_AT.of(key, Order.of(record.lane())));
        if (passedAt < 0 && states.markOf(firstIn(record.lane())).isEmpty()) {
            return Precedence.Verdict.IN_DOUBT;
        }
        return timestampMs <= passedAt ? Precedence.Verdict.OUTDATED : null;
    }

    private Key firstIn(int lane) {
        return Mark.FIRST_PASSED.of(log, Order.of(lane));
    }

    private Key unreadIn(int lane) {
        return Mark.UNREAD_BELOW.of(log, Order.of(lane));
    }
}
