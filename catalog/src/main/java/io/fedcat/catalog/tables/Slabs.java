package io.fedcat.catalog.tables;

/**
 * Large arrays in which the tables of a snapshot that is being loaded lie end to end. The collector never copies such an array, and
 * would copy a small one twice. Any thread may use it.
 */
final class Slabs {
    /** With its header, it fills whole regions of the heap. */
    private static final int BYTES = (16 << 20) - 64;

    /** A small catalog, which may have a small heap, does without. */
    private static final long BYTES_BEFORE_FIRST = 32 << 20;

    private byte[] open = {};
    private int used;
    private long taken;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Room(byte[] array, int offset) {}

    synchronized Room take(int length) {
        taken += length;
        if (taken < BYTES_BEFORE_FIRST) {
            return new Room(new byte[length], 0);
        }
        if (length > open.length - used) {
            open = new byte[Math.max(BYTES, length)];
            used = 0;
        }
        used += length;
        return new Room(open, used - length);
    }
}
