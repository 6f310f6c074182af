package io.fedcat.model.table;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.codec.PackedList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a file store: the rows of a snapshot, plus those of the manifests added since.
 *
 * @param snapshot absent until the first fold, unless the store was attached with one
 */
public record FileBounds(@Omittable @Nullable Snapshot snapshot, List<Manifest> manifests) implements Bounds {
    public static final FileBounds NONE = new FileBounds(null, List.of());

    public FileBounds {
        // A node reads a table's manifests at each hand-off, so only those that were decoded are packed.
        manifests = manifests instanceof PackedList || manifests instanceof ManifestList
                ? manifests
                : List.copyOf(manifests);
    }

    /** Roughly the memory that the manifests' names take. A writer chooses them, and they may be long. It unpacks none. */
    public long bytesOfNames() {
        return manifests instanceof PackedList<Manifest> packed
                ? packed.bytes()
                : 2 * ManifestList.lengthOfPaths(manifests);
    }
}
