package io.fedcat.model.request;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import org.jspecify.annotations.Nullable;

/**
 * Tells the catalog of a backup. Collectors then free nothing that it names, until a newer one is recorded.
 *
 * @param version of a backup that is durable. It is absent in the request that comes before a backup is taken. That one protects
 *     the present version unless another is protected already, so that a first backup stays whole while it is written.
 * @param copy says instead that a casual copy is about to be taken. That protects no version, but changes need notices from then on.
 */
public record RecordBackup(
        @Omittable @Nullable Long version, @Omittable boolean copy) implements Request<Receipt.Released> {
    public static final RecordBackup BEGINNING = new RecordBackup(null);
    public static final RecordBackup COPY = new RecordBackup(null, true);

    public RecordBackup {
        if (version != null) {
            Limits.notNegative("a version", version);
        }
    }

    public RecordBackup(@Nullable Long version) {
        this(version, false);
    }

    @Override
    public FormatLevel level() {
        return copy ? FormatLevel.LEVEL_14 : FormatLevel.LEVEL_12;
    }
}
