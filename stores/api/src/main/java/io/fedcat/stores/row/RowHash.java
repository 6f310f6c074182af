package io.fedcat.stores.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.stores.Sha256;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** 64 bits by which rows of the same columns are compared, wherever they were read. */
public final class RowHash {
    private RowHash() {}

    /** @param asFloats whether a double counts only as far as a float does, since its column may have been one */
    public static long of(List<? extends @Nullable Object> values, boolean asFloats) {
        StringBuilder line = new StringBuilder();
        for (Object value : values) {
            String text = value == null
                    ? ""
                    : "="
                            + Values.text(
                                    asFloats && value instanceof Double number
                                            ? Float.valueOf(number.floatValue())
                                            : value);
            line.append(text.length()).append(':').append(text);
        }
        return ByteBuffer.wrap(Sha256.create().digest(line.toString().getBytes(UTF_8)))
                .getLong();
    }
}
