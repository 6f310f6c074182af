package io.fedcat.stores.core.cache;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/** Some patches of one row store, each with the positions that it holds as one cut shows them. */
record Patches(List<Chunk> all) {
    static final Patches NONE = new Patches(List.of());

    Positions positions() {
        return Positions.union(all.stream().map(patch -> patch.sieve().positions()));
    }

    /** Gives each of some holes to the first patch that has it, and leaves out all else. */
    Patches filling(Positions holes) {
        List<Chunk> needed = new ArrayList<>();
        Positions open = holes;
        for (Chunk patch : open.isEmpty() ? List.<Chunk>of() : all) {
            Positions filled = patch.sieve().positions().alsoIn(open);
            if (!filled.isEmpty()) {
                needed.add(narrowed(patch, filled, lane -> revisionOf(patch, lane)));
                open = open.minus(filled);
            }
        }
        return new Patches(needed);
    }

    /** As {@link #filling}, for holes that would otherwise be missing rows. */
    Patches fillingAll(Positions holes) {
        Patches needed = filling(holes);
        long filled = needed.all.stream()
                .mapToLong(patch -> patch.sieve().positions().size())
                .sum();
        if (filled != holes.size()) {
            throw new StoreException("expected patches for %s; found them for %s".formatted(holes, filled));
        }
        return needed;
    }

    List<CacheDirectory.Selection> selections() {
        return all.stream()
                .map(patch -> new CacheDirectory.Selection(patch.file(), patch.ranges(), patch.sieve()))
                .toList();
    }

    Stream<Cover.Piece> pieces() {
        return all.stream()
                .map(patch ->
                        new Cover.Piece(patch.schema().source(), patch.file(), patch.ranges(), true, patch.sieve()));
    }

    /** The patch with only some of its positions, which hold at these revisions. */
    static Chunk narrowed(Chunk patch, Positions kept, IntToLongFunction revisionOfLane) {
        return new Chunk(
                patch.file(),
                patch.schema(),
                kept.hull(revisionOfLane),
                patch.sieve().narrowedTo(kept));
    }

    private static long revisionOf(Chunk patch, int lane) {
        return patch.ranges().stream()
                .filter(range -> range.lane() == lane)
                .findAny()
                .orElseThrow()
                .revision();
    }
}
