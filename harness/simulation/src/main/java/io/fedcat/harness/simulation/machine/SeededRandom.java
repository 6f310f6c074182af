package io.fedcat.harness.simulation.machine;

import java.security.SecureRandom;

/** Stands in for every {@link SecureRandom}. */
public final class SeededRandom extends SecureRandom {
    private static final long serialVersionUID = 1;

    @Override
    public void nextBytes(byte[] bytes) {
        Replacements.chance().nextBytes(bytes);
    }
}
