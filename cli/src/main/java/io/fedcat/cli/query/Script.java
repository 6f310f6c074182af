package io.fedcat.cli.query;

import io.fedcat.engines.duckdb.SqlToken;
import java.util.ArrayList;
import java.util.List;

/**
 * SQL text, cut at the semicolons that end its queries.
 *
 * @param complete whether its last query has its semicolon
 */
record Script(List<String> queries, boolean complete) {
    static Script of(String text) {
        List<String> queries = new ArrayList<>();
        int start = -1;
        for (SqlToken token : SqlToken.allOf(text)) {
            if (token.is(";")) {
                if (start >= 0) {
                    queries.add(text.substring(start, token.start()).strip());
                }
                start = -1;
            } else if (start < 0) {
                start = token.start();
            }
        }
        if (start >= 0) {
            queries.add(text.substring(start).strip());
        }
        return new Script(List.copyOf(queries), start < 0);
    }
}
