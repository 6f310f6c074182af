package io.fedcat.harness.simulation.steps;

/** Ends a history whose table has lost a dead file, and can only be exported. */
public final class Unsalvageable extends RuntimeException {
    private static final long serialVersionUID = 1;
}
