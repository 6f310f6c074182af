package io.fedcat.catalog.outcomes;

import io.fedcat.model.request.RequestId;

/**
 * What the outcomes know of one sending of a request.
 *
 * @param fingerprint tells the principal's own retry from its second use of the id
 * @param digest if not 0, only a request with this digest meets another principal's use of the id. That keeps one request from
 *     applying twice under two principals, and lets nobody use up the id of another.
 */
public record Attempt(String principal, RequestId id, int fingerprint, long digest) {
    /** Stands in for the digest of a request that concerns no other principal. */
    public static final long PRIVATE = 1;

    boolean isShared() {
        return digest != 0 && digest != PRIVATE;
    }

    public Attempt keptPrivate() {
        return digest == 0 ? this : new Attempt(principal, id, fingerprint, PRIVATE);
    }
}
