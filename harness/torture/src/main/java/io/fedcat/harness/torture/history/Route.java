package io.fedcat.harness.torture.history;

/**
 * How a scan found its rows, if not in the stores alone.
 *
 * @param began when the scan first looked at the cache, or asked the front
 */
public record Route(Kind kind, long began) {
    public enum Kind {
        CACHE,
        FRONT,
        /** The front answered with an error in place of a snapshot. */
        FRONT_ERROR
    }
}
