package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query in the sandbox reads the tables of its cut, and nothing else. */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class SandboxIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private static final Sandbox SANDBOX = new Sandbox(1024);

    @TempDir
    static Path dir;

    static TestTable table;

    @BeforeAll
    static void fill() throws IOException {
        Files.writeString(dir.resolve("secret.csv"), "password\nhunter2\n");
        table = CATALOG.create("t.open", "note string");
        table.put(TestTable.FILES, 0, 10, id -> Map.of("note", "filed"));
        table.put(TestTable.ROWS, 10, 20, id -> Map.of("note", "stored"));
        table.put(TestTable.LOG, 20, 30, id -> Map.of("note", "logged"));
    }

    /** Each of these works outside the sandbox, which shows that the sandbox is what stops it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM read_text('DIR/secret.csv')",
                "FROM system.main.\"READ_TEXT\"('DIR/secret.csv')",
                "FROM 'DIR/secret.csv'",
                "DESCRIBE 'DIR/secret.csv'",
                "SUMMARIZE 'DIR/secret.csv'",
                "EXPLAIN ANALYZE FROM 'DIR/secret.csv'",
                "FROM glob('DIR/*')",
                "FROM query('FROM ''DIR/secret.csv''')",
                "FROM query_table('duckdb_views')",
                "FROM histogram('DIR/secret.csv', password)",
                "FROM json_execute_serialized_sql(json_serialize_sql('FROM ''DIR/secret.csv'''))",
                "SELECT json_serialize_plan('FROM ''DIR/secret.csv''')",
                "SELECT ('FROM ''DIR/secret.csv''').JSON_SERIALIZE_PLAN()",
                "SELECT list_transform(['FROM ''DIR/secret.csv'''], lambda q: json_serialize_plan(q))",
                "FROM unnest((SELECT list(password) FROM 'DIR/secret.csv'))",
                "FROM t.open ORDER BY (FROM 'DIR/secret.csv') LIMIT (SELECT count(*) FROM 'DIR/secret.csv')",
                "VALUES ((FROM 'DIR/secret.csv'))",
                "PIVOT 'DIR/secret.csv' ON password IN ('hunter2') USING count(*)",
                "FROM (WITH \"DIR/secret.csv\" AS (SELECT 1) SELECT 1), \"DIR/secret.csv\"",
                "WITH \"DIR/secret.csv\" AS (FROM \"DIR/secret.csv\") FROM \"DIR/secret.csv\"",
                "WITH RECURSIVE pg_settings AS (SELECT name FROM pg_settings UNION SELECT 'x') FROM pg_settings",
                "FROM read_parquet('FILE')",
                "FROM parquet_metadata('FILE')",
                "FROM duckdb_settings()",
                "FROM duckdb_variables(), t.open",
                "FROM duckdb_views",
                "FROM system.pg_catalog.pg_settings",
                "SELECT count(*) FROM (SELECT sum(1) EXPORT_STATE)",
                "SELECT list_aggregate([1], 'su' || 'm')",
                "FROM enable_logging()",
                "SHOW DATABASES",
                "SELECT current_setting('temp_directory')",
                "SELECT getvariable('allowed_files') FROM t.open"
            })
    void refusesEveryOtherWayToData(String attack) {
        String sql = attack.replace("DIR", dir.toString())
                .replace("'FILE'", Sql.string(table.files().get(0).toString().replace("[", "[[]")));

        assertThatThrownBy(() -> query(sql))
                .isInstanceOf(QueryException.class)
                .hasMessageNotContaining("Permission Error");
        CATALOG.query(sql);
    }

    @Test
    void refusesAForbiddenFunctionThatAStringNames() {
        for (String call : List.of("list_aggregate(l, 'Combine_Aggr')", "l.aggregate('combine_aggr')")) {
            assertThatThrownBy(() -> query("SELECT " + call + " FROM (SELECT [1] AS l)"))
                    .hasMessageContaining("combine_aggr is not allowed");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "temp.events",
                "System.events",
                "memory.events",
                "information_schema.tables",
                "pg_catalog.pg_settings"
            })
    void aTableIsTheCatalogsAlsoWhereDuckDbHasAUseForItsNamespace(String name) {
        CATALOG.create(name).put(TestTable.LOG, 0, 2, id -> Map.of());
        String spaced = '"' + name.replace(".", "\" /* . */ . ");
        String sql = "SELECT '%1$s', count(%1$s.id), (SELECT max(id) FROM %2$s) FROM %1$s".formatted(name, spaced);

        assertThat(query(sql)).containsExactly(row(name, 2L, 1L)).isEqualTo(CATALOG.query(sql));
        assertThat(query("DESCRIBE " + name)).hasSize(1);
        assertThat(query("EXPLAIN FROM " + name)).isNotEmpty();
        String prepared = "FROM %s WHERE id = ?".formatted(name);
        assertThat(engine().describe(prepared, CATALOG.newest()).parameterTypes())
                .containsExactly("BIGINT");
        assertThat(query(engine().withParameters(prepared, List.of("1")))).containsExactly(row(1L));
    }

    @Test
    void aColumnMayBeQualifiedByANamespaceThatDuckDbUses() {
        CATALOG.create("temp.star").put(TestTable.LOG, 1, 2, id -> Map.of());
        CATALOG.create("temp.temp").put(TestTable.LOG, 1, 2, id -> Map.of());

        assertThat(query("SELECT k FROM (SELECT * RENAME (temp.star.id AS k) FROM temp.star"
                        + " UNION ALL BY NAME SELECT 2 AS k) ORDER BY k"))
                .containsExactly(row(1L), row(2L));
        assertThat(query("SELECT * EXCLUDE (temp.star.id) FROM temp.star, (SELECT 7::BIGINT AS other)"))
                .containsExactly(row(7L));
        assertThat(query("SELECT temp.temp.id FROM temp.star JOIN temp.temp ON temp.star.id = temp.temp.id"
                        + " ORDER BY temp.star.id"))
                .containsExactly(row(1L));
    }

    @Test
    void aTableInRecurringIsNotARecursiveClauseOfItsName() {
        CATALOG.create("recurring.r").put(TestTable.LOG, 1, 2, id -> Map.of());

        assertThat(query("WITH RECURSIVE r(id) AS (SELECT 9::BIGINT UNION SELECT id + 10 FROM recurring.r"
                        + " WHERE id < 50) FROM r ORDER BY id"))
                .containsExactly(row(9L), row(11L));
    }

    @Test
    void refusesANameThatCouldBeATablesColumnOrAStructsField() {
        CATALOG.create("temp.s").put(TestTable.LOG, 1, 2, id -> Map.of());

        for (String sql : List.of(
                "SELECT (SELECT temp.s.id FROM (SELECT {'id': 7} AS s) AS temp) FROM temp.s",
                "SELECT (SELECT temp.s.id FROM (SELECT {'s': {'id': 7}} AS temp)) FROM temp.s",
                "SELECT list_transform([{'s': {'id': 7}}], lambda temp: temp.s.id) FROM temp.s")) {
            assertThatThrownBy(() -> query(sql), sql).hasMessageContaining("Give the table an alias");
        }
        assertThat(query("SELECT (SELECT a.id) FROM temp.s AS a")).containsExactly(row(1L));
    }

    @Test
    void tablesWhoseNamesDifferOnlyInCaseAreTwoTables() {
        CATALOG.create("x.t1").put(TestTable.FILES, 0, 2, id -> Map.of());
        CATALOG.create("x.T1").put(TestTable.FILES, 5, 8, id -> Map.of());

        assertThat(query("SELECT (SELECT max(id) FROM x.t1 WHERE id < 3), (SELECT count(*) FROM x.T1 WHERE id > 5)"))
                .containsExactly(row(1L, 2L));
    }

    @Test
    void refusesAStatementInsideAQuery() {
        String sql = "WITH x AS (COPY (SELECT 1) TO '%s/written.csv') FROM x".formatted(dir);

        assertThatThrownBy(() -> query(sql)).hasMessageContaining("expected only SELECTs");
        assertThatThrownBy(() -> engine().describe(sql, CATALOG.newest()))
                .hasMessageContaining("expected only SELECTs");
        assertThat(dir.resolve("written.csv")).doesNotExist();
    }

    /** The second layer, which matters only if the first has missed something. */
    @Test
    void duckDbItselfReachesOnlyTheAllowedFiles() throws IOException {
        Path allowed = Files.writeString(dir.resolve("allowed.csv"), "a\nb\n");
        try (Database database = Database.open(SqlOptions.forThreads(1))) {
            database.allowFiles(allowed.toString());
            database.confine(database.needs(SANDBOX, Set.of()));

            assertThat(database.text("SELECT content FROM read_text('%s')".formatted(allowed)))
                    .isEqualTo("a\nb\n");
            assertThatThrownBy(() -> database.text("FROM read_text('%s/secret.csv')".formatted(dir)))
                    .hasMessageContaining("Permission Error");
        }
    }

    @Test
    void aQueryRunsConfined() {
        assertThatThrownBy(() -> new SqlEngine(CATALOG.stores(), new SqlOptions(1, 32), new Sandbox(1))
                        .query("SELECT md5(range::varchar) FROM range(1500000) ORDER BY 1", CATALOG.newest())
                        .toList())
                .hasMessageContaining("max_temp_directory_size");
        assertThat(new SqlEngine(CATALOG.stores(), new SqlOptions(1, 32), SANDBOX)
                        .query(
                                "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY md5(range::varchar)) n FROM range(1500000))",
                                CATALOG.newest())
                        .toList())
                .containsExactly(row(1_500_000L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT note, count(*) FROM t.open GROUP BY ALL ORDER BY ALL",
                "WITH A AS (FROM t.open), b AS (FROM a) SELECT (SELECT count(*) FROM b) FROM A LIMIT 1",
                "WITH RECURSIVE up(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM up WHERE n < 3) FROM up",
                "WITH a AS (SELECT 1) FROM a UNION ALL FROM a",
                "FROM range(2), unnest([1]), (VALUES (3)) ORDER BY ALL",
                "PIVOT t.open ON note IN ('filed', 'logged') USING sum(id)",
                "SELECT sum(id) OVER (ORDER BY id), 1::decimal(4, 2), {'type': 'X_NODE'} FROM t.open ORDER BY id",
                "SELECT list_aggregate(l, 'sum'), l.aggregate('string_agg', '-'), list_sum(l) FROM (SELECT [1, 2] AS l)",
                "DESCRIBE t.open"
            })
    void ordinaryQueriesGiveTheSameAnswers(String sql) {
        assertThat(query(sql)).isNotEmpty().isEqualTo(CATALOG.query(sql));
    }

    @Test
    void describesAQueryAndFillsInItsParameters() {
        String sql = "SELECT 'é?' AS mark, id /* ? */ FROM t.open WHERE id > ? AND note = ? ORDER BY id";

        Description description = engine().describe(sql, CATALOG.newest());

        assertThat(description.columns())
                .containsExactly(new ResultColumn("mark", "VARCHAR"), new ResultColumn("id", "BIGINT"));
        assertThat(description.parameterTypes()).containsExactly("BIGINT", "VARCHAR");
        assertThat(query(engine().withParameters(sql, List.of("8", "'filed'")))).containsExactly(row("é?", 9L));
        assertThatThrownBy(() -> engine().withParameters(sql, List.of("8"))).hasMessageContaining("found 1 values");
    }

    private static SqlEngine engine() {
        return new SqlEngine(CATALOG.stores(), SqlOptions.forThreads(2), SANDBOX);
    }

    private static List<List<@Nullable Object>> query(String sql) {
        return engine().query(sql, CATALOG.newest()).toList();
    }
}
