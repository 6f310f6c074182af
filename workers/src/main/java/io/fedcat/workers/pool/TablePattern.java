package io.fedcat.workers.pool;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Table names with {@code *} for any run of characters, such as {@code tidewater.*} or {@code *.events_*}. */
public final class TablePattern {
    public static final TablePattern ALL = new TablePattern("*");

    private final String text;
    private final Pattern regex;

    private TablePattern(String text) {
        this.text = text;
        this.regex = Pattern.compile(text.replace(".", "\\.").replace("*", ".*"));
    }

    public static TablePattern parse(String text) {
        if (!text.matches("[\\w*]+\\.[\\w*]+|[\\w*]*\\*[\\w*]*")) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a table or a pattern, such as tidewater.events or 'tidewater.*'; found '%.200s'", text);
        }
        return new TablePattern(text);
    }

    boolean matches(TableName table) {
        return regex.matcher(table.toString()).matches();
    }

    /** The namespace of all the tables that match, or null if they may be in several. */
    @Nullable
    String namespace() {
        return text.matches("\\w+\\..*") ? text.substring(0, text.indexOf('.')) : null;
    }

    @Override
    public String toString() {
        return text;
    }
}
