package io.fedcat.model.table;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A place in the database that Debezium reads, as its envelopes name it.
 *
 * @param path of a number that rises from change to change, such as {@code source.lsn}. A request may leave it to the catalog.
 */
public record SourcePosition(@Omittable @Nullable String path, long position) {
    private static final Pattern PATH = Pattern.compile("source\\.\\w{1,32}");

    public SourcePosition {
        if (position < 0 || (path != null && !isOfTheSource(path))) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a position from 0 on, in a field such as source.lsn or source.ts_ms; found %d in '%.100s'",
                    position, path);
        }
    }

    public static boolean isOfTheSource(String path) {
        return PATH.matcher(path).matches();
    }
}
