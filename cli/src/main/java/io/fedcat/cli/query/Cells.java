package io.fedcat.cli.query;

import static java.util.stream.Collectors.joining;

import io.fedcat.cli.support.Text;
import io.fedcat.data.row.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A result's values as text and as JSON. */
final class Cells {
    private static final double PLAIN_UP_TO = 1e15;

    private Cells() {}

    static String text(Object value) {
        if (value instanceof List || value instanceof Map) {
            return json(value);
        }
        if (value instanceof BigDecimal decimal) {
            return decimal.toPlainString();
        }
        // Java would write ten million as 1.0E7.
        if (value instanceof Double number && Math.abs(number) >= 1 && Math.abs(number) < PLAIN_UP_TO) {
            return BigDecimal.valueOf(number).toPlainString();
        }
        return Values.text(value);
    }

    static String jsonObject(List<?> keys, List<?> values) {
        return IntStream.range(0, keys.size())
                .mapToObj(i -> Text.json(text(keys.get(i))) + ":" + json(values.get(i)))
                .collect(joining(",", "{", "}"));
    }

    private static String json(@Nullable Object value) {
        if (value == null) {
            return "null";
        }
        if (value instanceof List<?> items) {
            return items.stream().map(Cells::json).collect(joining(",", "[", "]"));
        }
        if (value instanceof Map<?, ?> entries) {
            return jsonObject(new ArrayList<>(entries.keySet()), new ArrayList<>(entries.values()));
        }
        boolean bare =
                value instanceof Boolean || (value instanceof Number number && Double.isFinite(number.doubleValue()));
        return bare ? text(value) : Text.json(text(value));
    }
}
