package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.engines.splits.Filter;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.util.List;

/**
 * Keeps the filters that a null may pass out of DuckDB's reader of other writers' files. That reader skips a page of one text and some
 * nulls if the bounds in the page's header show that the text fails, and then gives all the page's rows as nulls. fedcat's own pages have no bounds.
 */
final class NullTests {
    /** These give a reader filters. They are off for a query that names a file itself, since no view stands before that. */
    static final String PUSHING_OPTIMIZERS =
            "filter_pushdown,cte_filter_pusher,join_filter_pushdown,top_n,statistics_propagation";

    private NullTests() {}

    /**
     * Whether such a filter could reach a column in one scan of a {@link TrialPlan}.
     *
     * @param index the column's in its table
     * @param pushed what was understood of the scan's filters
     * @param othersLeft whether the plan has filters outside its scans, which the real plan may push further
     */
    static boolean mayReach(Column column, int index, JsonNode scan, Filter pushed, boolean othersLeft) {
        boolean isFiltered = scan.at("/table_filters/filters")
                .valueStream()
                .map(entry -> scan.path("column_indexes")
                        .path(entry.path("key").asInt())
                        .path("index"))
                .anyMatch(found -> !found.isInt() || found.asInt() == index);
        return canMislead(column) && (isFiltered || othersLeft) && !rejectsNull(pushed, column);
    }

    static boolean canMislead(Column column) {
        return column.type().kind() == ColumnType.Kind.STRING || column.type().kind() == ColumnType.Kind.BINARY;
    }

    /** The same rows. DuckDB moves no filter through a volatile expression. */
    static String shield(String scan, List<Column> columns) {
        return columns.isEmpty()
                ? scan
                : columns.stream()
                        .map(column ->
                                "CASE WHEN random() < 2 THEN %1$s END AS %1$s".formatted(Sql.name(column.name())))
                        .collect(joining(", ", "SELECT * REPLACE (", ") FROM (" + scan + ")"));
    }

    private static boolean rejectsNull(Filter filter, Column column) {
        if (filter instanceof Filter.And all) {
            return all.parts().stream().anyMatch(part -> rejectsNull(part, column));
        }
        if (filter instanceof Filter.Or any) {
            return !any.parts().isEmpty() && any.parts().stream().allMatch(part -> rejectsNull(part, column));
        }
        return filter instanceof Filter.Compare compare && compare.column().equals(column);
    }
}
