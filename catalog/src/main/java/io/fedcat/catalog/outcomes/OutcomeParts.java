package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.collections.PackedMap;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Part;
import io.fedcat.catalog.snapshot.PartReader;
import io.fedcat.catalog.snapshot.PartWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The parts that hold cohorts of outcomes. A cohort hardly changes after its first second, so it is written once, and the main files
 * of later snapshots only say where it is.
 */
public final class OutcomeParts {
    public static final OutcomeParts NONE = new OutcomeParts(List.of(), Map.of());

    /** Less than this stays in the main file. */
    private static final long LEAST_BYTES = 4 << 20;

    /** A part goes once less than this share of it is needed, or one quiet principal would keep everybody's on the disk. */
    private static final int LEAST_SHARE = 4;

    private record Place(Part part, int index) {}

    private final List<Part> parts;

    /** A cohort equals only itself, and one that has grown is another. */
    private final Map<PackedMap, Place> places;

    private OutcomeParts(List<Part> parts, Map<PackedMap, Place> places) {
        this.parts = parts;
        this.places = places;
    }

    public List<Part> parts() {
        return parts;
    }

    /** @return what the snapshot after this one may share */
    public OutcomeParts write(Outcomes outcomes, PartWriter files, FrameWriter out) throws IOException {
        List<PackedMap> cohorts = outcomes.cohorts();
        Map<Part, Long> needed = new HashMap<>();
        for (PackedMap cohort : cohorts) {
            Place place = places.get(cohort);
            if (place != null) {
                needed.merge(place.part, (long) cohort.length(), Long::sum);
            }
        }
        List<Part> kept = new ArrayList<>(parts);
        kept.removeIf(part -> LEAST_SHARE * needed.getOrDefault(part, 0L) < part.bytes() || !files.canShare(part));
        Set<Part> shared = Set.copyOf(kept);
        Map<PackedMap, Place> placed = new HashMap<>();
        List<PackedMap> loose = new ArrayList<>();
        long looseBytes = 0;
        for (PackedMap cohort : cohorts) {
            Place place = places.get(cohort);
            if (place != null && shared.contains(place.part)) {
                placed.put(cohort, place);
            } else {
                loose.add(cohort);
                looseBytes += cohort.length();
            }
        }
        if (looseBytes >= LEAST_BYTES) {
            Part part = files.write("outcomes", loose, (item, cohort) -> cohort.write(item));
            kept.add(part);
            IntStream.range(0, loose.size()).forEach(i -> placed.put(loose.get(i), new Place(part, i)));
        }
        out.items(kept, (item, part) -> part.write(item));
        outcomes.write(out, (item, cohort) -> {
            Place place = placed.get(cohort);
            if (place == null) {
                cohort.write(item.number(0));
            } else {
                item.number(kept.indexOf(place.part) + 1L).number(place.index);
            }
        });
        return new OutcomeParts(kept, placed);
    }

    public record Loaded(Outcomes outcomes, OutcomeParts parts) {}

    public static Loaded read(FrameReader in, PartReader files) throws IOException {
        List<Part> parts = in.items(Part::read);
        List<List<PackedMap>> stored = files.read(parts, PackedMap::read);
        Map<PackedMap, Place> places = new HashMap<>();
        Outcomes outcomes = Outcomes.read(in, item -> {
            int part = item.upTo(parts.size()) - 1;
            if (part < 0) {
                return PackedMap.read(item);
            }
            int index = item.upTo(stored.get(part).size() - 1);
            places.put(stored.get(part).get(index), new Place(parts.get(part), index));
            return stored.get(part).get(index);
        });
        return new Loaded(outcomes, new OutcomeParts(parts, places));
    }
}
