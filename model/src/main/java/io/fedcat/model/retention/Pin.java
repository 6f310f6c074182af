package io.fedcat.model.retention;

import io.fedcat.model.codec.Omittable;
import org.jspecify.annotations.Nullable;

/**
 * A named pin. The horizon does not pass its version while it lives.
 *
 * @param expiresAtMs on the catalog clock
 * @param principal who took it; absent without security
 */
public record Pin(
        String name,
        long version,
        String holder,
        long expiresAtMs,
        @Omittable @Nullable String principal) {}
