package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a query needs of each table, so that files can be ruled out or checked before DuckDB opens them.
 *
 * <p>DuckDB tells a Java function nothing of filters. So the query is first planned against empty stand-ins for its
 * tables, and we read what the planner pushed down to each. That leaves the hard part, which is seeing through joins,
 * subqueries and constant expressions, to the planner.
 */
final class TrialPlan {
    /** Only these run. Others would conclude too much from the stand-ins being empty. */
    private static final List<String> OPTIMIZERS = List.of(
            "expression_rewriter",
            "filter_pullup",
            "filter_pushdown",
            "cte_inlining",
            "cte_filter_pusher",
            "unused_columns");

    private static final Set<String> ROW_BY_ROW = Set.of("LOGICAL_PROJECTION", "LOGICAL_FILTER");

    private static @Nullable String otherOptimizers;

    private final JsonNode plan;
    private final Schemas schemas;

    private TrialPlan(JsonNode plan, Schemas schemas) {
        this.schemas = schemas;
        this.plan = plan;
    }

    static TrialPlan of(Database database, ParsedQuery query, List<Table> tables) {
        for (Table table : tables) {
            database.execute(Sql.createTable(
                    query.schemas().nameOf(table.name()), query.schemas().columnsOf(table)));
        }
        // It stays off for the query itself too.
        String unsound = MovedOperands.misleadRewriter(query) || DateTruncation.misleadsRewriter(database, query)
                ? "expression_rewriter"
                : "";
        database.execute("SET disabled_optimizers = " + Sql.string(otherOptimizers(database) + "," + unsound));
        JsonNode plan = Trees.parse(database.text("SELECT json_serialize_plan(%s, optimize := true, skip_null := true)"
                .formatted(Sql.string(query.select()))));
        String unsafe = NamedFiles.mayReadParquet(query.tree()) ? NullTests.PUSHING_OPTIMIZERS + "," : "";
        database.execute("SET disabled_optimizers = " + Sql.string(unsafe + unsound));
        tables.forEach(table -> database.execute("DROP TABLE " + query.schemas().nameOf(table.name())));
        return new TrialPlan(plan, query.schemas());
    }

    private static synchronized String otherOptimizers(Database database) {
        if (otherOptimizers == null) {
            otherOptimizers = database.text("SELECT string_agg(name) FROM duckdb_optimizers() WHERE name NOT IN (%s)"
                    .formatted(OPTIMIZERS.stream().map(Sql::string).collect(joining(", "))));
        }
        return otherOptimizers;
    }

    boolean succeeded() {
        return !plan.path("error").asBoolean();
    }

    /** Every use of the table reads the same view, so it must have what any of them needs. */
    Need needOf(Table table, EarlyStop bet) {
        List<JsonNode> uses = Trees.nodesOfType(plan, "LOGICAL_GET").stream()
                .filter(scan -> reads(scan, table.name()))
                .toList();
        if (uses.isEmpty()) {
            // Either the query reads no row, as with DESCRIBE, or we have learnt nothing of it.
            return new Need(
                    TableScan.of(table).select(schemas.columnsOf(table)),
                    succeeded(),
                    schemas.columnsOf(table).stream()
                            .filter(NullTests::canMislead)
                            .toList());
        }
        Filter filter = new Filter.Or(
                uses.stream().map(use -> PushedFilters.of(use, table)).toList());
        long limited = Trees.nodesOfType(plan, "LOGICAL_LIMIT").stream()
                .filter(limit -> reads(sourceOf(limit), table.name()))
                .count();
        return bet.judge(new Need(
                new TableScan(table, columnsOf(uses, table), filter),
                limited == uses.size(),
                testedForNull(uses, table)));
    }

    private List<Column> testedForNull(List<JsonNode> uses, Table table) {
        if (table.sources().stream().noneMatch(Source::showsAttachedTable)) {
            return List.of();
        }
        List<Column> columns = schemas.columnsOf(table);
        // An order with a limit becomes a filter too, which nulls pass if they come first.
        boolean othersLeft = !Trees.nodesOfType(plan, "LOGICAL_FILTER").isEmpty()
                || plan.findValuesAsText("null_order").stream().anyMatch(order -> order.contains("FIRST"));
        return columnsOf(uses, table).stream()
                .filter(column -> uses.stream()
                        .anyMatch(use -> NullTests.mayReach(
                                column, columns.indexOf(column), use, PushedFilters.of(use, table), othersLeft)))
                .toList();
    }

    private List<Column> columnsOf(List<JsonNode> uses, Table table) {
        List<Column> columns = schemas.columnsOf(table);
        return uses.stream()
                .flatMap(use -> use.path("column_indexes").valueStream())
                .map(column -> column.path("index"))
                .filter(index -> index.isInt() && index.asInt() < columns.size())
                .map(index -> columns.get(index.asInt()))
                .distinct()
                .toList();
    }

    /** The nearest step below this one that does more than pass rows on. */
    private static JsonNode sourceOf(JsonNode step) {
        JsonNode child = step.path("children").path(0);
        return ROW_BY_ROW.contains(child.path("type").asText()) ? sourceOf(child) : child;
    }

    private boolean reads(JsonNode scan, TableName table) {
        JsonNode target = scan.path("function_data");
        return target.path("schema").asText().equalsIgnoreCase(schemas.of(table))
                && target.path("table").asText().equalsIgnoreCase(schemas.viewOf(table));
    }
}
