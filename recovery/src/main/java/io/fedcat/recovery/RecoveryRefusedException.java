package io.fedcat.recovery;

/** A step of a recovery has changed nothing, and says what the operator must do or decide first. */
public final class RecoveryRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RecoveryRefusedException(String message) {
        super(message);
    }
}
