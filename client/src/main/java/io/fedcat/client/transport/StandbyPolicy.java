package io.fedcat.client.transport;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a client reads often enough to keep a second stream open. When a node is lost, its readers would
 * otherwise all connect to the others in the same instant, which takes longer than the election does. A client that
 * reads seldom is unlikely to be among them, and there may be too many such clients to give each a second connection.
 */
final class StandbyPolicy {
    private static final int MIN_READS = 32;
    private static final long BUSY_NANOS_PER_READ = TimeUnit.MILLISECONDS.toNanos(300);

    private int reads;
    private int readsToJudge = draw();
    private long sinceNanos = System.nanoTime();
    private boolean kept;

    /** Counts a read, and says whether to see now that the second stream is open. */
    boolean isDueAfterRead() {
        if (++reads < readsToJudge) {
            return false;
        }
        long now = System.nanoTime();
        kept = now - sinceNanos < reads * BUSY_NANOS_PER_READ;
        reads = 0;
        readsToJudge = draw();
        sinceNanos = now;
        return kept;
    }

    boolean isKept() {
        return kept;
    }

    /** By chance, so that clients which began together do not connect together. */
    private static int draw() {
        return ThreadLocalRandom.current().nextInt(MIN_READS, 3 * MIN_READS);
    }
}
