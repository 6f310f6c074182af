package io.fedcat.model.table;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.codec.PackedList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a file store: the rows of a snapshot, plus those of the manifests added since.
 *
 * @param snapshot absent until the first fold, unless the store was attached with one
 * @param edits those of the whole table, if this is its {@link Table#editStore}
 */
public record FileBounds(
        @Omittable @Nullable Snapshot snapshot,
        List<Manifest> manifests,
        @Omittable Edits edits) implements Bounds {
    public static final FileBounds NONE = new FileBounds(null, List.of());

    public FileBounds {
        // A node reads a table's manifests at each hand-off, so only those that were decoded are packed.
        manifests = manifests instanceof PackedList ? manifests : ManifestList.of(manifests);
    }

    /** Bounds without edits. To change a table's own bounds use {@link #with}, which keeps them. */
    public FileBounds(@Nullable Snapshot snapshot, List<Manifest> manifests) {
        this(snapshot, manifests, Edits.NONE);
    }

    public FileBounds with(@Nullable Snapshot newSnapshot, List<Manifest> newManifests) {
        return new FileBounds(newSnapshot, newManifests, edits);
    }

    public FileBounds with(Edits newEdits) {
        return new FileBounds(snapshot, manifests, newEdits);
    }

    /** Roughly the memory that the manifests' names take. A writer chooses them, and they may be long. It unpacks none. */
    public long bytesOfNames() {
        return 2 * edits.lengthOfPaths()
                + (manifests instanceof PackedList<Manifest> packed
                        ? packed.bytes()
                        : 2 * ManifestList.lengthOfPaths(manifests));
    }
}
