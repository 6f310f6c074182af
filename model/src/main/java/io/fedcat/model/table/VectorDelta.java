package io.fedcat.model.table;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A lane vector as its differences from a base: runs of changed lanes, each after a count of unchanged ones. A run's
 * differences all take the same number of bytes, so that reading them needs no branch, and checking them no reading.
 */
public final class VectorDelta {
    /** A new array for each vector was an eighth of the garbage that serving cuts made. */
    private static final ThreadLocal<long[]> DIFFERENCES = ThreadLocal.withInitial(() -> new long[LaneVector.CHUNK]);

    private VectorDelta() {}

    @SuppressWarnings("ReferenceEquality") // It spares reading the lanes.
    public static void write(ByteWriter out, LaneVector base, LaneVector target) {
        if (base != target) {
            base.requireIntactBeyond(target);
            target.requireIntactBeyond(base);
        }
        out.number(target.size());
        int lane = base == target ? target.size() : target.nextDifference(base, 0);
        if (lane == target.size()) {
            out.number(0);
            return;
        }
        long[] differences = DIFFERENCES.get();
        for (int done = 0; lane < target.size(); lane = target.nextDifference(base, done)) {
            done = lane + writeRun(out, lane - done, differences, target.subtract(base, lane, differences));
        }
        out.number(0);
    }

    public static LaneVector read(ByteReader in, LaneVector base) {
        int size = in.upTo(Limits.LANES_PER_SOURCE);
        int firstRun = in.upTo(size);
        if (firstRun == 0 && size == base.size()) {
            return base;
        }
        LaneVector.Editor target = base.edit(size);
        readRuns(in, size, firstRun, target);
        return target.build();
    }

    /** Passes over a vector, and refuses what {@link #read} would. */
    static void check(ByteReader in) {
        int size = in.upTo(Limits.LANES_PER_SOURCE);
        readRuns(in, size, in.upTo(size), null);
    }

    /** One lane's difference, from a vector that has been checked. The runs before its own are passed over unread. */
    static long differenceAt(ByteReader in, int lane) {
        in.number();
        for (long first = 0, run = in.number(); run > 0; first += run, run = in.number()) {
            first += in.number();
            long least = in.signed();
            int width = in.upTo(Long.BYTES);
            if (lane < first) {
                break;
            }
            if (lane < first + run) {
                long[] difference = {0};
                in.skip((lane - first) * width);
                in.raise(difference, 0, 1, least, width);
                return difference[0];
            }
            in.skip(run * width);
        }
        return 0;
    }

    /** Writes the differences up to the first that is 0, and says how many those are. */
    private static int writeRun(ByteWriter out, int skipped, long[] differences, int available) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        int count = 0;
        for (; count < available && differences[count] != 0; count++) {
            least = Math.min(least, differences[count]);
            most = Math.max(most, differences[count]);
        }
        int width = Long.BYTES - Long.numberOfLeadingZeros(most - least) / Byte.SIZE;
        out.number(count).number(skipped).signed(least).number(width).fixed(differences, count, least, width);
        return count;
    }

    private static void readRuns(ByteReader in, int size, int firstRun, LaneVector.@Nullable Editor target) {
        for (int lane = 0, run = firstRun; run > 0; lane += run, run = in.upTo(size - lane)) {
            lane += in.upTo(size - lane - run);
            long least = in.signed();
            int width = in.upTo(Long.BYTES);
            if (target == null) {
                in.skip((long) run * width);
            } else {
                target.change(lane, run, (chunk, from, to) -> in.raise(chunk, from, to, least, width));
            }
        }
    }
}
