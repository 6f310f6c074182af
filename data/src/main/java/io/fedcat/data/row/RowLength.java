package io.fedcat.data.row;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How many characters a row's strings and binary values have together, the latter in Base64. Reading a row takes many times that
 * much of the heap, and must not end a process that tables share.
 */
public final class RowLength {
    /** Every reader with a usual heap takes a row of this length, so no longer one is written. */
    private static final int MAX_WRITTEN = 20_000_000;

    /** A row that takes no more of a batch than this need not be measured. */
    public static final int SURELY_WRITABLE_BYTES = MAX_WRITTEN / 32;

    /** In a log, times and UUIDs are strings too. None has more characters than this. */
    private static final int MAX_OTHER_TEXT = 48;

    /** A reader has this many bytes of heap for each character of a longer row, which another producer or an earlier release wrote. */
    static final int HEAP_PER_CHARACTER = 64;

    /** With less, even a row that an ingest takes would end its reader. */
    private static final int LEAST_HEAP_PER_CHARACTER = 16;

    static final int MAX_READ = (int) Math.min(
            Integer.MAX_VALUE,
            Math.max(
                    Math.min(
                            MAX_WRITTEN + MAX_OTHER_TEXT * Limits.COLUMNS_PER_TABLE,
                            Runtime.getRuntime().maxMemory() / LEAST_HEAP_PER_CHARACTER),
                    Runtime.getRuntime().maxMemory() / HEAP_PER_CHARACTER));

    /** A database hands a row over whole, so one with more bytes than this must not be asked for. */
    public static final int MAX_FETCHED_BYTES = (int) Math.min(
            Integer.MAX_VALUE, Math.min(3L * MAX_READ, Runtime.getRuntime().maxMemory() / 8));

    /** What each value inside a nested one counts beside its own characters, also a null. */
    static final int PER_INNER_VALUE = 4;

    private RowLength() {}

    /** @throws io.fedcat.model.error.CatalogException {@code too_large} if some reader would not take the row */
    public static void requireWritable(List<?> values) {
        long length = of(values);
        if (length > MAX_WRITTEN / MAX_OTHER_TEXT) {
            // A log's reader counts a nested value's JSON, which has its numbers too.
            length = values.stream()
                    .mapToLong(value -> value instanceof Map || value instanceof List
                            ? Math.max(ofValue(value), Values.text(value).getBytes(StandardCharsets.UTF_8).length)
                            : ofValue(value))
                    .sum();
        }
        if (length > MAX_WRITTEN) {
            throw ErrorCode.TOO_LARGE.exception(
                    "expected a row whose strings and binary values have at most %d characters together, which is 15 MB of binary; found %d",
                    MAX_WRITTEN, length);
        }
    }

    /** The row may be sound, so this is no error for which a salvage gives rows up. */
    public static StoreException tooLongToFetch() {
        return new StoreException(
                "expected the rows of a row store to have at most %s MiB each, for which this process has room; found a longer one. Give the process a larger heap"
                        .formatted(MAX_FETCHED_BYTES >> 20));
    }

    public static long of(List<?> values) {
        long length = 0;
        for (Object value : values) {
            length += ofValue(value);
        }
        return length;
    }

    static long ofValue(@Nullable Object value) {
        if (value instanceof String text) {
            return text.length();
        }
        if (value instanceof ByteBuffer binary) {
            return inBase64(binary.remaining());
        }
        if (value == null || value instanceof Number) {
            return 0;
        }
        if (value instanceof Map<?, ?> entries) {
            return ofValue(entries.keySet()) + ofValue(entries.values());
        }
        if (value instanceof Collection<?> elements) {
            return elements.stream()
                    .mapToLong(element -> PER_INNER_VALUE + ofValue(element))
                    .sum();
        }
        return value instanceof byte[] binary ? inBase64(binary.length) : 0;
    }

    private static long inBase64(long bytes) {
        return (bytes + 2) / 3 * 4;
    }
}
