package io.fedcat.harness.simulation.model;

/** The product has done what the model does not allow. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(String message) {
        super(message);
    }

    public Violation(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
