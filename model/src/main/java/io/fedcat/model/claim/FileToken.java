package io.fedcat.model.claim;

import io.fedcat.model.table.Snapshot;
import java.util.OptionalLong;

/**
 * How a file's name carries the token that it was written under: it starts with {@code t<token>-}. A commit may add
 * only files that carry its own live token, which is what lets the collector tell an orphan without a clock.
 */
public final class FileToken {
    private FileToken() {}

    public static String prefix(long token) {
        return "t" + token + "-";
    }

    /** Whether {@link #of} the path is this token. */
    public static boolean carries(String path, long token) {
        return token > 0 && Snapshot.tokenIn(path) == token;
    }

    /** The token in the last segment of {@code path}. Files that fedcat's writers did not name have none. */
    public static OptionalLong of(String path) {
        long token = Snapshot.tokenIn(path);
        return token == 0 ? OptionalLong.empty() : OptionalLong.of(token);
    }
}
