package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.tidewater.Ledger.Tally;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * What statements had done to the ledger's events by one version.
 *
 * @param sent every statement that may have been saved by then
 */
record Amendments(List<Amendment> sent, long version) {
    static final Amendments NONE = new Amendments(List.of(), 0);

    /**
     * One statement, which deletes an event or adds 1 to its amount.
     *
     * @param version completes when the statement is answered
     */
    record Amendment(Event event, boolean deletes, CompletableFuture<Long> version) {
        /** It has {@code %s} in place of the table. */
        String sql() {
            return (deletes ? "DELETE FROM %s" : "UPDATE %s SET amount = amount + 1") + " WHERE event_id = "
                    + event.id();
        }

        Tally effect() {
            long amount = deletes ? -Event.amountOf(event.id()) : 1;
            return new Tally(deletes ? -1 : 0, amount, amount * Event.portOf(event.id()));
        }
    }

    Amendments of(Predicate<Event> events) {
        return new Amendments(
                sent.stream().filter(each -> events.test(each.event())).toList(), version);
    }

    /** What they add to a tally. It waits for the statements that have no answer yet. */
    Tally effect() {
        return sent.stream()
                .filter(each -> each.version().join() <= version)
                .map(Amendment::effect)
                .reduce(Tally.NONE, Tally::plus);
    }
}
