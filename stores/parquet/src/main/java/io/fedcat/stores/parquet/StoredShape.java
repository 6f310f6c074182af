package io.fedcat.stores.parquet;

import io.fedcat.data.row.DuckDbText;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How DuckDB reads a field of an attached file.
 *
 * @param type the one that it is to read the field as
 * @param conversion makes SQL for the column's value out of SQL for that
 */
record StoredShape(String type, Optional<UnaryOperator<String>> conversion) {
    /** A struct that shares no field with its column is read with one under this name, which tells where its nulls are. */
    static final String WITNESS = "any:field";

    static StoredShape plain(ColumnType type) {
        return new StoredShape(DuckDbText.type(type), Optional.empty());
    }

    /** Plain numbers of nanoseconds, which are cut off. */
    static StoredShape inNanos(ColumnType type) {
        String fromMicros = type.kind() == ColumnType.Kind.TIME
                ? "TIME '00:00' + to_microseconds"
                : type.kind() == ColumnType.Kind.TIMESTAMPTZ ? "make_timestamptz" : "make_timestamp";
        return new StoredShape("bigint", Optional.of(value -> "%s(%s // 1000)".formatted(fromMicros, value)));
    }

    /** A struct that has only the {@link #WITNESS}. */
    static StoredShape ofNulls(ColumnType struct) {
        String nulls =
                "CAST({'%s': NULL} AS %s)".formatted(struct.children().get(0).name(), DuckDbText.type(struct));
        return new StoredShape(
                "STRUCT(\"%s\" varchar)".formatted(WITNESS), Optional.of(value -> unlessNull(value, nulls)));
    }

    /** @param parts one for each of the type's children */
    static StoredShape of(ColumnType type, List<StoredShape> parts) {
        if (parts.stream().allMatch(part -> part.conversion.isEmpty())) {
            return plain(type);
        }
        StoredShape first = parts.get(0);
        // Each lambda within this one has fewer descendants.
        String item = "\"item:%s\"".formatted(type.descendants().count());
        if (type instanceof NestedType.ListOf) {
            return new StoredShape(
                    first.type + "[]",
                    Optional.of(
                            value -> "list_transform(%s, lambda %s: %s)".formatted(value, item, first.valueOf(item))));
        }
        if (type instanceof NestedType.MapOf) {
            return new StoredShape(
                    "MAP(%s, %s)".formatted(first.type, parts.get(1).type),
                    Optional.of(value -> "map_from_entries(list_transform(%s, lambda %s: %s))"
                            .formatted(lastEntries(value, type), item, packed(type, parts, item))));
        }
        return new StoredShape(
                "STRUCT(%s)".formatted(each(type, parts, (name, part) -> "\"%s\" %s".formatted(name, part.type))),
                Optional.of(value -> unlessNull(value, packed(type, parts, value))));
    }

    /** A value in which a map may repeat a key. Parquet says that the last entry counts, and DuckDB casts no such map. */
    static StoredShape withRepeatedKeys(ColumnType type) {
        StoredShape shape = of(
                type,
                type.children().stream()
                        .map(child -> withRepeatedKeys(child.type()))
                        .toList());
        return type instanceof NestedType.MapOf && shape.conversion.isEmpty()
                ? new StoredShape(
                        shape.type, Optional.of(value -> "map_from_entries(%s)".formatted(lastEntries(value, type))))
                : shape;
    }

    private static String lastEntries(String map, ColumnType type) {
        return """
                CASE WHEN list_unique(map_keys(%1$s)) = cardinality(%1$s) THEN map_entries(%1$s)
                ELSE list_filter(map_entries(%1$s), lambda "entry:%2$s", "place:%2$s":
                    NOT list_contains(map_keys(%1$s)["place:%2$s" + 1:], struct_extract("entry:%2$s", 'key'))) END""".formatted(map, type.descendants().count());
    }

    String valueOf(String stored) {
        return conversion.map(convert -> convert.apply(stored)).orElse(stored);
    }

    private static String packed(ColumnType type, List<StoredShape> parts, String value) {
        return "{%s}"
                .formatted(each(
                        type,
                        parts,
                        (name, part) -> "'%s': %s"
                                .formatted(name, part.valueOf("struct_extract(%s, '%s')".formatted(value, name)))));
    }

    private static String each(ColumnType type, List<StoredShape> parts, BiFunction<String, StoredShape, String> sql) {
        return IntStream.range(0, parts.size())
                .mapToObj(i -> sql.apply(type.children().get(i).name(), parts.get(i)))
                .collect(Collectors.joining(", "));
    }

    private static String unlessNull(String value, String result) {
        return "CASE WHEN %s IS NOT NULL THEN %s END".formatted(value, result);
    }
}
