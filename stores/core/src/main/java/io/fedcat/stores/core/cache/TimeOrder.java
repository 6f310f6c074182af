package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Orders the files of one log by the age of their rows, which is all that their positions tell. */
final class TimeOrder {
    private record Place(int lane, long from, int use) {}

    private TimeOrder() {}

    /** Each file comes after those that precede it in any lane, unless they also follow it in another. */
    static List<SourceCover.Use> of(List<SourceCover.Use> uses) {
        List<Place> places = new ArrayList<>();
        for (int use = 0; use < uses.size(); use++) {
            for (LaneRange range : uses.get(use).ranges()) {
                places.add(new Place(range.lane(), range.from(), use));
            }
        }
        places.sort(Comparator.comparingInt(Place::lane).thenComparingLong(Place::from));
        List<Set<Integer>> next =
                Stream.<Set<Integer>>generate(TreeSet::new).limit(uses.size()).toList();
        int[] waitsFor = new int[uses.size()];
        for (int i = 1; i < places.size(); i++) {
            Place before = places.get(i - 1);
            Place place = places.get(i);
            if (before.lane == place.lane
                    && before.use != place.use
                    && next.get(before.use).add(place.use)) {
                waitsFor[place.use]++;
            }
        }
        // Names begin with the version, which orders the files of different blocks.
        Comparator<Integer> byName =
                Comparator.comparing(use -> uses.get(use).chunk().file().path());
        NavigableSet<Integer> left = new TreeSet<>(byName);
        Queue<Integer> ready = new ArrayDeque<>();
        IntStream.range(0, uses.size()).forEach(left::add);
        left.stream().filter(use -> waitsFor[use] == 0).forEach(ready::add);
        List<SourceCover.Use> ordered = new ArrayList<>();
        while (!left.isEmpty()) {
            int use = ready.isEmpty() ? left.first() : ready.remove();
            left.remove(use);
            ordered.add(uses.get(use));
            for (int later : next.get(use)) {
                if (--waitsFor[later] == 0 && left.contains(later)) {
                    ready.add(later);
                }
            }
        }
        return ordered;
    }
}
