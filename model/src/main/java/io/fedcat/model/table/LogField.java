package io.fedcat.model.table;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.schema.ColumnType;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the name of a log's {@link Field} says: where in a record the value lies, and how it is written there. A name is a path in the
 * record's value, or a part such as {@code record_header(trace)}. A format may enclose either, as in {@code epoch_millis(meta.ts)}.
 * docs/tables.md has the list.
 *
 * @param path within the part. It is empty for all of it.
 */
public record LogField(Part part, String path, Format format) {
    private static final Pattern CALL = Pattern.compile("([a-z_]+)\\((.*)\\)");

    /** A key may look like a call too, as {@code weight(kg)} does, but none of these is taken for one. */
    private static final Pattern MISSPELT = Pattern.compile("(?i)(epoch|record|kafka|debezium)_\\w+\\(.*");

    public enum Part {
        VALUE,
        RECORD_KEY,
        RECORD_HEADER,
        RECORD_TIMESTAMP
    }

    public enum Format {
        PLAIN,
        EPOCH_DAYS,
        EPOCH_SECONDS,
        EPOCH_MILLIS,
        EPOCH_MICROS,
        EPOCH_NANOS,
        /** A time without an offset, which is in UTC. */
        IN_UTC,
        /** An unscaled number in two's complement, at the column's scale unless it comes with its own. */
        DEBEZIUM_DECIMAL,
        /** As Kafka's serializers of numbers write them. */
        BIG_ENDIAN,
        JSON_TEXT,
        /** Those keys of a JSON object that no column reads, as JSON text. */
        RECORD_REST;

        /** In a nested column, it applies to each value of such a kind. */
        public boolean gives(ColumnType.Kind kind) {
            return switch (this) {
                case PLAIN -> true;
                case EPOCH_DAYS, EPOCH_SECONDS, EPOCH_MILLIS, EPOCH_MICROS, EPOCH_NANOS -> isTemporal(kind);
                case IN_UTC -> kind == ColumnType.Kind.TIMESTAMPTZ;
                case DEBEZIUM_DECIMAL -> kind == ColumnType.Kind.DECIMAL;
                case BIG_ENDIAN -> kind == ColumnType.Kind.INT || kind == ColumnType.Kind.LONG;
                case JSON_TEXT, RECORD_REST -> kind == ColumnType.Kind.STRING;
            };
        }
    }

    /** Any name that is none of the other forms is a path. */
    public static LogField parse(String name) {
        if (!name.endsWith(")")) {
            return new LogField(Part.VALUE, name, Format.PLAIN);
        }
        Matcher outer = CALL.matcher(name);
        Optional<Format> format = outer.matches() ? named(Format.values(), outer.group(1)) : Optional.empty();
        String rest = format.isPresent() ? outer.group(2) : name;
        Matcher inner = CALL.matcher(rest);
        Optional<Part> part = inner.matches() ? named(Part.values(), inner.group(1)) : Optional.empty();
        return new LogField(
                part.orElse(Part.VALUE), part.isPresent() ? inner.group(2) : rest, format.orElse(Format.PLAIN));
    }

    /** What a field of this table says. A name that was chosen before there were other forms is a path, whatever it looks like. */
    public static LogField of(Table table, Field field) {
        return table.plainKeysThrough() > 0 && field.choice().since() <= table.plainKeysThrough()
                ? new LogField(Part.VALUE, field.name(), Format.PLAIN)
                : parse(field.name());
    }

    /** Readers of level 11 would take any other for a path, and find nulls. */
    public static FormatLevel levelOf(String name) {
        if (parse(name).format() == Format.RECORD_REST) {
            return FormatLevel.LEVEL_18;
        }
        return parse(name).isPath() ? FormatLevel.OLDEST : FormatLevel.LEVEL_12;
    }

    /** Every name that reads this path of a record's value. */
    public static Stream<String> namesOf(String path) {
        return Arrays.stream(Format.values())
                .filter(format -> format != Format.RECORD_REST)
                .map(format -> format == Format.PLAIN ? path : nameOf(format) + "(" + path + ")");
    }

    public static boolean isTemporal(ColumnType.Kind kind) {
        return kind == ColumnType.Kind.DATE
                || kind == ColumnType.Kind.TIME
                || kind == ColumnType.Kind.TIMESTAMP
                || kind == ColumnType.Kind.TIMESTAMPTZ;
    }

    public boolean isPath() {
        return part == Part.VALUE && format == Format.PLAIN;
    }

    /** Why no record could give a column of this type a value, if that is so. */
    public Optional<String> objection(ColumnType type) {
        ColumnType.Kind kind = type.kind();
        if (MISSPELT.matcher(path).matches()) {
            return Optional.of("a path or one of %s, which one of %s may enclose"
                    .formatted(names(Part.values()), names(Format.values())));
        }
        boolean givesInner = format != Format.JSON_TEXT
                && format != Format.RECORD_REST
                && format != Format.BIG_ENDIAN
                && type.descendants()
                        .anyMatch(inner -> format.gives(inner.type().kind()));
        if (!format.gives(kind) && !givesInner) {
            return Optional.of("a format that gives a value of the type " + type);
        }
        if (format == Format.RECORD_REST && part != Part.VALUE) {
            return Optional.of("a path of the value in record_rest()");
        }
        boolean isSound = switch (part) {
            case VALUE ->
                format != Format.BIG_ENDIAN
                        && (!path.isEmpty() || format == Format.JSON_TEXT || format == Format.RECORD_REST);
            case RECORD_KEY -> format != Format.BIG_ENDIAN || path.isEmpty();
            case RECORD_HEADER -> !path.isEmpty();
            case RECORD_TIMESTAMP ->
                path.isEmpty()
                        && format == Format.PLAIN
                        && (kind == ColumnType.Kind.TIMESTAMPTZ
                                || kind == ColumnType.Kind.TIMESTAMP
                                || kind == ColumnType.Kind.LONG);
        };
        return isSound ? Optional.empty() : Optional.of("a form that docs/tables.md lists for the type " + type);
    }

    /** The first constant of each kind has no name. */
    private static <E extends Enum<E>> Optional<E> named(E[] constants, String name) {
        return Arrays.stream(constants)
                .skip(1)
                .filter(constant -> nameOf(constant).equals(name))
                .findAny();
    }

    /** A refusal's text is replicated, so it lists only what every level has. */
    private static String names(Enum<?>[] constants) {
        return Arrays.stream(constants)
                .skip(1)
                .filter(constant -> constant != Format.RECORD_REST)
                .map(constant -> nameOf(constant) + "()")
                .collect(Collectors.joining(" "));
    }

    private static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
