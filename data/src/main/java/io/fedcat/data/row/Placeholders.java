package io.fedcat.data.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes what Debezium sends for a long value that PostgreSQL left out of an update. */
final class Placeholders {
    private static final String TEXT = "__debezium_unavailable_value";
    private static final byte[] BYTES = TEXT.getBytes(UTF_8);
    private static final String AS_NUMBERS = Arrays.toString(BYTES);
    private static final String AS_UUID = UUID.nameUUIDFromBytes(BYTES).toString();
    private static final String IN_BASE64 = Base64.getEncoder().encodeToString(BYTES);

    /** As text, and as the JSON of a value, an array or an hstore, with and without spaces. */
    private static final Set<String> SPELLINGS = Stream.of(
                    TEXT,
                    IN_BASE64,
                    "\"%s\"".formatted(TEXT),
                    "\"%s\"".formatted(IN_BASE64),
                    "[\"%s\"]".formatted(TEXT),
                    "[\"%s\"]".formatted(IN_BASE64),
                    "[\"%s\"]".formatted(AS_UUID),
                    AS_NUMBERS,
                    "{\"%1$s\": \"%1$s\"}".formatted(TEXT))
            .flatMap(text -> Stream.of(text, text.replace(" ", "")))
            .collect(Collectors.toUnmodifiableSet());

    private static final Set<Integer> LENGTHS =
            SPELLINGS.stream().map(String::length).collect(Collectors.toUnmodifiableSet());

    private Placeholders() {}

    /** For a value that a decoder has set in its batch. */
    static boolean isOne(BatchColumn column, int row) {
        return column instanceof BytesColumn bytes && LENGTHS.contains(bytes.length(row)) && isOne(bytes.get(row));
    }

    /** @param value as {@link Projection#fit} takes it, so before any format or type applies */
    static boolean isOne(@Nullable Object value) {
        if (value instanceof Encoded encoded) {
            return isOne(encoded.value());
        }
        if (value instanceof String text) {
            return LENGTHS.contains(text.length()) && SPELLINGS.contains(text);
        }
        if (value instanceof List<?> list) {
            return list.size() == 1
                    ? isOne(list.get(0)) || AS_UUID.equals(String.valueOf(list.get(0)))
                    : list.size() == BYTES.length
                            && IntStream.range(0, BYTES.length)
                                    .allMatch(i ->
                                            list.get(i) instanceof Number number && number.doubleValue() == BYTES[i]);
        }
        if (value instanceof Map<?, ?> map) {
            return map.size() == 1 && TEXT.equals(map.get(TEXT));
        }
        return value instanceof ByteBuffer bytes && bytes.equals(ByteBuffer.wrap(BYTES));
    }
}
