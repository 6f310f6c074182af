package io.fedcat.statements;

import io.fedcat.engines.duckdb.QueryException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * SQL as the tokens that stand outside all brackets. That is enough to find a statement's clauses, whose text then goes to DuckDB as it
 * is. A bracketed part is one token, and comments are none.
 */
record Words(String text, List<Token> tokens) {
    /** Each of these ends within the text, or the text is refused. */
    private static final Pattern TOKEN = Pattern.compile("""
            (?<skipped> [\\s\\h\\uFEFF]++ | --[^\\n\\r]*+ )
            | [eE]'(?:[^'\\\\]++|\\\\.|'')*+'
            | '(?:[^']++|'')*+'
            | "(?:[^"]++|"")*+"
            | (?<tag>\\$(?!\\d)[\\w\\P{ASCII}]*+\\$) .*? \\k<tag>
            | [\\w\\P{ASCII}&&\\H][\\w$\\P{ASCII}&&\\H]*+
            | /\\*
            | [^'"]
            """, Pattern.COMMENTS | Pattern.DOTALL);

    private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

    record Token(int start, int end, String text) {
        boolean is(String word) {
            return text.equalsIgnoreCase(word);
        }

        /** The name that it stands for. */
        String name() {
            if (text.startsWith("\"")) {
                return text.substring(1, text.length() - 1).replace("\"\"", "\"");
            }
            if (!Character.isLetter(text.charAt(0)) && text.charAt(0) != '_') {
                throw new QueryException("expected a name; found " + text);
            }
            return text;
        }
    }

    /** @throws QueryException if a string, a comment or a bracket is not closed */
    static Words of(String text) {
        List<Token> tokens = new ArrayList<>();
        Matcher token = TOKEN.matcher(text);
        int depth = 0;
        int start = 0;
        for (int at = 0; at < text.length(); ) {
            if (!token.region(at, text.length()).lookingAt()) {
                throw new QueryException("expected the end of the string or name that begins with %.40s; found none"
                        .formatted(text.substring(at)));
            }
            String found = token.group();
            start = depth == 0 ? at : start;
            at = found.equals("/*") ? endOfComment(text, at) : token.end();
            depth += "([{".contains(found) ? 1 : ")]}".contains(found) ? -1 : 0;
            if (depth < 0) {
                throw new QueryException("expected an opening bracket for each closing one; found too few");
            }
            if (depth == 0 && token.group("skipped") == null && !found.equals("/*")) {
                tokens.add(new Token(start, at, text.substring(start, at)));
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
        Matcher token = TOKEN.matcher(text);
        int at = 0;
        for (int number = 0; token.region(at, text.length()).lookingAt(); ) {
            int end = token.group().equals("/*") ? endOfComment(text, at) : token.end();
            numbered.append(token.group().equals("?") ? " $" + ++number + " " : text.substring(at, end));
            at = end;
        }
        return numbered + text.substring(at);
    }

    /** Comments nest. */
    private static int endOfComment(String text, int start) {
        Matcher mark = COMMENT_MARK.matcher(text).region(start, text.length());
        for (int depth = 0; mark.find(); ) {
            depth += mark.group().equals("/*") ? 1 : -1;
            if (depth == 0) {
                return mark.end();
            }
        }
        throw new QueryException("expected the end of a comment; found none");
    }

    int size() {
        return tokens.size();
    }

    boolean isEmpty() {
        return tokens.isEmpty();
    }

    Token get(int index) {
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
        return dot > 0 && Character.isDigit(tokens.get(dot - 1).text.charAt(0));
    }

    Words upTo(int end) {
        return new Words(text, tokens.subList(0, end));
    }

    Words from(int first) {
        return new Words(text, tokens.subList(Math.min(first, size()), size()));
    }

    /** The parts between its commas. */
    List<Words> items() {
        List<Words> items = new ArrayList<>();
        int first = 0;
        for (int i = 0; i <= size(); i++) {
            if (i == size() || tokens.get(i).is(",")) {
                items.add(upTo(i).from(first));
                first = i + 1;
            }
        }
        return items;
    }

    /** Its text, which begins and ends with a token. */
    String sql() {
        return isEmpty() ? "" : text.substring(tokens.get(0).start, tokens.get(size() - 1).end);
    }
}
