package io.fedcat.model.report;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.LaneVector;
import java.util.List;

/**
 * What one node has seen happen to a table since it started. It is for people: no node's disk holds it.
 *
 * @param refusals newest first
 */
public record Activity(long clockMs, List<Lag> lags, List<Refusal> refusals, TableHealth health) {
    public Activity {
        lags = List.copyOf(lags);
        refusals = List.copyOf(refusals);
    }

    public Activity readableBy(FormatLevel client) {
        return new Activity(clockMs, lags, refusals, health.readableBy(client));
    }

    /** @param lagMs for each lane of the source, how long it has held positions without a hand-off */
    public record Lag(String source, LaneVector lagMs) {}

    /** A commit that the state machine refused. */
    public record Refusal(long clockMs, String author, ErrorCode code, String message) {}
}
