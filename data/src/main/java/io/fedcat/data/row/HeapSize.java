package io.fedcat.data.row;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates how much of the heap a row takes, so that work can be bounded in bytes. It errs on the high side. */
public final class HeapSize {
    private static final int BYTES_PER_ROW = 128;
    private static final int BYTES_PER_VALUE = 32;

    private HeapSize() {}

    public static long ofRow(Collection<? extends @Nullable Object> values) {
        long bytes = BYTES_PER_ROW + (long) BYTES_PER_VALUE * values.size();
        for (Object value : values) {
            if (value instanceof String text) {
                bytes += (long) Character.BYTES * text.length();
            } else if (value instanceof ByteBuffer binary) {
                bytes += binary.remaining();
            } else if (value instanceof byte[] binary) {
                bytes += binary.length;
            } else if (value instanceof List<?> elements) {
                bytes += ofRow(elements);
            } else if (value instanceof Map<?, ?> entries) {
                bytes += ofRow(entries.keySet()) + ofRow(entries.values());
            }
        }
        return bytes;
    }
}
