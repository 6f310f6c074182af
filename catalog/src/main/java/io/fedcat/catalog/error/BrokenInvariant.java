package io.fedcat.catalog.error;

/** The state is not one that the rules can produce. A node that sees this must stop rather than answer from it. */
public class BrokenInvariant extends RuntimeException {
    public BrokenInvariant(String message) {
        super(message);
    }

    public BrokenInvariant(String message, Throwable cause) {
        super(message, cause);
    }

    /** Unlike {@code assert}, this is on in production. */
    public static void unless(boolean holds, String expected, Object where) {
        if (!holds) {
            throw new BrokenInvariant("expected " + expected + "; found otherwise in " + where);
        }
    }
}
