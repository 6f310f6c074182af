package io.fedcat.model.codec;

import io.fedcat.model.Limits;
import io.fedcat.model.table.LaneVector;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A lane vector as its differences from a base: runs of changed lanes, each after a count of unchanged ones. A run's
 * differences all take the same number of bytes, so that reading them needs no branch, and checking them no reading.
 */
final class VectorDelta {
    private VectorDelta() {}

    static void write(ByteWriter out, LaneVector base, LaneVector target) {
        out.number(target.size());
        for (int done = 0, lane = target.nextDifference(base, 0);
                lane < target.size();
                lane = target.nextDifference(base, done)) {
            done = writeRun(out, base, target, lane, lane - done);
        }
        out.number(0);
    }

    static LaneVector read(ByteReader in, LaneVector base) {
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

    /** Writes the run that starts at {@code first}, and says where it ends. */
    private static int writeRun(ByteWriter out, LaneVector base, LaneVector target, int first, int skipped) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        int end = first;
        for (; end < target.size(); end++) {
            long difference = difference(base, target, end);
            if (difference == 0) {
                break;
            }
            least = Math.min(least, difference);
            most = Math.max(most, difference);
        }
        int width = Long.BYTES - Long.numberOfLeadingZeros(most - least) / Byte.SIZE;
        out.number(end - first).number(skipped).signed(least).number(width);
        for (int lane = first; lane < end; lane++) {
            out.fixed(difference(base, target, lane) - least, width);
        }
        return end;
    }

    private static void readRuns(ByteReader in, int size, int firstRun, LaneVector.@Nullable Editor target) {
        for (int lane = 0, run = firstRun; run > 0; lane += run, run = in.upTo(size - lane)) {
            lane += in.upTo(size - lane - run);
            long least = in.signed();
            IntToLongFunction more = in.fixed(run, in.upTo(Long.BYTES));
            if (target != null) {
                target.raise(lane, run, least, more);
            }
        }
    }

    private static long difference(LaneVector base, LaneVector target, int lane) {
        return target.get(lane) - (lane < base.size() ? base.get(lane) : 0);
    }
}
