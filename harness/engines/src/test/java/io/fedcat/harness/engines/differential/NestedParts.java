package io.fedcat.harness.engines.differential;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a nested column apart, since engines print whole values each in their own way. It selects every scalar inside, the size of
 * each list and map, and whether each struct is null. A map's entries go by their places, so their order counts.
 *
 * @param filter if not negative, it picks a part that must not be null
 */
record NestedParts(String column, ColumnType type, int filter) implements Query {
    private static final ScalarType INT = ColumnType.of(ColumnType.Kind.INT);

    private record Part(ColumnType type, String sql, Function<TableModel.Row, Optional<Object>> value) {
        Part then(ColumnType inner, String template, Function<Object, @Nullable Object> step) {
            return new Part(inner, template.replace("@", sql), value.andThen(found -> found.map(step)));
        }
    }

    @Override
    public String sql(Dialect dialect, String table) {
        List<Part> parts = parts(dialect);
        return "SELECT %s FROM %s%s"
                .formatted(
                        IntStream.range(0, parts.size())
                                .mapToObj(i -> parts.get(i).sql() + " AS c" + i)
                                .collect(Collectors.joining(", ")),
                        table,
                        filter < 0
                                ? ""
                                : " WHERE %s IS NOT NULL"
                                        .formatted(
                                                parts.get(filter % parts.size()).sql()));
    }

    @Override
    public List<ScalarType> types(TableModel table) {
        return parts(Dialect.DUCKDB).stream()
                .map(part -> (ScalarType) part.type())
                .toList();
    }

    @Override
    public List<List<Optional<Object>>> answer(Dialect dialect, TableModel table) {
        List<Part> parts = parts(dialect);
        return table.rows().stream()
                .map(row -> parts.stream().map(part -> part.value().apply(row)).toList())
                .filter(values ->
                        filter < 0 || values.get(filter % parts.size()).isPresent())
                .toList();
    }

    private List<Part> parts(Dialect dialect) {
        List<Part> parts = new ArrayList<>(
                List.of(new Part(ColumnType.of(ColumnType.Kind.LONG), TableModel.KEY, row -> Optional.of(row.id()))));
        add(new Part(type, column, row -> Optional.ofNullable(row.get(column))), dialect, parts);
        return parts;
    }

    private static void add(Part whole, Dialect dialect, List<Part> parts) {
        if (whole.type() instanceof NestedType.ListOf list) {
            String size =
                    dialect == Dialect.SPARK ? "array_size(@)" : dialect == Dialect.TRINO ? "cardinality(@)" : "len(@)";
            parts.add(whole.then(INT, size, value -> ((List<?>) value).size()));
            IntStream.range(0, NestedSamples.MAX_ENTRIES).forEach(i -> {
                String element = dialect == Dialect.SPARK
                        ? "try_element_at"
                        : dialect == Dialect.TRINO ? "element_at" : "list_extract";
                add(
                        whole.then(
                                list.element(),
                                element + "(@, " + (i + 1) + ")",
                                value -> i < ((List<?>) value).size() ? ((List<?>) value).get(i) : null),
                        dialect,
                        parts);
            });
        } else if (whole.type() instanceof NestedType.MapOf map) {
            add(
                    whole.then(
                            new NestedType.ListOf(0, map.key()),
                            "map_keys(@)",
                            value -> new ArrayList<>(((Map<?, ?>) value).keySet())),
                    dialect,
                    parts);
            add(
                    whole.then(
                            new NestedType.ListOf(0, map.value()),
                            "map_values(@)",
                            value -> new ArrayList<>(((Map<?, ?>) value).values())),
                    dialect,
                    parts);
        } else if (whole.type() instanceof NestedType.Struct struct) {
            parts.add(whole.then(INT, "CASE WHEN @ IS NOT NULL THEN 1 END", value -> 1));
            struct.children()
                    .forEach(field -> add(
                            whole.then(
                                    field.type(),
                                    "(@)." + field.name(),
                                    value -> ((Map<?, ?>) value).get(field.name())),
                            dialect,
                            parts));
        } else {
            parts.add(whole);
        }
    }
}
