package io.fedcat.workers.keyed;

import io.fedcat.model.table.Field;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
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
        this.states = states;
        this.unreadBelow = unreadBelow;
    }

    /** @param timestampMs negative if it has none */
    void won(Key key, Version record, long timestampMs) {
        if (timestampMs >= 0 && !record.order().isKnown()) {
            for (int lane : unreadBelow.keySet()) {
                states.markWithNumber(Mark.PASSED_AT.of(key, Order.of(lane)), timestampMs);
                hasPassed = true;
            }
        }
    }

    /** Call it after all records, since the oldest marks are forgotten first. */
    void finish() {
        if (hasPassed) {
            unreadBelow.forEach((lane, end) -> states.markWithNumber(unreadIn(lane), end));
        }
    }

    /** Whether a later record of its key has passed this one. */
    boolean wasOvertaken(Key key, Origin record, long timestampMs, @Nullable Version live) {
        boolean followsItsRow = live != null
                && live.origin().source().equals(record.source())
                && live.origin().lane() == record.lane();
        return timestampMs >= 0
                && !followsItsRow
                && record.position()
                        < passedBelow.computeIfAbsent(record.lane(), lane -> states.numberOf(unreadIn(lane)))
                && timestampMs <= states.numberOf(Mark.PASSED_AT.of(key, Order.of(record.lane())));
    }

    private Key unreadIn(int lane) {
        return Mark.UNREAD_BELOW.of(log, Order.of(lane));
    }
}
