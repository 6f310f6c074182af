package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers SHOW TABLES from the catalog. DuckDB would answer for its own database, which has only the tables that a query names. */
public final class ShowTables {
    public static final List<QueryResult.ResultColumn> COLUMNS =
            List.of(new QueryResult.ResultColumn("name", "VARCHAR"));

    private static final Pattern SHOW_TABLES = Pattern.compile("(?i)\\s*SHOW\\s+(ALL\\s+)?TABLES[\\s;]*");

    private ShowTables() {}

    public static boolean is(String sql) {
        return SHOW_TABLES.matcher(sql).matches();
    }

    /** Turns SHOW TABLES into a query of constants, and leaves any other SQL as it is. */
    public static String expand(String sql, Supplier<FedcatClient> catalog, @Nullable Long version) {
        if (!is(sql)) {
            return sql;
        }
        requireNewest(version);
        return queryOf(TableNames.all(catalog.get()));
    }

    public static String queryOf(Stream<TableName> names) {
        return names.map(name -> Sql.string(name.toString()))
                .collect(joining(",", "SELECT unnest([", "]::varchar[]) AS name ORDER BY name"));
    }

    /**
     * @param version the version that the caller asks for; null for the newest
     * @throws QueryException if there is one, since the catalog lists only the tables that exist now
     */
    public static void requireNewest(@Nullable Long version) {
        if (version != null) {
            throw new QueryException(
                    ("tables can be listed only at the newest version, and not at %s. List them without a"
                                    + " version. DESCRIBE and queries work at any retained version")
                            .formatted(version));
        }
    }
}
