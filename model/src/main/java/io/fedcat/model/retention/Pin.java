package io.fedcat.model.retention;

/**
 * A named pin. The horizon does not pass its version while it lives.
 *
 * @param expiresAtMs on the catalog clock
 */
public record Pin(String name, long version, String holder, long expiresAtMs) {}
