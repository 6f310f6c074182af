package io.fedcat.stores.jdbc;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A CRC-32C of a sequence of stored values. It is the same in every {@link io.fedcat.stores.jdbc.sql.Dialect}. */
final class Checksum {
    private final CRC32C crc = new CRC32C();
    private final ByteBuffer scratch = ByteBuffer.allocate(1 + Long.BYTES);

    Checksum add(long number) {
        return add('i', number);
    }

    Checksum add(@Nullable Object value) {
        if (value == null) {
            return add('n', 0);
        }
        if (value instanceof Long || value instanceof Integer) {
            return add(((Number) value).longValue());
        }
        // SQLite keeps NaN as text, so NaN is summed as text.
        if (value instanceof Double number && !number.isNaN()) {
            return add('d', Double.doubleToLongBits(number));
        }
        byte[] bytes =
                value instanceof byte[] binary ? binary : value.toString().getBytes(StandardCharsets.UTF_8);
        add(value instanceof byte[] ? 'b' : 't', bytes.length);
        crc.update(bytes);
        return this;
    }

    /** Returns the checksum of what has been added, and starts a new one. */
    long finish() {
        long value = crc.getValue();
        crc.reset();
        return value;
    }

    private Checksum add(char kind, long number) {
        crc.update(scratch.put(0, (byte) kind).putLong(1, number).array());
        return this;
    }
}
