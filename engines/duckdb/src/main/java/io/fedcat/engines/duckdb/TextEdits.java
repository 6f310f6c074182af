package io.fedcat.engines.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Changes a query's text at the places that DuckDB's trees name. Those count bytes. */
final class TextEdits {
    record Span(int start, int end) {
        /** A node that DuckDB has made up has none. */
        static Optional<Span> of(JsonNode node) {
            JsonNode start = node.path("query_location");
            return start.isInt()
                    ? Optional.of(new Span(
                            start.asInt(),
                            start.asInt() + node.path("query_location_length").asInt()))
                    : Optional.empty();
        }
    }

    private final byte[] text;
    private final SortedMap<Span, String> edits =
            new TreeMap<>(Comparator.comparingInt(Span::start).thenComparingInt(Span::end));

    TextEdits(String sql) {
        this.text = sql.getBytes(UTF_8);
    }

    String at(Span span) {
        return new String(text, span.start(), span.end() - span.start(), UTF_8);
    }

    /** The tokens from a place to the end, with their places in the whole text, in bytes. */
    List<SqlToken> tokensFrom(int start) {
        String rest = at(new Span(start, text.length));
        List<SqlToken> tokens = new ArrayList<>();
        int bytes = start;
        int characters = 0;
        for (SqlToken token : SqlToken.allOf(rest)) {
            bytes += rest.substring(characters, token.end()).getBytes(UTF_8).length;
            characters = token.end();
            tokens.add(
                    new SqlToken(bytes - token.text().getBytes(UTF_8).length, bytes, token.text(), token.isClosed()));
        }
        return tokens;
    }

    /** From a function's name to its closing bracket. */
    Span callAt(int start) {
        int depth = 0;
        for (SqlToken token : tokensFrom(start)) {
            depth += token.is("(") ? 1 : 0;
            if (token.is(")") && --depth == 0) {
                return new Span(start, token.end());
            }
        }
        return new Span(start, text.length);
    }

    /** Spans must be equal or apart. */
    void replace(Span span, String replacement) {
        edits.put(span, replacement);
    }

    void insert(int at, String more) {
        replace(new Span(at, at), more);
    }

    String result() {
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (Map.Entry<Span, String> edit : edits.entrySet()) {
            result.append(at(new Span(copied, edit.getKey().start()))).append(edit.getValue());
            copied = edit.getKey().end();
        }
        return result + at(new Span(copied, text.length));
    }
}
