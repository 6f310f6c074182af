package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.model.claim.Claim;
import java.util.ArrayList;
import java.util.List;

/** The life of one claim: what shows that it was live, what shows that it had ended, and what could have ended it. */
final class Tenure {
    private final Claim claim;
    private final Submission grant;
    private final Precedence.Moment granted;
    private final List<Precedence.Moment> whileLive = new ArrayList<>();
    private final List<Precedence.Moment> onceEnded = new ArrayList<>();
    private long lastRenewalSent;
    private long firstCause;
    private long endedBy = Long.MAX_VALUE;

    /** @param certainUntil when a request of unknown outcome might first have ended it */
    Tenure(Claim claim, Submission grant, Precedence.Moment granted, long certainUntil) {
        this.claim = claim;
        this.grant = grant;
        this.granted = granted;
        this.lastRenewalSent = grant.sent();
        this.firstCause = certainUntil;
    }

    Claim claim() {
        return claim;
    }

    Submission grant() {
        return grant;
    }

    Precedence.Moment granted() {
        return granted;
    }

    void liveAt(Precedence.Moment moment) {
        whileLive.add(moment);
    }

    void endedAt(Precedence.Moment moment) {
        onceEnded.add(moment);
        endedBy = Math.min(endedBy, moment.latest());
    }

    void renewedBy(Submission renewal) {
        lastRenewalSent = Math.max(lastRenewalSent, renewal.sent());
    }

    boolean wasRenewed() {
        return lastRenewalSent != grant.sent();
    }

    /** Notes a release, takeover or drop. */
    void mayEndBy(Submission cause) {
        firstCause = Math.min(firstCause, cause.sent());
    }

    long soonestEnd() {
        return Math.min(firstCause, lastRenewalSent + claim.ttlMs() * 1000);
    }

    boolean mayBeLiveDuring(Submission other) {
        return grant.sent() <= other.decided() && endedBy >= other.sent();
    }

    /** Puts the claim's end after all that needs it live, and before all that needs it ended. */
    void placeEnd(Precedence order) {
        Precedence.Moment end = order.add(this, soonestEnd(), Long.MAX_VALUE);
        granted.precedes(end);
        for (Precedence.Moment use : whileLive) {
            granted.precedes(use);
            use.precedes(end);
        }
        onceEnded.forEach(end::precedes);
    }

    @Override
    public String toString() {
        return "the end of token %d, which nothing allows before %s".formatted(claim.token(), Call.at(soonestEnd()));
    }
}
