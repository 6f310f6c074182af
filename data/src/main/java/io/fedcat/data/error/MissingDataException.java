package io.fedcat.data.error;

/**
 * Data that a read needs was collected, is damaged or was never written. Most often the cut has outlived its pin. Callers go on without
 * such data, so only proof makes this: the store's own word, or bytes that have all come and are wrong.
 */
public class MissingDataException extends StoreException {
    public MissingDataException(String message) {
        super(message);
    }

    public MissingDataException(String message, Throwable cause) {
        super(message, cause);
    }

    /** For a failed read. One that did not reach its store keeps its own error, so that nobody gives up data that is still there. */
    public static StoreException unlessOutOfReach(String message, Throwable cause) {
        return OutOfReachException.behind(cause)
                .map(StoreException.class::cast)
                .orElseGet(() -> new MissingDataException(message, cause));
    }
}
