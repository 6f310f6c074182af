package io.fedcat.catalog.tables;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What keeps a row-store lane's movers and writers apart: its recent writes, and its seal. A write is a correction or a
 * publish. A copy made before either one lacks what it wrote.
 *
 * <p>A hand-off always takes a prefix of the lane, so of each write only the lowest position matters, and a newer
 * one at a lower position makes an older one redundant. What is left is a staircase: positions and revisions both rise.
 *
 * @param sealToken the move claim that the seal lasts as long as, or 0
 */
public record RowLane(List<Stair> stairs, long sealToken, long sealedTo) {
    public static final RowLane UNTOUCHED = new RowLane(List.of(), 0, 0);

    private static final int MAX_STAIRS = 128;

    /** These are never merged, so a copy that no more writes than this have followed is judged exactly. */
    private static final int EXACT_STAIRS = 64;

    /** Rows from {@code position} on may have been written as late as {@code revision}. */
    public record Stair(long position, long revision) {}

    public RowLane {
        stairs = List.copyOf(stairs);
    }

    /** The lowest position that may have been written after {@code revision}, or {@link Long#MAX_VALUE}. */
    public long firstWrittenAfter(long revision) {
        for (Stair stair : stairs) {
            if (stair.revision > revision) {
                return stair.position;
            }
        }
        return Long.MAX_VALUE;
    }

    public RowLane written(long lowestPosition, long revision) {
        List<Stair> kept = new ArrayList<>(stairs);
        kept.removeIf(stair -> stair.position >= lowestPosition);
        kept.add(new Stair(lowestPosition, revision));
        if (kept.size() > MAX_STAIRS) {
            mergeClosest(kept);
        }
        return new RowLane(kept, sealToken, sealedTo);
    }

    public RowLane sealed(long token, long to) {
        return new RowLane(stairs, token, to);
    }

    /** The last stair below {@code start} stays, because its write may have named higher positions too. */
    public RowLane startingAt(long start) {
        int floor = 0;
        while (floor + 1 < stairs.size() && stairs.get(floor + 1).position <= start) {
            floor++;
        }
        return floor == 0 ? this : new RowLane(stairs.subList(floor, stairs.size()), sealToken, sealedTo);
    }

    /**
     * Merging makes the positions between two stairs look written later than they were, which can only refuse a
     * hand-off. It never spans the seal: writes above it would then starve the mover that sealed.
     */
    private void mergeClosest(List<Stair> tooMany) {
        int best = 0;
        long narrowest = Long.MAX_VALUE;
        for (int i = 0; i + 1 < tooMany.size() - EXACT_STAIRS; i++) {
            long low = tooMany.get(i).position;
            long high = tooMany.get(i + 1).position;
            boolean spansSeal = low < sealedTo && sealedTo <= high;
            if (!spansSeal && high - low < narrowest) {
                best = i;
                narrowest = high - low;
            }
        }
        Stair upper = tooMany.remove(best + 1);
        tooMany.set(best, new Stair(tooMany.get(best).position, upper.revision));
    }

    void write(ByteWriter out) {
        out.list(stairs, (item, stair) -> item.number(stair.position).number(stair.revision))
                .number(sealToken)
                .number(sealedTo);
    }

    static RowLane read(ByteReader in) {
        return new RowLane(in.list(item -> new Stair(item.number(), item.number())), in.number(), in.number());
    }
}
