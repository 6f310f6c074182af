package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Swaps a file store's snapshot for one with the same rows plus those of some manifests, which leave the list. With no
 * manifests it is a compaction.
 *
 * @param token of the write claim on the file store
 * @param schemaId the schema that any rewritten files were written under
 * @param base the id of the current snapshot; absent if there is none
 * @param manifests paths of listed manifests
 * @param snapshotId the new snapshot, which must differ from {@code base}
 * @param metadata its metadata file, whose name must carry the token; see {@link FileToken}
 */
public record Fold(
        TableName table,
        String source,
        long token,
        long schemaId,
        @Omittable @Nullable Long base,
        List<String> manifests,
        long snapshotId,
        String metadata)
        implements Change, Fenced {
    public Fold {
        Limits.identifier("a source name", source);
        Limits.atMost("manifests", manifests.size(), Limits.MANIFESTS_PER_SOURCE);
        manifests = List.copyOf(manifests);
        manifests.forEach(manifest -> Limits.text("a manifest", manifest));
        Limits.text("a metadata file", metadata);
    }
}
