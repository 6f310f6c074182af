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
        static final String ROUTE = "/schemas/guids/";
        private static final int LENGTH = 1 + 2 * Long.BYTES;

        @Override
        public int length() {
            return LENGTH;
        }

        @Override
        public String path() {
            return ROUTE + guid;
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
    static @Nullable SchemaName atStartOf(byte[] bytes, int start, int length) {
        if (length >= Id.LENGTH && bytes[start] == 0) {
            return new Id(ByteBuffer.wrap(bytes).getInt(start + 1));
        }
        if (length >= Guid.LENGTH && bytes[start] == 1) {
            ByteBuffer guid = ByteBuffer.wrap(bytes);
            return new Guid(new UUID(guid.getLong(start + 1), guid.getLong(start + 1 + Long.BYTES)));
        }
        if (length >= Fingerprint.LENGTH && bytes[start] == (byte) 0xC3 && bytes[start + 1] == 1) {
            return new Fingerprint(
                    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(start + 2));
        }
        return null;
    }
}
