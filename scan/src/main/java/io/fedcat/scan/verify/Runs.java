package io.fedcat.scan.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** A set of positions, which come and go as runs. It takes a few bytes for each at most, however scattered they are. */
final class Runs {
    private static final long BLOCK = 1L << 30;

    /** The positions {@code [from, to)}. */
    record Run(long from, long to) {}

    /** By the first position of each block. */
    private final NavigableMap<Long, RoaringBitmap> blocks = new TreeMap<>();

    /** Adds a run, and returns the parts of it that were there already. */
    List<Run> add(Run run) {
        List<Run> repeated = new ArrayList<>();
        for (long from = run.from(); from < run.to(); ) {
            long first = from - Math.floorMod(from, BLOCK);
            long end = Math.min(BLOCK, run.to() - first);
            RoaringBitmap block = blocks.computeIfAbsent(first, none -> new RoaringBitmap());
            if (block.intersects(from - first, end)) {
                forEachRun(
                        first, RoaringBitmap.and(block, RoaringBitmap.bitmapOfRange(from - first, end)), repeated::add);
            }
            block.add(from - first, end);
            from = first + end;
        }
        return repeated;
    }

    boolean contains(long position) {
        long offset = Math.floorMod(position, BLOCK);
        RoaringBitmap block = blocks.get(position - offset);
        return block != null && block.contains((int) offset);
    }

    /** In order. */
    List<Run> all() {
        List<Run> all = new ArrayList<>();
        blocks.forEach((first, block) -> forEachRun(first, block, all::add));
        return all;
    }

    /** The positions from 0 up to {@code end} that are not in the set. */
    List<Run> holesBelow(long end) {
        List<Run> holes = new ArrayList<>();
        long next = 0;
        for (Run run : all()) {
            if (next < Math.min(run.from(), end)) {
                holes.add(new Run(next, Math.min(run.from(), end)));
            }
            next = Math.max(next, run.to());
        }
        if (next < end) {
            holes.add(new Run(next, end));
        }
        return holes;
    }

    private static void forEachRun(long first, RoaringBitmap block, Consumer<Run> action) {
        for (long from = block.nextValue(0); from >= 0; ) {
            long to = block.nextAbsentValue((int) from);
            action.accept(new Run(first + from, first + to));
            from = block.nextValue((int) to);
        }
    }
}
