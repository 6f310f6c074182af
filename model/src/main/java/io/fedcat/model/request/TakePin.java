package io.fedcat.model.request;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import org.jspecify.annotations.Nullable;

/**
 * Holds the horizon at or below a version, under a name that no live pin has.
 *
 * @param version any from the horizon on; absent for the newest
 */
public record TakePin(String name, @Omittable @Nullable Long version, String holder, long ttlMs)
        implements Request<Receipt.Pinned> {
    public TakePin {
        Limits.text("a pin name", name);
        Limits.text("a holder", holder);
        Limits.between("ttl_ms", ttlMs, 1, Limits.TTL_MS);
    }
}
