package io.fedcat.model.claim;

import io.fedcat.model.table.Snapshot;
import java.util.OptionalLong;
import java.util.regex.Matcher;

/**
 * How a file's name carries the token that it was written under: it starts with {@code t<token>-}. A commit may add
 * only files that carry its own live token, which is what lets the collector tell an orphan without a clock.
 */
public final class FileToken {
    private FileToken() {}

    public static String prefix(long token) {
        return "t" + token + "-";
    }

    /** Whether {@link #of} the path is this token. It is asked of every hand-off, so it does without the pattern. */
    public static boolean carries(String path, long token) {
        return path.startsWith(prefix(token), path.lastIndexOf('/') + 1);
    }

    /** The token in the last segment of {@code path}. Files that fedcat's writers did not name have none. */
    public static OptionalLong of(String path) {
        Matcher name = Snapshot.OWN_NAME.matcher(path).region(path.lastIndexOf('/') + 1, path.length());
        return name.lookingAt() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
    }
}
