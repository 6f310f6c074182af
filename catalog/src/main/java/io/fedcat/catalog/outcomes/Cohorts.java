package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.collections.PackedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** One principal's cohorts, by the time at which each ends. Those that are being added to stand beside the tree, which then need not be copied. */
final class Cohorts {
    private static final int PLACES = 4;

    static final Cohorts NONE = new Cohorts(TreePMap.empty(), new long[PLACES], new PackedMap[PLACES]);

    /** It has every end, but its value for a cohort that is open may be an earlier one. */
    private final TreePMap<Long, PackedMap> tree;

    /** No cohort ends at 0, so that marks a free place. Neither array is ever changed. */
    private final long[] openEnds;

    private final PackedMap[] open;

    private Cohorts(TreePMap<Long, PackedMap> tree, long[] openEnds, PackedMap[] open) {
        this.tree = tree;
        this.openEnds = openEnds;
        this.open = open;
    }

    @Nullable
    PackedMap get(long end) {
        return openEnds[placeOf(end)] == end ? open[placeOf(end)] : tree.get(end);
    }

    Cohorts plus(long end, PackedMap cohort) {
        int place = placeOf(end);
        PackedMap[] newOpen = open.clone();
        newOpen[place] = cohort;
        if (openEnds[place] == end) {
            return new Cohorts(tree, openEnds, newOpen);
        }
        TreePMap<Long, PackedMap> closed = openEnds[place] == 0 ? tree : tree.plus(openEnds[place], open[place]);
        return new Cohorts(closed.plus(end, cohort), opening(place, end), newOpen);
    }

    Cohorts withoutOldest() {
        int place = placeOf(oldestEnd());
        if (openEnds[place] != oldestEnd()) {
            return new Cohorts(tree.minusFirstEntry(), openEnds, open);
        }
        PackedMap[] newOpen = open.clone();
        newOpen[place] = PackedMap.empty();
        return new Cohorts(tree.minusFirstEntry(), opening(place, 0), newOpen);
    }

    long oldestEnd() {
        return tree.firstKey();
    }

    /** Oldest first. */
    Set<Long> ends() {
        return tree.keySet();
    }

    int size() {
        return tree.size();
    }

    private long[] opening(int place, long end) {
        long[] ends = openEnds.clone();
        ends[place] = end;
        return ends;
    }

    private static int placeOf(long end) {
        return Math.floorMod(end / OutcomeStore.COHORT_MS, PLACES);
    }
}
