package io.fedcat.statements;

import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.SqlToken;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * SQL as the tokens that stand outside all brackets. That is enough to find a statement's clauses, whose text then goes to DuckDB as it
 * is. A bracketed part is one token, and comments are none.
 */
record Words(String text, List<SqlToken> tokens) {
    /** @throws QueryException if a string, a comment or a bracket is not closed */
    static Words of(String text) {
        List<SqlToken> tokens = new ArrayList<>();
        int depth = 0;
        int start = 0;
        for (SqlToken token : SqlToken.allOf(text)) {
            if (!token.isClosed()) {
                throw new QueryException(
                        "expected the end of the string, name or comment that begins with %.40s; found none"
                                .formatted(token.text()));
            }
            start = depth == 0 ? token.start() : start;
            depth += "([{".contains(token.text()) ? 1 : ")]}".contains(token.text()) ? -1 : 0;
            if (depth < 0) {
                throw new QueryException("expected an opening bracket for each closing one; found too few");
            }
            if (depth == 0) {
                tokens.add(new SqlToken(start, token.end(), text.substring(start, token.end()), true));
            }
        }
        if (depth > 0) {
            throw new QueryException("expected a closing bracket for each opening one; found too few");
        }
        return new Words(text, tokens);
    }

    /** The text with $1, $2 and so on in the place of its question marks, which then keep their meaning if clauses change places. */
    static String numbered(String text) {
        StringBuilder numbered = new StringBuilder();
        int copied = 0;
        int number = 0;
        for (SqlToken token : SqlToken.allOf(text)) {
            if (token.is("?")) {
                numbered.append(text, copied, token.start())
                        .append(" $")
                        .append(++number)
                        .append(' ');
                copied = token.end();
            }
        }
        return numbered + text.substring(copied);
    }

    /** Whether that token is there, and is a part in parentheses. */
    boolean hasParenthesesAt(int index) {
        return index < size() && tokens.get(index).text().startsWith("(");
    }

    /** What stands between the brackets of that token. */
    Words inside(int index) {
        String part = get(index).text();
        return of(part.substring(1, part.length() - 1));
    }

    /** Without any parentheses around the whole. */
    Words bare() {
        return size() == 1 && hasParenthesesAt(0) ? inside(0).bare() : this;
    }

    /** Its text as a column's new value. No column has a default but null. */
    String asValue() {
        Words bare = bare();
        return bare.size() == 1 && bare.startsWith("DEFAULT") ? "NULL" : sql();
    }

    int size() {
        return tokens.size();
    }

    boolean isEmpty() {
        return tokens.isEmpty();
    }

    SqlToken get(int index) {
        if (index >= size()) {
            throw new QueryException("expected more after '%.200s'; found the end".formatted(sql()));
        }
        return tokens.get(index);
    }

    /** Whether it begins with these. */
    boolean startsWith(String... words) {
        return size() >= words.length
                && IntStream.range(0, words.length).allMatch(i -> tokens.get(i).is(words[i]));
    }

    /** Where the first of these keywords stands, or else the size. After a dot a word is a name, and after DISTINCT it is part of an operator. */
    int find(String... keywords) {
        return IntStream.range(0, size())
                .filter(i -> Stream.of(keywords).anyMatch(tokens.get(i)::is))
                .filter(i -> i == 0
                        || !(tokens.get(i - 1).is("DISTINCT")
                                || (tokens.get(i - 1).is(".") && !endsANumber(i - 1))))
                .findFirst()
                .orElse(size());
    }

    private boolean endsANumber(int dot) {
        return dot > 0 && Character.isDigit(tokens.get(dot - 1).text().charAt(0));
    }

    Words upTo(int end) {
        return new Words(text, tokens.subList(0, end));
    }

    Words from(int first) {
        return new Words(text, tokens.subList(Math.min(first, size()), size()));
    }

    /** The parts between its commas. The last may have one behind it too. */
    List<Words> items() {
        List<Words> items = new ArrayList<>();
        int first = 0;
        for (int i = 0; i <= size(); i++) {
            if (i == size() ? first < i || i == 0 : tokens.get(i).is(",")) {
                items.add(upTo(i).from(first));
                first = i + 1;
            }
        }
        return items;
    }

    /** Its text, which begins and ends with a token. */
    String sql() {
        return isEmpty()
                ? ""
                : text.substring(tokens.get(0).start(), tokens.get(size() - 1).end());
    }
}
