package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.TableName;
import org.jspecify.annotations.Nullable;

/**
 * Gives a source another location, under a new schema id, and keeps its bounds. The new location must lead to the same
 * data: it may name other hosts or other options, or the place to which the store was moved. It ends the claims under
 * which work may be going to the old location.
 *
 * @param schemaId the current schema
 * @param bounds those that were looked for at the new location, if any were. The change is refused unless the source still has
 *     them, because what was saved since went to the old location.
 * @param identity of the store at the new location, as in {@link SourceSpec}; absent to keep the source's. A log can take another
 *     only while nothing has been published from it.
 */
public record RelocateSource(
        TableName table,
        long schemaId,
        String source,
        String location,
        @Omittable @Nullable Bounds bounds,
        @Omittable @Nullable String identity,
        @Omittable boolean noticed)
        implements Change, Noticeable {
    public RelocateSource {
        Limits.identifier("a source name", source);
        SourceSpec.requireLocation(source, location);
    }

    /** A relocation that nobody has checked. */
    public RelocateSource(TableName table, long schemaId, String source, String location) {
        this(table, schemaId, source, location, null, null);
    }

    public RelocateSource(
            TableName table,
            long schemaId,
            String source,
            String location,
            @Nullable Bounds bounds,
            @Nullable String identity) {
        this(table, schemaId, source, location, bounds, identity, false);
    }

    @Override
    public RelocateSource asNoticed() {
        return new RelocateSource(table, schemaId, source, location, bounds, identity, true);
    }

    @Override
    public FormatLevel level() {
        return noticed ? FormatLevel.LEVEL_12 : FormatLevel.OLDEST;
    }
}
