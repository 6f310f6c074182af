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
        if (value instanceof Double number) {
            return addReal(number);
        }
        if (value instanceof byte[] binary) {
            return addBinary(binary, 0, binary.length);
        }
        byte[] text = value.toString().getBytes(StandardCharsets.UTF_8);
        return addText(text, 0, text.length);
    }

    /** SQLite keeps NaN as text, so NaN is summed as text. */
    Checksum addReal(double number) {
        return Double.isNaN(number) ? add("NaN") : add('d', Double.doubleToLongBits(number));
    }

    Checksum addText(byte[] utf8, int offset, int length) {
        add('t', length).crc.update(utf8, offset, length);
        return this;
    }

    Checksum addBinary(byte[] bytes, int offset, int length) {
        add('b', length).crc.update(bytes, offset, length);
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
