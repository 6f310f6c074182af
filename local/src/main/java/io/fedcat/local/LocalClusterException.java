package io.fedcat.local;

/** A local cluster could not do what it was asked. The message says why, and is meant for the user. */
public final class LocalClusterException extends RuntimeException {
    public LocalClusterException(String message) {
        super(message);
    }

    public LocalClusterException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
