package io.fedcat.stores.core;

import io.fedcat.data.file.DataFile;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.SettledDeaths;
import io.fedcat.stores.dead.SettledDeaths.InFile;
import java.util.Optional;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** Gives the masks of one cut's files as far as its deaths are settled. */
final class CutMasks {
    private final SettledDeaths settled;
    private final Set<String> loose;

    /** Dead, and not settled. */
    private final DeadSet open;

    /** Dead, and in no file of the snapshot as far as is known. */
    private final DeadSet homeless;

    /** Settled, but alive in a cut that is older, or after a reset. */
    private final DeadSet alive;

    /** @param loose the paths of the cut's files that its snapshot lacks */
    CutMasks(SettledDeaths settled, DeadSet dead, Set<String> loose) {
        this.settled = settled;
        this.loose = loose;
        this.open = dead.minus(settled.all());
        this.alive = settled.all().minus(dead);
        this.homeless = open.plus(settled.elsewhere().minus(alive));
    }

    long heapBytes() {
        return settled.all().heapBytes() + open.heapBytes() + homeless.heapBytes() + 200L * loose.size();
    }

    DeadSet homeless() {
        return homeless;
    }

    /** It is empty if the file's origins must be read. Nobody may change the bitmap. */
    Optional<RoaringBitmap> of(DataFile file) {
        InFile found = settled.files().get(file.path());
        if ((loose.contains(file.path()) ? homeless : open).mayBeIn(file)
                || (found != null && found.origins().hasAnyOf(alive))) {
            return Optional.empty();
        }
        return Optional.of(found == null ? new RoaringBitmap() : found.rows());
    }
}
