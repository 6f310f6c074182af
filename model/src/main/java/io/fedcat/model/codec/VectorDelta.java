package io.fedcat.model.codec;

import io.fedcat.model.Limits;
import io.fedcat.model.table.LaneVector;

/** A lane vector as its differences from a base: runs of changed lanes, each after a count of unchanged ones. */
final class VectorDelta {
    private VectorDelta() {}

    static void write(ByteWriter out, LaneVector base, LaneVector target) {
        out.number(target.size());
        int done = 0;
        int lane = target.nextDifference(base, 0);
        while (lane < target.size()) {
            int end = lane + 1;
            while (end < target.size() && target.get(end) != valueOf(base, end)) {
                end++;
            }
            out.number(end - lane).number(lane - done);
            for (; lane < end; lane++) {
                out.signed(target.get(lane) - valueOf(base, lane));
            }
            done = end;
            lane = target.nextDifference(base, end);
        }
        out.number(0);
    }

    static LaneVector read(ByteReader in, LaneVector base) {
        int size = in.upTo(Limits.LANES_PER_SOURCE);
        int run = in.upTo(size);
        if (run == 0 && size == base.size()) {
            return base;
        }
        LaneVector.Editor target = base.edit(size);
        for (int lane = 0; run > 0; run = in.upTo(size - lane)) {
            lane += in.upTo(size - lane - run);
            for (int end = lane + run; lane < end; lane++) {
                target.set(lane, target.get(lane) + in.signed());
            }
        }
        return target.build();
    }

    private static long valueOf(LaneVector vector, int lane) {
        return lane < vector.size() ? vector.get(lane) : 0;
    }
}
