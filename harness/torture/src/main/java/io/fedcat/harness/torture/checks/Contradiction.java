package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import java.util.List;
import java.util.stream.Collectors;

/** Moments that must follow one another but cannot have, and the promise that this breaks. */
record Contradiction(List<Precedence.Moment> chain) {
    /** A chain that passes no claim's end contradicts only the order of versions or tokens, which is reported apart. */
    void reportTo(Findings findings) {
        if (chain.stream().anyMatch(moment -> moment.what() instanceof Tenure)) {
            String steps = chain.stream().map(Object::toString).collect(Collectors.joining("\n  must precede "));
            findings.violated(promise(), steps + "\n  but the last came before the first");
        }
    }

    private Promise promise() {
        int last = chain.size() - 1;
        if (chain.get(0).what() instanceof Tenure tenure && chain.get(last).latest() < tenure.soonestEnd()) {
            return is(chain.get(1), AcquireClaim.class) ? Promise.ONE_HOLDER : Promise.CLAIM_LASTS;
        }
        return chain.subList(0, last).stream().anyMatch(moment -> is(moment, Commit.class))
                ? Promise.FENCED
                : Promise.ENDED_FOR_GOOD;
    }

    private static boolean is(Precedence.Moment moment, Class<? extends Request<?>> type) {
        return moment.what() instanceof Submission submission && type.isInstance(submission.request());
    }
}
