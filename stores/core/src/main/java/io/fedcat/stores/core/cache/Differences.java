package io.fedcat.stores.core.cache;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.Positions;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.core.cache.SourceCover.Use;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What a row store has corrected between one cut and the revisions of some chunks. */
final class Differences {
    /** Corrected rows that are this close together are read from the store as one range. */
    private static final long NEARBY_POSITIONS = 64;

    private record LaneRevision(int lane, long revision) {
        static LaneRevision of(LaneRange range) {
            return new LaneRevision(range.lane(), range.revision());
        }
    }

    private final Source source;

    /** Empty where the store cannot tell. */
    private final Map<LaneRevision, Optional<Positions>> corrected;

    Differences(TableCache cache, Table table, Source source, List<Use> uses) {
        this.source = source;
        this.corrected = uses.stream()
                .flatMap(use -> use.ranges().stream())
                .map(LaneRevision::of)
                .collect(Collectors.toSet())
                .parallelStream()
                .collect(Collectors.toMap(cached -> cached, cached -> corrected(cache, table, source, cached)));
    }

    /** The largest come first, so that a merged one takes the place of its parts. */
    Patches patchesAmong(List<Use> uses) {
        return new Patches(uses.stream()
                .filter(use -> use.sieve().isPatch())
                .map(use -> Patches.narrowed(
                        use.chunk(),
                        use.sieve().positions().within(known(use)).minus(correctedIn(known(use))),
                        source.lanes()::revisionOf))
                .sorted(Comparator.comparingLong(
                        patch -> -patch.sieve().positions().size()))
                .toList());
    }

    /**
     * The other files. A corrected position becomes a hole if a patch has it, and else leaves the ranges. Of two that are as large, the
     * one with fewer holes comes first.
     */
    List<Use> uncorrected(List<Use> uses, Positions patched) {
        return uses.stream()
                .filter(use -> !use.sieve().isPatch())
                .map(use -> isUntouched(use) ? use : uncorrected(use, patched))
                .sorted(Comparator.comparingLong((Use use) -> -use.chunk().positions())
                        .thenComparingLong(use -> use.sieve().holes().size()))
                .toList();
    }

    /** Nearly all of a large store's thousands of files are. */
    private boolean isUntouched(Use use) {
        for (LaneRange range : use.ranges()) {
            Optional<Positions> positions = since(range);
            if (positions.isEmpty() || positions.get().in(range).length > 0) {
                return false;
            }
        }
        return use.sieve().isAll();
    }

    private Use uncorrected(Use use, Positions patched) {
        List<LaneRange> known = known(use);
        Positions stale = use.sieve().holes().plus(correctedIn(known));

        Positions unpatched = stale.minus(patched);
        List<LaneRange> ranges = known.stream()
                .flatMap(range -> without(range, unpatched).stream())
                .toList();
        return new Use(use.chunk(), ranges, Sieve.withHoles(stale.within(ranges)));
    }

    private List<LaneRange> known(Use use) {
        return use.ranges().stream().filter(range -> since(range).isPresent()).toList();
    }

    private Positions correctedIn(List<LaneRange> ranges) {
        return Positions.union(
                ranges.stream().map(range -> since(range).orElseThrow().within(List.of(range))));
    }

    private Optional<Positions> since(LaneRange range) {
        return corrected.getOrDefault(LaneRevision.of(range), Optional.empty());
    }

    private static Optional<Positions> corrected(TableCache cache, Table table, Source source, LaneRevision cached) {
        LaneRange shown = LaneRange.shownBy(source, cached.lane());
        if (shown.revision() == cached.revision()) {
            return Optional.of(Positions.NONE);
        }
        try {
            return Optional.of(Positions.of(cached.lane(), cache.differences(table, source, shown, cached.revision())));
        } catch (MissingDataException e) {
            return Optional.empty();
        }
    }

    private static List<LaneRange> without(LaneRange range, Positions positions) {
        List<LaneRange> kept = new ArrayList<>();
        long from = range.from();
        for (long position : positions.in(range)) {
            if (position - from >= (from == range.from() ? 1 : NEARBY_POSITIONS)) {
                kept.add(range.onFrom(from).upTo(position));
            }
            from = position + 1;
        }
        if (from < range.to()) {
            kept.add(range.onFrom(from));
        }
        return kept;
    }
}
