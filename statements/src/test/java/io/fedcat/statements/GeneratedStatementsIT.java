package io.fedcat.statements;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.Sql;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Statements that are put together from awkward parts must leave the rows that DuckDB leaves, and be refused where DuckDB refuses them. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class GeneratedStatementsIT {
    private static final List<String> COLUMNS = List.of(
            "id long",
            "n long",
            "d decimal(20,2)",
            "s string",
            "u string",
            "b list<binary>",
            "l list<long>",
            "p struct<a:int,b:string>");
    private static final String ALL = "SELECT t::varchar FROM n.t ORDER BY 1";
    private static final String FIRST_ROWS = "INSERT INTO n.t (id, s) VALUES (1, 'sql'), (2, 'steel'), (3, NULL)";
    private static final List<String> GAPS =
            List.of(" ", " ", " ", "\n", "/**/", " /* ; /* WHERE */ FROM */ ", " -- ; FROM\r");
    private static final Map<String, List<String>> VALUES = new TreeMap<>(Map.of(
            "n", List.of("9007199254740993", "1e3", "'007'", "2.5", "DEFAULT", "-4", "(SELECT max(id) FROM n.t)"),
            "d", List.of("12345678901234567.89", "1e3", "1", "'2.505'", "NULL"),
            "s",
                    List.of(
                            "1",
                            "2.50",
                            "'007'",
                            "true",
                            "e'it\\'s; FROM'",
                            "$a$ ' $a$",
                            "DATE '2027-01-09'",
                            "(DEFAULT)"),
            "b", List.of("['abcd']", "['\\xFF'::blob]", "[]", "NULL"),
            "l", List.of("[9007199254740993]", "[1e3]", "[1.5, NULL]", "'[1]'", "'[2]'::json", "['3']"),
            "p", List.of("{a: 1, b: 2.50}", "{B: 'x'}", "row(2, 'y')", "{b: 1, a: '3'}", "NULL")));
    private static final List<String> ASSIGNMENTS = List.of(
            "u = to_json(@)",
            "u = @::varchar",
            "u = @.to_json()",
            "u = (SELECT @::varchar)",
            "(id, u) = (@.id + 1, 'x')",
            "u = COLUMNS('^[su]$'), id = 7",
            "u = unnest(['a'])",
            "id = row_number() OVER ()",
            "id = max(@.id)",
            "u = @.s ,");
    private static final List<String> CONDITIONS = List.of(
            "",
            "WHERE @::varchar LIKE '%sql%'",
            "WHERE n.t.id = 2",
            "WHERE @.id > 1",
            "WHERE COLUMNS(*) IS NOT NULL",
            "WHERE @ IN (SELECT o FROM n.t o WHERE id < 3)",
            "WHERE @.id = (SELECT min(n.t.id) FROM n.t)",
            "# (VALUES (2)) v(t) WHERE t = id",
            "# (VALUES (2)) v(k) WHERE k = id AND @::varchar NOT LIKE '%origin%'",
            "# (SELECT @.id AS k) WHERE k = 1");

    @TempDir
    private Path dir;

    private final Stores stores = new Stores();
    private final SqlEngine engine = new SqlEngine(stores, SqlOptions.forThreads(4));
    private final Random random = new Random(1);
    private LocalCluster cluster;
    private FedcatClient client;
    private Statements statements;
    private Connection model;

    @BeforeEach
    void start() throws SQLException {
        cluster = LocalCluster.in(dir.resolve("cluster")).inMemory().start();
        client = FedcatClient.connect(cluster.clientOptions());
        statements = new Statements(
                client,
                engine,
                table -> WorkerContext.of(client, stores, table, "ana").withListener(event -> {}));
        List<ColumnSpec> columns = COLUMNS.stream()
                .map(column -> column.split(" ", -1))
                .map(words -> new ColumnSpec(words[0], ColumnType.parse(words[1]), false))
                .toList();
        SourceSpec files = SourceSpec.files("files", dir.resolve("files").toString());
        client.submit(Commit.of("ana", new CreateTable(TableName.parse("n.t"), columns, List.of(files))))
                .join()
                .orThrow();
        model = DriverManager.getConnection("jdbc:duckdb:");
        inModel(columns.stream()
                .map(column -> column.name() + " " + Sql.type(column.type()))
                .collect(joining(", ", "CREATE SCHEMA n; CREATE TABLE n.t (", ")")));
    }

    @AfterEach
    void stop() throws SQLException {
        try (LocalCluster nodes = cluster;
                FedcatClient open = client;
                Stores own = stores) {
            model.close();
        }
    }

    @Test
    void insertsAgree() throws SQLException {
        compare("INSERT INTO n.t DEFAULT VALUES");
        compare("INSERT INTO n.t BY NAME SELECT 1 AS id, 2 AS id");
        for (int i = 0; i < 60; i++) {
            List<String> columns = VALUES.keySet().stream()
                    .filter(name -> name.equals("s") || random.nextBoolean())
                    .toList();
            String rows = Stream.generate(
                            () -> columns.stream().map(this::valueOf).collect(joining("," + pick(GAPS), "(", ")")))
                    .limit(1 + random.nextInt(3))
                    .collect(joining(", "));
            String query = pick(List.of("VALUES %s", "VALUES %s", "VALUES %s,", "(VALUES %s)", "VALUES %s LIMIT 2"))
                    .formatted(rows);
            compare(spaced(
                    "INSERT", "INTO", "n.t", pick(List.of("", "AS x")), "(" + String.join(", ", columns) + ")", query));
        }
    }

    @Test
    void updatesAndDeletesAgree() throws SQLException {
        compare(FIRST_ROWS);
        compare("UPDATE n.t SET d = (SELECT n.t.id FROM (SELECT {id: 9} AS t) n)");
        compare("WITH o AS (SELECT {id: 8} AS t) UPDATE n.t SET d = (SELECT n.t.id FROM o n)");
        for (int i = 0; i < 60; i++) {
            if (i % 3 == 0) {
                compare("DELETE FROM n.t");
                compare(FIRST_ROWS);
            }
            String alias = pick(List.of("", "", "AS \"a b\"", "x"));
            String column = pick(List.copyOf(VALUES.keySet()));
            String condition = CONDITIONS.get(i % CONDITIONS.size());
            String sql = i % 3 == 2
                    ? spaced("DELETE", "FROM", "n.t", alias, condition.replace("#", "USING"))
                    : spaced(
                            "UPDATE",
                            "n.t",
                            alias,
                            "SET",
                            column,
                            "= " + valueOf(column),
                            ",",
                            pick(ASSIGNMENTS),
                            condition.replace("#", "FROM"));
            compare(sql.replace("@", alias.isEmpty() ? "t" : alias.replace("AS ", "")));
        }
    }

    @Test
    void whatDuckDbWouldDropOrGarbleIsKeptOrRefused() {
        statements.execute("INSERT INTO n.t (p) VALUES ({a: 1}), ('{\"A\": 2, \"B\": \"caf\\u00e9\\n\"}')");
        statements.executeBatch(
                "INSERT INTO n.t (p) VALUES (?)", List.of(List.of("'{\"a\": 3, \"b\": \"\\t\"}'")), saved -> {});
        Map.of(
                        "UPDATE n.t SET p = {a: 1, c: 2}",
                        "found 'c'",
                        "UPDATE n.t SET p = '{\"c\": 2}'::json",
                        "found 'c'",
                        "INSERT INTO n.t (l) SELECT l FROM n.t UNION ALL SELECT * FROM (SELECT s FROM n.t)",
                        "Cast it yourself",
                        "INSERT INTO n.t (l) SELECT l FROM n.t UNION ALL SELECT DISTINCT s FROM n.t",
                        "Cast it yourself")
                .forEach((sql, cause) ->
                        assertThatThrownBy(() -> statements.execute(sql)).hasMessageContaining(cause));
        assertThat(query("SELECT p.b FROM n.t ORDER BY p.a")).containsExactly(null, "café\n", "\t");
        statements.execute("UPDATE n.t SET u = (SELECT to_json(r) FROM (SELECT unnest(t)) r)");
        assertThat(query("SELECT DISTINCT len(json_keys(u)) FROM n.t")).containsExactly((long) COLUMNS.size());
    }

    @Test
    void aJsonNullIsNoValueOfANestedColumn() {
        statements.execute(
                "INSERT INTO n.t (l, p, s) SELECT j->'a', j->'a', j->'a' FROM (SELECT '{\"a\": null}'::json AS j)");

        assertThat(query("SELECT s FROM n.t WHERE l IS NULL AND p IS NULL")).containsExactly("null");
    }

    @Test
    void aStarOfTheChangedTableHasItsColumnsAlone() throws SQLException {
        compare(FIRST_ROWS);
        for (String subquery : List.of(
                "SELECT t.*",
                "SELECT 'é', \"T\" . /* * */ *, t::varchar",
                "SELECT t.* EXCLUDE u",
                "SELECT t.* EXCLUDE t.u",
                "SELECT t.* EXCLUDE (u, d) REPLACE (id + 1 AS id)",
                "SELECT t.* EXCEPT (u)",
                "SELECT t.* EXCEPT (FROM n.t WHERE id = 1)",
                "SELECT t.* RENAME (id AS k)",
                "SELECT t.* LIKE '%n%'",
                "SELECT COLUMNS(t.*)::varchar",
                "SELECT t.* FROM (SELECT t.*) t",
                "WITH t AS (SELECT t.*) SELECT t.* FROM t",
                "SELECT t.* FROM n.t ORDER BY id LIMIT 1")) {
            compare("UPDATE n.t SET u = (SELECT md5(r::varchar) FROM (%s) r)".formatted(subquery));
        }
        compare("DELETE FROM n.t x WHERE EXISTS (SELECT x.* INTERSECT FROM n.t WHERE id = 2)");
        assertThat(query(ALL)).hasSize(2);
    }

    @Test
    void jsonTextKeepsItsEscapesWhereDuckDbCastsItUnasked() throws IOException {
        String json = "{\"a\": 1, \"b\": \"é'\\n\\u00e9\\ud83d\\ude00\\u0022\\\\n\\u005c\\\"\\/\\t\"}";
        String text = "'" + json.replace("'", "''") + "'";
        Path file = Files.writeString(dir.resolve("a.csv"), "s\n\"" + json.replace("\"", "\"\"") + "\"\n");
        SoftAssertions softly = new SoftAssertions();
        String union = "INSERT INTO n.t (p) SELECT p FROM n.t UNION ALL ";
        for (String sql : List.of(
                "UPDATE n.t SET u = 'é', p = coalesce(p, @)",
                "UPDATE n.t SET p = coalesce(p, ?)",
                "UPDATE n.t SET p = coalesce(p, $$" + json + "$$)",
                "UPDATE n.t SET p = CASE WHEN id = 1 THEN @ ELSE p END",
                "UPDATE n.t SET p = [p, @][2]",
                "UPDATE n.t SET p = [{a: 1, b: 'x'}, @][2]",
                "UPDATE n.t SET p = ifnull(p, @)",
                "UPDATE n.t SET p = if(id = 1, @, p)",
                "UPDATE n.t SET p = s WHERE s::json::struct(a int, b varchar) = s",
                "INSERT INTO n.t (p) FROM (VALUES (NULL::struct(a int, b varchar)), (@))",
                union + "SELECT @",
                union + "SELECT t.s FROM n.t",
                union + "SELECT (s || ' ')::varchar FROM n.t",
                union + "SELECT CAST(s AS text) AS x FROM n.t",
                union + "SELECT (s) || (' ') FROM n.t",
                union + "SELECT [s][1] FROM n.t",
                union + "SELECT s.trim() FROM n.t",
                union + "SELECT max(s) FROM n.t",
                union + "SELECT s FROM n.t GROUP BY s",
                union + "SELECT CASE WHEN id = 1 THEN s END FROM n.t",
                union + "BY NAME SELECT p FROM (SELECT s AS p FROM n.t)",
                union + "SELECT s FROM '" + file + "'",
                union + "SELECT a.s FROM '" + file + "' WHERE s IN (SELECT a.s FROM '" + file + "')",
                union + "SELECT s FROM '" + file + "' UNION ALL SELECT NULL::struct(a int, b varchar) AS s",
                union + "SELECT s FROM query_table('" + file + "')",
                union + "SELECT b.s FROM '" + file + "' b",
                union + "SELECT s FROM '" + file + "' WHERE filename LIKE '%.csv'",
                union + "SELECT s FROM read_csv('" + file + "', header = true) WHERE filename LIKE '%.csv'",
                union + "SELECT s FROM read_csv('" + file + "', header = true) WITH ORDINALITY",
                union + "SELECT c.s FROM read_csv('" + file + "', header = true) c")) {
            statements.execute("DELETE FROM n.t");
            statements.execute("INSERT INTO n.t (id, s) VALUES (1, %s)".formatted(text));
            softly.assertThatCode(() -> statements.executeBatch(
                            sql.replace("@", text),
                            List.of(sql.contains("?") ? List.of(text) : List.of()),
                            saved -> {}))
                    .as(sql)
                    .doesNotThrowAnyException();
            softly.assertThat(query("SELECT p.b FROM n.t WHERE p IS NOT NULL"))
                    .as(sql)
                    .containsExactly("é'\né😀\"\\n\\\"/\t");
        }
        softly.assertAll();
    }

    @Test
    void aQueryWhoseCastsCannotBeSeenIsRefused() throws IOException {
        Path file = Files.writeString(dir.resolve("b.csv"), "s\n[1]\n");
        String read = " UNION ALL SELECT read_csv.s FROM read_csv('%s', header = true)".formatted(file);
        assertThatThrownBy(() -> statements.execute("INSERT INTO n.t (l) SELECT [2]" + read + read))
                .hasMessageContaining("an alias");
    }

    @Test
    void anExplicitCastOfTextIsDuckDbs() throws SQLException {
        compare("INSERT INTO n.t (s) VALUES ('[7]')");
        compare("INSERT INTO n.t (l, u, n) SELECT s::bigint[] AS x, x AS y, Y[1] FROM n.t");
        compare("UPDATE n.t SET l = cast_to_type(s, l)");
        compare("UPDATE n.t SET u = array_to_string(s::varchar[], ',')");
    }

    @Test
    void aBatchOfValuesIsOneCommitUnlessItReadsItsTable() {
        List<List<String>> runs = List.of(List.of("1"), List.of("'x'"));
        assertThatThrownBy(() -> statements.executeBatch(
                        "INSERT INTO n.t (id, s) VALUES (?, 'from the table')", runs, saved -> {}))
                .hasMessageContaining("'x'");
        assertThat(query(ALL)).isEmpty();

        statements.executeBatch("INSERT INTO n.t (s, id) VALUES (?, (SELECT count(*) FROM n.t))", runs, saved -> {});
        assertThat(query("SELECT id FROM n.t ORDER BY 1")).containsExactly(0L, 1L);
    }

    @Test
    void aFilterOnAFileOfPyArrowsFindsOnlyItsNulls() {
        statements.execute(
                "INSERT INTO n.t (id, s) FROM 'src/test/resources/no-dictionary.parquet' WHERE status IS DISTINCT FROM 'void'");
        assertThat(query("SELECT id FROM n.t ORDER BY 1")).containsExactly(1L, 3L, 5L);
    }

    @Test
    void pagesOfAFileDoNotOverlapBesideATable() throws SQLException {
        statements.execute(FIRST_ROWS);
        Path file = dir.resolve("input.parquet");
        inModel("COPY (SELECT range AS n, 1 AS id FROM range(1000000)) TO '%s'".formatted(file));
        String page = "(FROM '%s' LIMIT 100000 OFFSET 500000) page JOIN n.t USING (id)".formatted(file);

        // Threads may happen to keep the order, so the setting is looked at too.
        assertThat(query("SELECT DISTINCT current_setting('preserve_insertion_order') FROM " + page))
                .containsExactly(true);
        statements.execute("INSERT INTO n.t (n) SELECT page.n FROM " + page);
        assertThat(query("SELECT [min(n), max(n)] FROM n.t")).containsExactly(List.of(500_000L, 599_999L));
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aListOfTheGreatestDepthIsWrittenAndRead() {
        ColumnSpec deep = new ColumnSpec("v", ColumnType.parse("list<".repeat(32) + "int" + ">".repeat(32)), false);
        SourceSpec files = SourceSpec.files("files", dir.resolve("deep").toString());
        client.submit(Commit.of("ana", new CreateTable(TableName.parse("n.deep"), List.of(deep), List.of(files))))
                .join()
                .orThrow();
        String value = "[".repeat(32) + 1 + "]".repeat(32);

        statements.execute("INSERT INTO n.deep VALUES ('%s')".formatted(value));
        statements.execute("UPDATE n.deep SET v = v");

        assertThat(query("SELECT v::varchar FROM n.deep")).containsExactly(value);
        assertThat(query("FROM n.deep").get(0)).hasToString(value);
    }

    private void compare(String sql) throws SQLException {
        long count;
        try {
            count = inModel(sql);
        } catch (SQLException refusal) {
            assertThatThrownBy(() -> statements.execute(sql), "%s: %s", sql, refusal)
                    .isInstanceOfAny(QueryException.class, CatalogException.class);
            return;
        }
        assertThatCode(() -> assertThat(statements.execute(sql).rows()).isEqualTo(count))
                .as(sql)
                .doesNotThrowAnyException();
        List<Object> expected = new ArrayList<>();
        try (PreparedStatement query = model.prepareStatement(ALL);
                ResultSet rows = query.executeQuery()) {
            while (rows.next()) {
                expected.add(rows.getString(1));
            }
        }
        assertThat(query(ALL)).as(sql).isEqualTo(expected);
    }

    private List<@Nullable Object> query(String sql) {
        List<@Nullable Object> values = new ArrayList<>();
        engine.query(sql, CutSource.newest(client)).toList().forEach(row -> values.add(row.get(0)));
        return values;
    }

    private long inModel(String sql) throws SQLException {
        try (java.sql.Statement statement = model.createStatement()) {
            return statement.executeUpdate(sql);
        }
    }

    private String valueOf(String column) {
        return pick(requireNonNull(VALUES.get(column)));
    }

    private String spaced(String... parts) {
        return Stream.of(parts).map(part -> pick(GAPS) + part).collect(joining());
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
