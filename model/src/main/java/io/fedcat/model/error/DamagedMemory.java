package io.fedcat.model.error;

import java.util.Objects;
import java.util.stream.Stream;

/** Bytes in the heap are not those that were put there. No request can cause this, and a restart mends it. */
public final class DamagedMemory extends RuntimeException {
    public DamagedMemory(Object where) {
        super("expected the bytes of " + where + " in memory to match their checksum; found them changed");
    }

    /** Libraries and futures wrap it. */
    public static boolean caused(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).anyMatch(DamagedMemory.class::isInstance);
    }
}
