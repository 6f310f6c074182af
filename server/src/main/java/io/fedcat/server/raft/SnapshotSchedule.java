package io.fedcat.server.raft;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * When a voter writes its next snapshot. After a majority restarts, nothing is served until one of them has replayed the
 * log since its last, so the aim is a short replay. Only the apply thread uses this, except where a method says otherwise.
 */
final class SnapshotSchedule {
    /** Large entries bring a snapshot on early, so that they cannot fill the disk. */
    private static final long BYTES_PER_COMMAND = 1024;

    /** So does the time spent applying: a tenth of a second by default. A JVM that has just started needs five times that. */
    private static final long APPLY_NANOS_PER_COMMAND = 500;

    /** The time alone brings on no snapshot for less log than this, or sooner than this, since each costs several syncs. */
    private static final long LEAST_BYTES = 1 << 20;

    private static final long LEAST_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long SMALL_SNAPSHOT_BYTES = 16 << 20;

    /** A byte of log takes many times longer to apply than a byte of snapshot to load, and a new node needs both. */
    private static final int SNAPSHOT_TO_LOG = 4;

    private static final int MAX_SNAPSHOTS_PUT_OFF = 20;

    /** So the snapshots of a large catalog take about a twentieth of a core, however small their files are. */
    private static final int GAP_IN_COSTS = 20;

    /** Even an empty snapshot may cost this in a JVM that has just started. */
    private static final long FREE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** One that wrote all its parts anew says little about the next. */
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final long snapshotEvery;
    private final RandomGenerator chance;

    private long commands;
    private long bytes;
    private long bytesSinceDrop;
    private long applyNanos;
    private long beganNanos;

    /** Stretches the limits of time by chance, so that the voters do not write together and do not all have the longest replay. */
    private double stagger;

    private volatile long snapshotBytes;
    private volatile long partBytes;
    private volatile long restNanos;

    SnapshotSchedule(long snapshotEvery, RandomGenerator chance, long nowNanos) {
        this.snapshotEvery = snapshotEvery;
        this.chance = chance;
        begun(nowNanos);
    }

    void applied(int entryCommands, int entryBytes, long tookNanos) {
        commands += entryCommands;
        bytes += entryBytes;
        bytesSinceDrop += entryBytes;
        applyNanos += tookNanos;
    }

    /** A snapshot has been asked for. */
    void begun(long nowNanos) {
        commands = 0;
        bytes = 0;
        applyNanos = 0;
        beganNanos = nowNanos;
        stagger = chance.nextDouble(1, 1.25);
    }

    /** Any thread may tell it the sizes of the last snapshot's main file and of its parts. */
    void stored(long sizeBytes, long sharedBytes) {
        partBytes = sharedBytes;
        snapshotBytes = sizeBytes;
    }

    /** Likewise, the processor time that it took. */
    void cost(long nanos) {
        restNanos = Math.min(LONGEST_REST_NANOS, GAP_IN_COSTS * (nanos - FREE_NANOS));
    }

    /** Whether a follower that has missed the log since it was last dropped would still fetch that sooner than the parts. */
    boolean isLogShort() {
        return partBytes > SMALL_SNAPSHOT_BYTES && bytesSinceDrop < partBytes / SNAPSHOT_TO_LOG;
    }

    void logDropped() {
        bytesSinceDrop = 0;
    }

    /**
     * A follower that is installing a snapshot will need the log after it. If that were truncated meanwhile, it would be
     * sent the next snapshot, and the next, for as long as the load lasts. But a frozen one must not fill our disk.
     */
    boolean mayWaitForFollower() {
        return commands < MAX_SNAPSHOTS_PUT_OFF * snapshotEvery;
    }

    /** A large snapshot waits until the log has grown in proportion, so that its cost for each entry stays the same. */
    boolean isDue(long nowNanos) {
        long size = snapshotBytes;
        boolean logIsLong = (commands >= snapshotEvery || bytes >= snapshotEvery * BYTES_PER_COMMAND)
                && (size <= SMALL_SNAPSHOT_BYTES || bytes >= size / SNAPSHOT_TO_LOG);
        boolean replayIsLong = applyNanos >= stagger * snapshotEvery * APPLY_NANOS_PER_COMMAND
                && bytes >= stagger * Math.max(LEAST_BYTES, size / SNAPSHOT_TO_LOG)
                && nowNanos - beganNanos >= stagger * LEAST_GAP_NANOS;
        boolean rested = nowNanos - beganNanos >= stagger * restNanos;
        return (logIsLong && size <= SMALL_SNAPSHOT_BYTES) || (rested && (logIsLong || replayIsLong));
    }
}
