package io.fedcat.model.schema;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.ColumnType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the text of a type. Case matters only in the names of fields. */
final class TypeText {
    static final int MAX_DEPTH = 32;

    private static final Pattern DECIMAL = Pattern.compile("decimal\\(\\s*(\\d{1,3})\\s*,\\s*(\\d{1,3})\\s*\\)");

    /** A name, with a decimal's parentheses if they follow. */
    private static final Pattern WORD = Pattern.compile("\\w+(\\([^)]*\\))?");

    private static final Map<String, ScalarType> PLAIN = Kind.scalars().stream()
            .filter(kind -> kind != Kind.DECIMAL)
            .map(ColumnType::of)
            .collect(Collectors.toUnmodifiableMap(ScalarType::toString, type -> type));

    private final String text;
    private int at;

    private TypeText(String text) {
        this.text = text;
    }

    static ColumnType parse(String text) {
        if (text.indexOf('<') < 0) {
            return parseScalar(text);
        }
        TypeText rest = new TypeText(text);
        ColumnType type = rest.type(0);
        if (rest.skipSpaces() < text.length()) {
            throw rest.expected("the end");
        }
        return type.numbered(new AtomicInteger()::incrementAndGet);
    }

    static ScalarType parseScalar(String name) {
        String lowerCase = name.toLowerCase(Locale.ROOT);
        ScalarType plain = PLAIN.get(lowerCase);
        if (plain != null) {
            return plain;
        }
        Matcher decimal = DECIMAL.matcher(lowerCase);
        if (!decimal.matches()) {
            throw notAScalar(name);
        }
        return ColumnType.decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
    }

    /** Voters keep a refusal's text, so they must all give the same. */
    static CatalogException notAScalar(String name) {
        return ErrorCode.MALFORMED.exception(
                "expected decimal(P,S) or one of %s; found '%.200s'", new TreeSet<>(PLAIN.keySet()), name);
    }

    private ColumnType type(int depth) {
        String name = word("a type");
        if (!take('<')) {
            return parseScalar(name);
        }
        if (depth == MAX_DEPTH) {
            throw expected("at most %s levels".formatted(MAX_DEPTH));
        }
        ColumnType type = switch (name.toLowerCase(Locale.ROOT)) {
            case "list" -> new NestedType.ListOf(0, type(depth + 1));
            case "map" -> map(depth + 1);
            case "struct" -> struct(depth + 1);
            default ->
                throw ErrorCode.MALFORMED.exception("expected list, map or struct before '<'; found '%.200s'", name);
        };
        require('>');
        return type;
    }

    private ColumnType map(int depth) {
        ScalarType key = ScalarType.require(type(depth));
        require(',');
        return new NestedType.MapOf(0, key, 0, type(depth));
    }

    private ColumnType struct(int depth) {
        List<NestedType.Child> fields = new ArrayList<>();
        do {
            String name = word("a field's name");
            require(':');
            fields.add(new NestedType.Child(0, name, type(depth)));
        } while (take(','));
        return new NestedType.Struct(fields);
    }

    private String word(String what) {
        Matcher word = WORD.matcher(text).region(skipSpaces(), text.length());
        if (!word.lookingAt()) {
            throw expected(what);
        }
        at = word.end();
        return word.group();
    }

    private void require(char sign) {
        if (!take(sign)) {
            throw expected("'" + sign + "'");
        }
    }

    private boolean take(char sign) {
        boolean found = skipSpaces() < text.length() && text.charAt(at) == sign;
        at += found ? 1 : 0;
        return found;
    }

    private int skipSpaces() {
        while (at < text.length() && Character.isWhitespace(text.charAt(at))) {
            at++;
        }
        return at;
    }

    private CatalogException expected(String what) {
        return ErrorCode.MALFORMED.exception(
                "expected %s at character %s of the type '%.200s'; found %.20s",
                what, at + 1, text, at == text.length() ? "its end" : "'" + text.substring(at) + "'");
    }
}
