package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.workers.correct.Correction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A DuckDB serves one query after another, and none of them can tell. Each test has options, and so DuckDBs, of its own. */
@Timeout(120)
class ReusedDuckDbIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private static final Sandbox SANDBOX = new Sandbox(16);

    @Test
    void eachQuerySeesItsOwnCutAndItsOwnTime() {
        TestTable table = CATALOG.create("t.growing");
        SqlEngine engine = new SqlEngine(CATALOG.stores(), new SqlOptions(2, 301), SANDBOX);
        Object then = query(engine, "SELECT now()").get(0).get(0);

        for (long rows = 10; rows <= 60; rows += 10) {
            table.put(rows < 40 ? FILES : LOG, rows - 10, rows, id -> Map.of());
            assertThat(query(engine, "SELECT count(*), max(id) FROM t.growing")).containsExactly(row(rows, rows - 1));
            assertThat(query(engine, "FROM t.growing WHERE id = 3")).containsExactly(row(3L));
        }
        assertThat(query(engine, "SELECT now()")).doesNotContain(row(then));
    }

    @Test
    void onlyAQueryThatCanUseThreadsGetsThem() {
        CATALOG.create("t.few").put(FILES, 0, 2, id -> Map.of());
        SqlEngine engine = new SqlEngine(CATALOG.stores(), new SqlOptions(3, 300));
        String threads = "SELECT DISTINCT current_setting('threads')::int FROM t.few";

        for (int round = 0; round < 2; round++) {
            assertThat(query(engine, threads)).containsExactly(row(1));
            assertThat(query(engine, threads + ", range(5)")).containsExactly(row(3));
        }
    }

    @Test
    void aTrustedQueryLeavesNothingBehind() {
        CATALOG.create("t.earlier").put(LOG, 0, 2, id -> Map.of());
        SqlEngine engine = new SqlEngine(CATALOG.stores(), new SqlOptions(2, 302));
        query(engine, "FROM t.earlier");
        query(engine, "FROM enable_logging()");

        assertThat(query(engine, "SELECT current_setting('enable_logging')::int"))
                .containsExactly(row(0));
        query(engine, "FROM t.earlier");
        assertThat(query(engine, "FROM duckdb_views() WHERE NOT internal")).isEmpty();
    }

    @Test
    void aDuckDbThatMayReadOneTableServesNoOther() throws IOException {
        TestTable table = CATALOG.create("t.own");
        table.put(FILES, 0, 2, id -> Map.of());
        long id = table.cut().table().id();
        SqlOptions options = new SqlOptions(2, 303);
        query(new SqlEngine(CATALOG.stores(), options, SANDBOX), "FROM t.own");
        Path copies = Files.createDirectories(LocalCopyCache.ofThisProcess().directoryOf(id));
        String read = "SELECT content FROM read_text(%s)"
                .formatted(Sql.string(
                        Files.writeString(copies.resolve("copy"), "rows").toString()));

        try (Database same = new Database(Instances.forTables(options, SANDBOX, Set.of(id)))) {
            assertThat(same.confine(same.needs(SANDBOX, Set.of(id)))).isEmpty();
            assertThat(same.text(read)).isEqualTo("rows");
        }
        for (Set<Long> tables : List.of(Set.of(id + 1), Set.<Long>of())) {
            try (Database other = new Database(Instances.forTables(options, SANDBOX, tables))) {
                assertThat(other.confine(other.needs(SANDBOX, tables))).isEmpty();
                assertThatThrownBy(() -> other.text(read)).hasMessageContaining("Permission Error");
            }
        }
    }

    @Test
    void theRowsThatACacheLacksFollowEachCutsCorrections() {
        TestTable table = CATALOG.create("t.recent", "a long", "b long");
        table.put(ROWS, 0, 10, id -> Map.of("a", 1, "b", 1));
        Table rendered = table.cut().table();
        CATALOG.stores().cache(rendered).render(rendered);
        table.put(ROWS, 10, 20, id -> Map.of("a", 1, "b", 1));
        String sums = "SELECT count(*), sum(a)::int FROM t.recent";
        assertThat(CATALOG.query(sums)).containsExactly(row(20L, 20));
        Cut earlier = table.cut();

        table.correct(Correction.update(Map.of("id", 12), Map.of("a", 100)));
        table.correct(Correction.update(Map.of("id", 2), Map.of("a", 1000)));
        table.correct(Correction.deletion(Map.of("id", 15)));
        table.put(ROWS, 20, 22, id -> Map.of("a", 1, "b", 1));

        assertThat(CATALOG.query(sums)).containsExactly(row(21L, 1119));
        assertThat(CATALOG.engine().query(sums, CutSource.of(earlier)).toList()).containsExactly(row(20L, 20));
        assertThat(CATALOG.query("SELECT sum(b)::int FROM t.recent")).containsExactly(row(21));
        assertThat(CATALOG.query(sums)).containsExactly(row(21L, 1119));
    }

    @Test
    void aPlainCountHasEveryStoresRowsAndNoticesALostFile() throws IOException {
        TestTable table = CATALOG.create("t.counted");
        table.put(FILES, 0, 1, id -> Map.of());
        table.put(LOG, 10, 20, id -> Map.of());
        table.put(ROWS, 100, 200, id -> Map.of());
        Table rendered = table.cut().table();
        CATALOG.stores().cache(rendered).render(rendered);
        table.put(LOG, 1000, 2000, id -> Map.of());
        table.correct(Correction.deletion(Map.of("id", 150)));

        QueryResult result = CATALOG.engine().query("select count(*) AS n from t.counted;", CATALOG.newest());
        assertThat(result.columns()).containsExactly(new QueryResult.ResultColumn("n", "BIGINT"));
        assertThat(result.toList()).containsExactly(row(1110L));
        assertThat(CATALOG.query("SELECT 2 * count(*) FROM t.counted")).containsExactly(row(2220L));

        Files.delete(table.files().get(0));
        assertThatThrownBy(() -> CATALOG.query("SELECT count(*) FROM t.counted"))
                .isInstanceOf(MissingDataException.class);
    }

    private static List<List<@Nullable Object>> query(SqlEngine engine, String sql) {
        return engine.query(sql, CATALOG.newest()).toList();
    }
}
