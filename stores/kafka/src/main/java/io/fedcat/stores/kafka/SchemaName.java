package io.fedcat.stores.kafka;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How a record names its writer's schema, in a header or in the first bytes of its value. */
sealed interface SchemaName {
    /** How many bytes it takes. */
    int length();

    /** A schema that a registry has, at this path below its URL. */
    sealed interface Registered extends SchemaName {
        String path();
    }

    record Id(int id) implements Registered {
        private static final int LENGTH = 1 + Integer.BYTES;

        @Override
        public int length() {
            return LENGTH;
        }

        @Override
        public String path() {
            return "/schemas/ids/" + id;
        }
    }

    record Guid(UUID guid) implements Registered {
        private static final int LENGTH = 1 + 2 * Long.BYTES;

        @Override
        public int length() {
            return LENGTH;
        }

        @Override
        public String path() {
            return "/schemas/guids/" + guid;
        }
    }

    /** Avro's single-object encoding. */
    record Fingerprint(long fingerprint) implements SchemaName {
        private static final int LENGTH = 2 + Long.BYTES;

        @Override
        public int length() {
            return LENGTH;
        }
    }

    /** The name with which these bytes begin, if any. No JSON begins with one. */
    static @Nullable SchemaName atStartOf(byte[] bytes) {
        if (bytes.length >= Id.LENGTH && bytes[0] == 0) {
            return new Id(ByteBuffer.wrap(bytes).getInt(1));
        }
        if (bytes.length >= Guid.LENGTH && bytes[0] == 1) {
            ByteBuffer guid = ByteBuffer.wrap(bytes);
            return new Guid(new UUID(guid.getLong(1), guid.getLong(1 + Long.BYTES)));
        }
        if (bytes.length >= Fingerprint.LENGTH && bytes[0] == (byte) 0xC3 && bytes[1] == 1) {
            return new Fingerprint(
                    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(2));
        }
        return null;
    }
}
