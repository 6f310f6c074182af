package io.fedcat.stores.cached;

import io.fedcat.data.file.DataFile;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file of the cache. Its columns have the field ids of the table's own file store,
 * and it is read like that store's other files: a field that it lacks is null, and a field may have a narrower type.
 *
 * @param path absolute: a plain path on the local disk, or else a URL
 * @param rows the exact count, which may be 0
 * @param bytes the exact length
 * @param metrics by field id. A field that has no entry may hold any value.
 * @param digest see {@link DataFile#digest}
 */
public record CachedFile(
        String path, long rows, long bytes, Map<Integer, FieldMetrics> metrics, Omissions omissions, String digest) {
    /** The bounds are in Iceberg's binary form for single values, and are null if they are unknown. */
    public record FieldMetrics(
            long nulls,
            @Nullable ByteBuffer lower,
            @Nullable ByteBuffer upper) {}

    public CachedFile {
        metrics = Map.copyOf(metrics);
    }

    /** A file that omits no record. */
    public CachedFile(String path, long rows, long bytes, Map<Integer, FieldMetrics> metrics) {
        this(path, rows, bytes, metrics, Omissions.NONE, "");
    }

    public CachedFile omitting(Omissions records) {
        return new CachedFile(path, rows, bytes, metrics, records.withUnread(Omissions.NONE.unread()), digest);
    }

    public CachedFile withDigest(String signed) {
        return new CachedFile(path, rows, bytes, metrics, omissions, signed);
    }

    /** As a file store would list it, without the ranges of its columns. */
    public DataFile listed() {
        return new DataFile(path, rows, bytes, Map.of(), digest);
    }

    /** The last part of the path, which no other file has ever had. */
    public String name() {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
