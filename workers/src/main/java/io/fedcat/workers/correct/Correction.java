package io.fedcat.workers.correct;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An update or a deletion of every row that has a key. Columns go by name, and values may be given as text. Applying a
 * correction twice leaves the same rows as applying it once.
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

    public static Correction update(Map<String, Object> key, Map<String, @Nullable Object> set) {
        return new Correction(key, set, false);
    }

    public static Correction deletion(Map<String, Object> key) {
        return new Correction(key, Map.of(), true);
    }
}
