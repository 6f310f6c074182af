package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.TableNames;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Answers SHOW TABLES from the catalog. DuckDB would answer for its own database, which has only the tables that a query names. */
public final class ShowTables {
    private static final Pattern SHOW_TABLES = Pattern.compile("(?i)\\s*SHOW\\s+(ALL\\s+)?TABLES[\\s;]*");

    private ShowTables() {}

    /** Turns SHOW TABLES into a query of constants, and leaves any other SQL as it is. */
    public static String expand(String sql, Supplier<FedcatClient> catalog) {
        return SHOW_TABLES.matcher(sql).matches()
                ? TableNames.all(catalog.get())
                        .map(name -> Sql.string(name.toString()))
                        .collect(joining(",", "SELECT unnest([", "]::varchar[]) AS name ORDER BY name"))
                : sql;
    }
}
