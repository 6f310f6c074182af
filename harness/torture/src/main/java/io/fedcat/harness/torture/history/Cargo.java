package io.fedcat.harness.torture.history;

/** What the real rows hold. All of it follows from a row's place in the log, so the history need not list them. */
public final class Cargo {
    public static final String KEY = "id";
    public static final int KEY_COLUMN = 1;

    /** The column that is corrected. It is never renamed or dropped. */
    public static final String AMOUNT = "amount";

    public static final int AMOUNT_COLUMN = 2;

    /** The third column of an edited table, which orders a keyed one's records. */
    public static final String SEQ = "seq";

    private static final long LANE_SIZE = 1_000_000_000L;

    private Cargo() {}

    public static long id(int lane, long position) {
        return lane * LANE_SIZE + position;
    }

    public static int lane(long id) {
        return (int) (id / LANE_SIZE);
    }

    /** It fits an int, and differs from salt to salt, so that a value in the wrong column shows. */
    public static long value(long id, int salt) {
        return mix(id, salt) >> Integer.SIZE;
    }

    static long mix(long one, long other) {
        long mixed = (one + 1) * 0x9E3779B97F4A7C15L + other * 0xC2B2AE3D27D4EB4FL;
        mixed = (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 32);
    }
}
