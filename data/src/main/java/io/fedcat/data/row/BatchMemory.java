package io.fedcat.data.row;

/**
 * The heap that a process fills with the rows that it reads. A reader holds one batch of {@link #BATCH_BYTES}. Whoever
 * keeps more than that takes a share of one budget.
 *
 * <p>Nobody waits for a share, or the tables of a database that is down would stop all others. Instead each takes a
 * quarter of what is left, so shares get smaller while many hold rows.
 */
public final class BatchMemory implements AutoCloseable {
    private static final long HEAP = Runtime.getRuntime().maxMemory();

    /** A batch ends with the row that passes this. Dozens of readers may each hold one, and a store's driver as much. */
    public static final long BATCH_BYTES = Math.min(4 << 20, HEAP / 256);

    /** Whoever takes the rows makes copies of them, and other work needs room too. */
    private static final long BUDGET = HEAP / 8;

    private static final long LARGEST = 32 << 20;
    private static final long SMALLEST = 64 << 10;

    private static long taken;

    private long bytes;

    private BatchMemory() {}

    public static BatchMemory takeShare() {
        return takeShare(LARGEST);
    }

    /** For a caller who has no use for more than so many bytes. */
    public static synchronized BatchMemory takeShare(long most) {
        BatchMemory share = new BatchMemory();
        share.resize(Math.max(SMALLEST, Math.min(most, (BUDGET - taken) / 4)));
        return share;
    }

    /** For a caller whose many threads would otherwise each take a share. */
    public static synchronized BatchMemory takeHalf() {
        BatchMemory share = new BatchMemory();
        share.resize(Math.max(SMALLEST, Math.min(8 * LARGEST, (BUDGET - taken) / 2)));
        return share;
    }

    public long bytes() {
        return bytes;
    }

    /** Notes how much the rows really take. */
    public void resize(long newBytes) {
        synchronized (BatchMemory.class) {
            taken += newBytes - bytes;
            bytes = newBytes;
        }
    }

    @Override
    public void close() {
        resize(0);
    }
}
