package io.fedcat.catalog.error;

/** Bytes in the heap are not those that were put there. No request can cause this, and a restart mends it. */
public final class DamagedMemory extends BrokenInvariant {
    public DamagedMemory(Object where) {
        super("expected the bytes of " + where + " in this node's memory to match their checksum; found them changed");
    }
}
