package io.fedcat.data.error;

/** A local disk has too little free space for a write. A smaller one may fit. */
public final class NoRoomException extends StoreException {
    public NoRoomException(String message) {
        super(message);
    }

    public NoRoomException(String message, Throwable cause) {
        super(message, cause);
    }
}
