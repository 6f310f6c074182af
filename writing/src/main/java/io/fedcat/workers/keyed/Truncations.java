package io.fedcat.workers.keyed;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.model.table.Source;
import io.fedcat.stores.core.key.Precedence;
import io.fedcat.stores.key.Mark;

/** Debezium sends a truncation to one lane. It kills the rows below its order, and outdates the records below it that other lanes still bring. */
final class Truncations {
    private static final String PERHAPS_AN_EARLIER_ROW =
            "expected to tell which rows of a truncation's own order came before it; found some that another lane or an edit has. If it is set aside, those stay, so compare the rows of that order with the source's";
    private static final String PERHAPS_TRUNCATED =
            "expected to tell whether it came before a truncation of its own order; found that in another lane. If it is set aside, have the source send that key's row again";

    private static final String PERHAPS_A_LATER_SNAPSHOT =
            "expected to tell which rows of snapshots came before a truncation; found that a later snapshot has been published. If it is set aside, it takes them all, so have the source send the table again";

    private static final Key LATEST_SNAPSHOT = Mark.SNAPSHOT_AT.of(Mark.TABLE);
    private static final Key LANE_OF_THE_LAST = Mark.TRUNCATED_IN.of(Mark.TABLE);

    private final Source log;
    private final KeyStates states;
    private final LaneValues<Order> placesOfSnapshots;
    private final RecordsInDoubt doubts;
    private final Order publishedSnapshot;
    private Order latestSnapshot;
    private Order last;

    /** That of the last truncation, if it is new in this round, or -1. */
    private int newInLane = -1;

    Truncations(ChangeRound round, KeyStates states, RecordsInDoubt doubts) {
        this.doubts = doubts;
        this.log = round.log();
        this.states = states;
        this.placesOfSnapshots = new LaneValues<>(log.name());
        this.publishedSnapshot = states.markOf(LATEST_SNAPSHOT).orElse(Order.NONE);
        this.latestSnapshot = publishedSnapshot;
        this.last = states.markOf(Mark.TRUNCATED.of(Mark.TABLE)).orElse(Order.NONE);
    }

    boolean outdate(Precedence.Change change) {
        Order place = change.order().isKnown() ? change.order() : change.after();
        return place.isKnown() && last.isAbove(place);
    }

    /** For a record that would become its key's row. It notes the doubt, and says whether there is one. */
    boolean mayHaveTaken(Version record) {
        boolean isInDoubt = record.order().isKnown()
                && record.order().tiesWith(last)
                && log.lanes().count() > 1
                && states.numberOf(LANE_OF_THE_LAST) != record.origin().lane();
        if (isInDoubt) {
            doubts.add(record.origin(), PERHAPS_TRUNCATED);
        }
        return isInDoubt;
    }

    /** Whether the truncation may have arrived after a record that it outdates. If not, that is a replay, or from a source whose positions began anew. */
    boolean mayFollow(Precedence.Change change) {
        return newInLane >= 0 && newInLane != change.lane();
    }

    /** A snapshot's row has no order to show that it came after a truncation. */
    void noteSnapshot(Version record, Order place) {
        placesOfSnapshots.put(record.origin(), place);
        if (!record.order().isKnown() && log.lanes().count() > 1 && place.isAbove(latestSnapshot)) {
            states.mark(LATEST_SNAPSHOT, place);
            latestSnapshot = place;
        }
    }

    void apply(Version truncation) {
        Order order = truncation.order();
        Origin at = truncation.origin();
        if (!order.isKnown()) {
            requireOneLane(at);
            states.killAll(row -> true);
        } else if (!last.isAbove(order)) {
            boolean isNew = order.isAbove(last);
            if (isNew && publishedSnapshot.isAbove(order)) {
                doubts.add(at, PERHAPS_A_LATER_SNAPSHOT);
            }
            states.killAll(row -> row.order().tiesWith(order)
                    ? precedes(row.origin(), at, isNew)
                    : isNew
                            && order.isAbove(row.order())
                            && (row.order().isKnown() || !placesOfSnapshots.isAbove(row.origin(), order)));
            states.forEachRow((key, row) -> {
                if (row.order().tiesWith(order) && states.isRowOf(key, row)) {
                    doubts.add(at, PERHAPS_AN_EARLIER_ROW);
                }
            });
            states.mark(Mark.TRUNCATED.of(Mark.TABLE), order);
            states.markWithNumber(LANE_OF_THE_LAST, at.lane());
            last = order;
            newInLane = isNew ? at.lane() : newInLane;
        }
    }

    /** Of a row that ties with it. One in another lane may have come after it. */
    private boolean precedes(Origin row, Origin truncation, boolean isNew) {
        return row.source().equals(log.name())
                ? row.lane() == truncation.lane()
                : isNew && log.lanes().count() == 1;
    }

    private void requireOneLane(Origin at) {
        if (log.lanes().count() > 1) {
            throw new UnreadableRecordException(
                    at.lane(),
                    at.position(),
                    new StoreException(
                            "expected a truncation to have an order, which tells the other lanes' earlier rows from their later ones; found none."
                                    + " Map a column to the source's position, such as source.lsn, and name it in 'fedcat table upsert --order-by'"));
        }
    }
}
