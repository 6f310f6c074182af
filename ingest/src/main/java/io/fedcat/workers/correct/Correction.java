package io.fedcat.workers.correct;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.workers.input.InputFormat;
import java.io.InputStream;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An update or a deletion of every row that has a key. Columns go by name, and values may be given as text.
 *
 * @param key a value for each key column
 * @param set new values, or nulls, for other columns
 */
public record Correction(
        Map<String, Object> key,
        @Omittable Map<String, @Nullable Object> set,
        @Omittable boolean delete) {
    public Correction {
        if (delete != set.isEmpty()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a correction to set columns or to delete; found %s", delete ? "both" : "neither");
        }
        key = Collections.unmodifiableMap(new LinkedHashMap<>(key));
        set = Collections.unmodifiableMap(new LinkedHashMap<>(set));
    }

    /** Reads a batch, as JSON lines. */
    public static List<Correction> readAll(InputStream input) {
        // One too many is enough to have the batch refused.
        return InputFormat.jsonLines(input, Correction.class)
                .limit(Corrector.MAX_CORRECTIONS + 1)
                .toList();
    }

    public static Correction update(Map<String, Object> key, Map<String, @Nullable Object> set) {
        return new Correction(key, set, false);
    }

    public static Correction deletion(Map<String, Object> key) {
        return new Correction(key, Map.of(), true);
    }
}
