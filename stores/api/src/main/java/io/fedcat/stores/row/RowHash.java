package io.fedcat.stores.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.stores.Sha256;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** 64 bits by which rows of the same columns are compared, wherever they were read. */
public final class RowHash {
    private RowHash() {}

    public static long of(List<? extends @Nullable Object> values) {
        StringBuilder line = new StringBuilder();
        for (Object value : values) {
            String text = value == null ? "" : "=" + Values.text(value);
            line.append(text.length()).append(':').append(text);
        }
        return ByteBuffer.wrap(Sha256.create().digest(line.toString().getBytes(UTF_8)))
                .getLong();
    }
}
