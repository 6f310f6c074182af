package io.fedcat.data.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.util.Sha256;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * 64 bits by which rows of the same columns are compared, wherever they were read.
 *
 * @param places of the columns that count
 * @param floats the places where a double counts only as far as a float does, since its column has been one
 */
public record RowHash(List<Integer> places, Set<Integer> floats) {
    /** @param widened the ids of the columns that have been floats */
    public static RowHash of(Schema schema, boolean onlyKeys, Set<Integer> widened) {
        return new RowHash(
                placesOf(schema, column -> column.key() || !onlyKeys),
                Set.copyOf(placesOf(schema, column -> widened.contains(column.id()))));
    }

    private static List<Integer> placesOf(Schema schema, Predicate<Column> which) {
        return IntStream.range(0, schema.columns().size())
                .filter(place -> which.test(schema.columns().get(place)))
                .boxed()
                .toList();
    }

    public long of(List<? extends @Nullable Object> values) {
        StringBuilder line = new StringBuilder();
        for (int place : places) {
            Object value = values.get(place);
            String text = value == null
                    ? ""
                    : "="
                            + Values.text(
                                    value instanceof Double number && floats.contains(place)
                                            ? Float.valueOf(number.floatValue())
                                            : value);
            line.append(text.length()).append(':').append(text);
        }
        return ByteBuffer.wrap(Sha256.create().digest(line.toString().getBytes(UTF_8)))
                .getLong();
    }
}
