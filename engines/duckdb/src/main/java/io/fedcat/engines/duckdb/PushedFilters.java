package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Filter.Operator;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates the filters that reached one scan of a {@link TrialPlan}. */
final class PushedFilters {
    private static final Map<String, Operator> OPERATORS = Map.of(
            "COMPARE_EQUAL", Operator.EQUAL,
            "COMPARE_LESSTHAN", Operator.LESS,
            "COMPARE_LESSTHANOREQUALTO", Operator.AT_MOST,
            "COMPARE_GREATERTHAN", Operator.GREATER,
            "COMPARE_GREATERTHANOREQUALTO", Operator.AT_LEAST);

    private PushedFilters() {}

    static Filter of(JsonNode scan, Table table) {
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
            case BOOLEAN, FLOAT, DOUBLE, TIME, STRING, UUID, BINARY, NESTED -> null;
        };
    }
}
