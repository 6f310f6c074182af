package io.fedcat.engines.duckdb;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A word, a string, a quoted name, a run of digits or a sign of DuckDB's dialect. Whatever cuts SQL text into parts does so by these.
 *
 * @param isClosed false for a string, a name or a comment that reaches to the end of the text
 */
public record SqlToken(int start, int end, String text, boolean isClosed) {
    /** Before it parses, DuckDB turns these into plain spaces wherever it believes that it is outside a string. */
    static final String OTHER_SPACES = "\\u00A0\\u2000-\\u200F\\u202F\\u205F\\u2060\\u3000\\uFEFF";

    private static final Pattern TOKEN =
            Pattern.compile("""
            (?<skipped> [\\s%1$s]++ | --[^\\n\\r]*+ )
            | [eE]'(?:[^'\\\\]++|\\\\.|'')*+'
            | '(?:[^']++|'')*+'
            | "(?:[^"]++|"")*+"
            | (?<tag>\\$(?!\\d)[\\w\\P{ASCII}]*+\\$) (?: .*? \\k<tag> | (?<openTag>.*+) )
            | (?<open> (?:[eE]?'|") .*+ )
            | \\d[\\d_]*+ (?:[eE]\\d++)?
            | [\\w\\P{ASCII}&&[^%1$s]] [\\w$\\P{ASCII}&&[^%1$s]]*+
            | /\\*
            | .
            """.formatted(OTHER_SPACES), Pattern.COMMENTS | Pattern.DOTALL);

    private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

    /** Spaces are left out, and so are comments that are closed. */
    public static List<SqlToken> allOf(String text) {
        List<SqlToken> tokens = new ArrayList<>();
        Matcher token = TOKEN.matcher(text);
        for (int at = 0; token.region(at, text.length()).lookingAt(); ) {
            int start = at;
            if (token.group().equals("/*")) {
                OptionalInt end = endOfComment(text, start);
                at = end.orElse(text.length());
                if (end.isEmpty()) {
                    tokens.add(new SqlToken(start, at, text.substring(start), false));
                }
                continue;
            }
            at = token.end();
            if (token.group("skipped") == null) {
                boolean isClosed = token.group("open") == null && token.group("openTag") == null;
                tokens.add(new SqlToken(start, at, token.group(), isClosed));
            }
        }
        return tokens;
    }

    /** Comments nest. */
    private static OptionalInt endOfComment(String text, int start) {
        Matcher mark = COMMENT_MARK.matcher(text).region(start, text.length());
        for (int depth = 0; mark.find(); ) {
            depth += mark.group().equals("/*") ? 1 : -1;
            if (depth == 0) {
                return OptionalInt.of(mark.end());
            }
        }
        return OptionalInt.empty();
    }

    public boolean is(String word) {
        return text.equalsIgnoreCase(word);
    }

    /** Whether it is this name, with quotes or without. */
    public boolean names(String name) {
        return is(name) || is(Sql.name(name));
    }

    /**
     * The name that it stands for.
     *
     * @throws QueryException if it is none
     */
    public String name() {
        if (text.startsWith("\"")) {
            return text.substring(1, text.length() - 1).replace("\"\"", "\"");
        }
        if (!Character.isLetter(text.charAt(0)) && text.charAt(0) != '_') {
            throw new QueryException("expected a name; found " + text);
        }
        return text;
    }
}
