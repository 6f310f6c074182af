package io.fedcat.demo.stage;

import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import org.jspecify.annotations.Nullable;

/**
 * A step of a hand-off, as a worker process tells it to the demo in one line of JSON.
 *
 * @param refusal the catalog's code, if the step is a refusal
 */
public record Message(
        Step step,
        String worker,
        String source,
        LaneSet lanes,
        long token,
        long rows,
        @Omittable @Nullable ErrorCode refusal) {
    static Message of(Event event) {
        return new Message(
                event.step(),
                event.worker(),
                event.source(),
                event.lanes(),
                event.token(),
                event.count(),
                event.code().orElse(null));
    }

    public boolean hasOutcome() {
        return step == Step.SAVED || step == Step.REFUSED;
    }
}
