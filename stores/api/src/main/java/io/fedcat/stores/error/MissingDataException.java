package io.fedcat.stores.error;

/** Data that a read needs was collected, is damaged or was never written. Most often the cut has outlived its pin. */
public class MissingDataException extends StoreException {
    public MissingDataException(String message) {
        super(message);
    }

    public MissingDataException(String message, Throwable cause) {
        super(message, cause);
    }
}
