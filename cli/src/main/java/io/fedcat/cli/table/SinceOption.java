package io.fedcat.cli.table;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.SourcePosition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the values of a column begin in a field that Debezium has used for another. */
final class SinceOption {
    /** A number, or PostgreSQL's own notation for a place in its log. */
    private static final Pattern FORM =
            Pattern.compile("(?:([\\w.]+)=)?(?:(\\d{1,18})|(\\p{XDigit}{1,7})/(\\p{XDigit}{1,8}))");

    @Option(
            names = "--since",
            paramLabel = "[FIELD=]POSITION",
            description =
                    "For a field of Debezium's that another column has had: a place in the source between that drop and this add,"
                            + " such as 0/16B3748 or source.ts_ms=1767225600000. Earlier changes read as null. The default FIELD is that of the"
                            + " table's order if it lies in 'source', and otherwise source.ts_ms.")
    private @Nullable String text;

    @Nullable
    SourcePosition position() {
        if (text == null) {
            return null;
        }
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a position such as 23803720, 0/16B3748 or source.ts_ms=1767225600000; found '%.100s'",
                    text);
        }
        if (parts.group(2) != null) {
            return new SourcePosition(parts.group(1), Long.parseLong(parts.group(2)));
        }
        return new SourcePosition(
                parts.group(1) == null ? "source.lsn" : parts.group(1),
                (Long.parseLong(parts.group(3), 16) << Integer.SIZE) + Long.parseLong(parts.group(4), 16));
    }
}
