package io.fedcat.workers.ingest;

import io.fedcat.model.codec.Omittable;
import org.jspecify.annotations.Nullable;

/**
 * How an ingest began, by which its repeat finds it. It never changes.
 *
 * @param id of its note
 * @param named whether the user chose that id. Then only a run with the same id is a repeat.
 * @param restoredAt the catalog's last restore. Dating a note by its last commit would not do, since a collector sets it too.
 * @param skipped how many rows of the input came before the first batch
 * @param forgot whether the run first forgot an earlier note of the same id
 * @param digests of the first batch
 * @param path of the input, if it has one, from format level 14 on
 */
record Beginning(
        String id,
        @Omittable boolean named,
        long restoredAt,
        @Omittable long skipped,
        @Omittable boolean forgot,
        Digests digests,
        Samples samples,
        @Omittable @Nullable String path) {}
