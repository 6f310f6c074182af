package io.fedcat.stores.error;

/** Data that a read needs was collected, is damaged or was never written. Most often the cut has outlived its pin. */
public class MissingDataException extends StoreException {
    public MissingDataException(String message) {
        super(message);
    }

    public MissingDataException(String message, Throwable cause) {
        super(message, cause);
    }

    /** For a failed read. One that was not permitted keeps its own error, so that nobody gives up data that is still there. */
    public static StoreException unlessDenied(String message, Throwable cause) {
        for (Throwable each = cause; each != null; each = each.getCause()) {
            if (each instanceof NoPermissionException denied) {
                return denied;
            }
        }
        return new MissingDataException(message, cause);
    }
}
