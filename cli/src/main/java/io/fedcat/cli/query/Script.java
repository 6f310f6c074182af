package io.fedcat.cli.query;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL text, cut at the semicolons that end its queries.
 *
 * @param complete whether its last query has its semicolon
 */
record Script(List<String> queries, boolean complete) {
    /** One that is never closed reaches to the end of the text. */
    private static final Pattern TOKEN = Pattern.compile("""
            (?<comment> --[^\\n]* | /\\*.*?\\*/ )
            | /\\*.*
            | \\b[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?
            | '[^']*'?
            | "[^"]*"?
            | (?<tag>\\$(?:[A-Za-z_]\\w*)?\\$) .*? (?:\\k<tag>|\\z)
            | \\S
            """, Pattern.COMMENTS | Pattern.DOTALL);

    static Script of(String text) {
        List<String> queries = new ArrayList<>();
        int start = -1;
        for (Matcher token = TOKEN.matcher(text); token.find(); ) {
            if (token.group().equals(";")) {
                if (start >= 0) {
                    queries.add(text.substring(start, token.start()).strip());
                }
                start = -1;
            } else if (start < 0 && token.group("comment") == null) {
                start = token.start();
            }
        }
        if (start >= 0) {
            queries.add(text.substring(start).strip());
        }
        return new Script(List.copyOf(queries), start < 0);
    }
}
