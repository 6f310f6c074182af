package io.fedcat.workers.pool;

import io.fedcat.workers.publish.BriefClaims;
import java.time.Duration;

/**
 * The terms of a pool claim.
 *
 * @param byFirstLane whether it leaves the other lanes as seats for publishers
 */
record Tenure(boolean byFirstLane, Duration ttl) {
    static Tenure whole(Duration ttl) {
        return new Tenure(false, ttl);
    }

    /** For a heavy table. It is brief, since without a renderer its readers soon decode so much that they starve the publishers. */
    static Tenure shared(BriefClaims brief) {
        return new Tenure(true, brief.ofHeavyLog());
    }
}
