package io.fedcat.stores.key;

import io.fedcat.data.error.StoreException;

/**
 * The half of the heap that {@code KeyMap}s may fill. It is safe for any number of threads.
 *
 * <p>A share that is still being filled counts against no settled one. So a table that does not fit is refused itself, and takes no room from
 * those that run.
 */
public final class KeyMemory {
    /** That of all the keyed tables which this process publishes. */
    public static final KeyMemory OF_PUBLISHERS = new KeyMemory();

    public static final long BYTES = Runtime.getRuntime().maxMemory() / 2;

    private long taken;
    private long takenBySettled;

    /** @throws StoreException unless so many bytes are free, which the share then has from its start */
    public Share reserve(long bytes) {
        Share share = new Share(bytes);
        share.add(0);
        return share;
    }

    /** A process with a larger heap, or with fewer keyed tables, may have room. */
    public static final class NoRoomForKeys extends StoreException {
        private NoRoomForKeys(String message) {
            super(message);
        }
    }

    /** What one table's maps take. */
    public final class Share implements AutoCloseable {
        private final long reserved;
        private long used;
        private long held;
        private long refused;
        private boolean settled;
        private boolean closed;

        private Share(long reserved) {
            this.reserved = reserved;
        }

        /**
         * @param bytes negative to give some back
         * @throws StoreException if there is no room
         */
        public void add(long bytes) {
            synchronized (KeyMemory.this) {
                long wanted = Math.max(settled ? 0 : reserved, used + bytes);
                long ofOthers = (settled ? takenBySettled : taken) - held;
                // Threads may still be filling a map that was given up.
                if (closed || (wanted > held && ofOthers + wanted > BYTES)) {
                    refused = wanted;
                    throw new NoRoomForKeys(
                            ("expected the table's keys to fit in half the heap, which is %s MB; found that they need about %s MB or more, and that other"
                                            + " keyed tables take %s MB. Raise -Xmx, by 128 MB for each million keys and remembered deletes")
                                    .formatted(BYTES >> 20, wanted >> 20, ofOthers >> 20));
                }
                used += bytes;
                hold(wanted, settled);
            }
        }

        /** Ends the filling, and gives back what was reserved in vain. */
        public void settle() {
            synchronized (KeyMemory.this) {
                hold(used, true);
            }
        }

        /** The size at which it was last refused, or 0. */
        public long refused() {
            synchronized (KeyMemory.this) {
                return refused;
            }
        }

        @Override
        public void close() {
            synchronized (KeyMemory.this) {
                closed = true;
                hold(0, settled);
            }
        }

        private void hold(long bytes, boolean asSettled) {
            taken += bytes - held;
            takenBySettled += (asSettled ? bytes : 0) - (settled ? held : 0);
            held = bytes;
            settled = asSettled;
        }
    }
}
