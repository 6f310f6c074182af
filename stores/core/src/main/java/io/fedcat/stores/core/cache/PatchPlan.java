package io.fedcat.stores.core.cache;

import io.fedcat.stores.cached.Chunk;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which files with holes to write again, and which patches to merge. Every cut pays a little for each hole. */
final class PatchPlan {
    /** A file is written again once one in so many of its rows is a hole. */
    private static final long RIDDLED = 8;

    private static final long MOST_HOLES = 500_000;
    private static final int MOST_FILES_IN_A_ROUND = 16;
    private static final int FAN_IN = 8;

    /** The oldest files take turns too, since a purge waits for the rows that they hide. */
    private static final int ROUNDS_FOR_ALL = 300;

    private static final int MOST_ROUNDS_FOR_ONE = 5;

    private double turns;

    /** @param goesOn whether further corrections are likely. If not, no hole is worth keeping. */
    synchronized Stream<RenderPlan.Job> toFill(SourceCover cover, boolean goesOn) {
        List<SourceCover.Use> holed = cover.uses().stream()
                .filter(use -> use.isWhole() && !use.sieve().isAll())
                .sorted(Comparator.comparingDouble(use -> (double) use.chunk().positions() / holesOf(use)))
                .toList();
        long holes = holed.stream().mapToLong(PatchPlan::holesOf).sum();
        int due = 0;
        while (due < holed.size()
                && (!goesOn
                        || holes > MOST_HOLES
                        || RIDDLED * holesOf(holed.get(due))
                                >= holed.get(due).chunk().positions())) {
            holes -= holesOf(holed.get(due++));
        }
        turns += holed.isEmpty() ? 0 : Math.max(1.0 / MOST_ROUNDS_FOR_ONE, (double) holed.size() / ROUNDS_FOR_ALL);
        long oldest = (long) turns;
        turns -= (double) oldest;
        return Stream.concat(
                        holed.stream()
                                .skip(due)
                                .sorted(Comparator.comparing(
                                        use -> use.chunk().file().name()))
                                .limit(Math.min(oldest, MOST_FILES_IN_A_ROUND / 2)),
                        holed.stream().limit(due))
                .limit(MOST_FILES_IN_A_ROUND)
                .map(use -> new RenderPlan.Job(List.of(use.selection()), List.of()));
    }

    /** Patches of a similar size are merged, and one that is mostly hidden is written again. */
    static Stream<RenderPlan.Job> toMerge(SourceCover cover) {
        Map<Integer, List<Chunk>> tiers = cover.patches().all().stream()
                .collect(Collectors.groupingBy(
                        patch -> (int) (Math.log((double) sizeOf(patch)) / Math.log(FAN_IN)),
                        TreeMap::new,
                        Collectors.toList()));
        return tiers.values().stream()
                .map(tier -> tier.size() >= FAN_IN && sizeOf(tier.get(0)) < RenderPlan.MAX_POSITIONS / 4
                        ? tier
                        : tier.stream()
                                .filter(patch ->
                                        4 * sizeOf(patch) < patch.file().rows())
                                .toList())
                .filter(patches -> !patches.isEmpty())
                .map(patches -> new RenderPlan.Job(new Patches(patches).selections(), List.of()));
    }

    private static long holesOf(SourceCover.Use use) {
        return use.sieve().holes().size();
    }

    private static long sizeOf(Chunk patch) {
        return patch.sieve().positions().size();
    }
}
