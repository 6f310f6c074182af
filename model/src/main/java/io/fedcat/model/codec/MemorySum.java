package io.fedcat.model.codec;

import io.fedcat.model.error.DamagedMemory;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checksums of values that may lie in memory for months. Any one flipped bit changes them. They are never stored or sent.
 *
 * <p>A value is checked whenever it is encoded or copied, so that no new checksum is ever made of damaged data.
 */
public final class MemorySum {
    /** It is odd, so multiplying by it loses no difference. */
    private static final long STEP = 31;

    private MemorySum() {}

    public static int of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    /** The CRC-32C. */
    public static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    public static long add(long sum, long value) {
        return STEP * sum + value;
    }

    /** A string's own hash would not do, since it is worked out only once. */
    public static long add(long sum, @Nullable String text) {
        long more = sum;
        for (int i = 0; text != null && i < text.length(); i++) {
            more = add(more, text.charAt(i));
        }
        return more;
    }

    public static void require(long kept, long found, Object where) {
        if (kept != found) {
            throw new DamagedMemory(where);
        }
    }
}
