package io.fedcat.harness.queries.tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The upserts of one partition. It first gets each of its keys once, and then skewed ones: a hundredth of the keys gets a third of those.
 * A record's {@code seq} is its position. One thread may advance it, while any check answers.
 */
final class UpsertLane {
    static final int COUNT = 16;

    private final int lane;
    private final int[] seqByKey;

    /** The sum of the live rows' {@code seq} once each position has been applied. */
    private long[] sums = new long[1024];

    private int next;

    UpsertLane(int lane, int keys) {
        this.lane = lane;
        this.seqByKey = new int[keys];
    }

    long idAt(long position) {
        long key = position;
        if (position >= seqByKey.length) {
            double even = new SplittableRandom(position * COUNT + lane).nextDouble();
            // The prime spreads the popular keys over all files.
            key = ((long) (even * even * even * even * seqByKey.length)) * 1_000_000_007L % seqByKey.length;
        }
        return key * COUNT + lane;
    }

    synchronized byte[] nextRecord() {
        long id = idAt(next);
        int key = (int) (id / COUNT);
        sums = next == sums.length ? Arrays.copyOf(sums, next + next / 2) : sums;
        sums[next] = (next == 0 ? 0 : sums[next - 1]) + next - seqByKey[key];
        seqByKey[key] = next;
        String record = "{\"id\":" + id + ",\"seq\":" + next + ",\"status\":\"step " + next % 7 + "\",\"cents\":"
                + (id ^ next) % 100_000 + "}";
        next++;
        return record.getBytes(UTF_8);
    }

    /** Whether rows with this count and sum are those that the records up to a position leave. */
    synchronized boolean leaves(long last, long count, long sum) {
        return last < next && count == Math.min(last + 1, seqByKey.length) && sum == sums[(int) last];
    }
}
