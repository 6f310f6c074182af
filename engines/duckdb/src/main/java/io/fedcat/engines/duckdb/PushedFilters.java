package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Filter.Operator;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conditions that a query puts on each table, so that files can be ruled out before DuckDB opens them.
 *
 * <p>DuckDB tells a Java function nothing of filters. So the query is first planned against empty stand-ins for its
 * tables, and we read which filters the planner pushed down to each. That leaves the hard part, which is seeing through
 * joins, subqueries and constant expressions, to the planner.
 */
final class PushedFilters {
    /** Only these run. Others would conclude too much from the stand-ins being empty. */
    private static final List<String> OPTIMIZERS =
            List.of("expression_rewriter", "filter_pullup", "filter_pushdown", "cte_inlining", "cte_filter_pusher");

    private static final Map<String, Operator> OPERATORS = Map.of(
            "COMPARE_EQUAL", Operator.EQUAL,
            "COMPARE_LESSTHAN", Operator.LESS,
            "COMPARE_LESSTHANOREQUALTO", Operator.AT_MOST,
            "COMPARE_GREATERTHAN", Operator.GREATER,
            "COMPARE_GREATERTHANOREQUALTO", Operator.AT_LEAST);

    private PushedFilters() {}

    /** A table with no entry may need all its files. */
    static Map<TableName, Filter> find(Database database, ParsedQuery query, List<Table> tables) {
        List<JsonNode> scans = Trees.nodesOfType(plan(database, query, tables), "LOGICAL_GET");
        Map<TableName, Filter> filters = new HashMap<>();
        for (Table table : tables) {
            List<Filter> uses = scans.stream()
                    .filter(scan -> reads(scan, table.name()))
                    .map(scan -> filterOf(scan, table))
                    .toList();
            if (!uses.isEmpty()) {
                // Every use of the table reads the same view, so it must have the files that any of them needs.
                filters.put(table.name(), new Filter.Or(uses));
            }
        }
        return filters;
    }

    private static JsonNode plan(Database database, ParsedQuery query, List<Table> tables) {
        for (Table table : tables) {
            database.execute("CREATE TABLE %s AS %s".formatted(Sql.name(table.name()), TableView.noRows(table)));
        }
        String others = database.text("SELECT string_agg(name) FROM duckdb_optimizers() WHERE name NOT IN (%s)"
                .formatted(OPTIMIZERS.stream().map(Sql::string).collect(joining(", "))));
        database.execute("SET disabled_optimizers = " + Sql.string(others));
        // An error comes back as JSON with no scans in it. The query itself will report it.
        JsonNode plan = Trees.parse(database.text("SELECT json_serialize_plan(%s, optimize := true, skip_null := true)"
                .formatted(Sql.string(query.select()))));
        database.execute("RESET disabled_optimizers");
        tables.forEach(table -> database.execute("DROP TABLE " + Sql.name(table.name())));
        return plan;
    }

    private static boolean reads(JsonNode scan, TableName table) {
        JsonNode target = scan.path("function_data");
        return target.path("schema").asText().equalsIgnoreCase(table.namespace())
                && target.path("table").asText().equalsIgnoreCase(table.name());
    }

    private static Filter filterOf(JsonNode scan, Table table) {
        List<Column> columns = table.schema().columns();
        List<Filter> parts = new ArrayList<>();
        for (JsonNode entry : scan.path("table_filters").path("filters")) {
            // A filter's key counts the columns that the scan reads, not those of the table.
            JsonNode index =
                    scan.path("column_indexes").path(entry.path("key").asInt()).path("index");
            if (index.isInt() && index.asInt() < columns.size()) {
                parts.add(translate(entry.path("value"), columns.get(index.asInt())));
            }
        }
        return new Filter.And(parts);
    }

    private static Filter translate(JsonNode filter, Column column) {
        return switch (filter.path("filter_type").asText()) {
            case "LEGACY_CONSTANT_COMPARISON" ->
                compare(column, OPERATORS.get(filter.path("comparison_type").asText()), filter.path("constant"));
            case "LEGACY_IN_FILTER" ->
                new Filter.Or(each(filter.path("values"), value -> compare(column, Operator.EQUAL, value)));
            case "LEGACY_CONJUNCTION_AND" ->
                new Filter.And(each(filter.path("child_filters"), part -> translate(part, column)));
            case "LEGACY_CONJUNCTION_OR" ->
                new Filter.Or(each(filter.path("child_filters"), part -> translate(part, column)));
            case "LEGACY_OPTIONAL_FILTER" -> translate(filter.path("child_filter"), column);
            default -> Filter.ANY_ROW;
        };
    }

    private static List<Filter> each(JsonNode array, Function<JsonNode, Filter> translate) {
        return array.valueStream().map(translate).toList();
    }

    private static Filter compare(Column column, @Nullable Operator operator, JsonNode constant) {
        Object value = valueOf(constant.path("value"), column.type());
        return operator == null || value == null ? Filter.ANY_ROW : new Filter.Compare(column, operator, value);
    }

    /** Null for a constant that we do not translate. */
    private static @Nullable Object valueOf(JsonNode value, ColumnType type) {
        if (!value.isIntegralNumber()) {
            return type.kind() == ColumnType.Kind.STRING ? value.textValue() : null;
        }
        long number = value.asLong();
        return switch (type.kind()) {
            case INT -> value.asInt();
            case LONG -> number;
            case DECIMAL -> BigDecimal.valueOf(number, type.scale());
            case DATE -> LocalDate.ofEpochDay(number);
            case TIMESTAMP -> LocalDateTime.ofInstant(Instant.EPOCH.plus(number, ChronoUnit.MICROS), ZoneOffset.UTC);
            case TIMESTAMPTZ -> Instant.EPOCH.plus(number, ChronoUnit.MICROS);
            default -> null;
        };
    }
}
