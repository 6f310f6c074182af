package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.correct.Correction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query reads exactly one cut: all of it, nothing else, or it fails. */
@Timeout(120)
@Tag(LocalCluster.REAL_NODES)
class OneCutIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    @Test
    void aTableWithNoStoresYetHasNoRows() {
        TestTable table = CATALOG.create("t.empty", "note string");

        assertThat(CATALOG.query("SELECT count(*), max(note) FROM t.empty")).containsExactly(row(0L, null));
        assertThat(table.cut().table().sources())
                .allSatisfy(source -> assertThat(Path.of(source.location())).doesNotExist());
    }

    @Test
    void aQueryTakesOneCutOfAllItsTablesHoweverOftenItNamesThem() {
        TestTable left = filled("t.left_side");
        TestTable right = filled("u.right_side");
        List<List<TableName>> asked = new ArrayList<>();
        CutSource changingAtOnce = tables -> {
            asked.add(tables);
            HeldCut held = CATALOG.newest().take(tables);
            left.put(LOG, 100, 110, id -> Map.of());
            right.move(LOG, FILES);
            return held;
        };

        QueryResult result = CATALOG.engine().query("""
                WITH again AS (FROM t.left_side)
                SELECT count(*), (SELECT count(*) FROM t.left_side), (SELECT count(*) FROM u.right_side)
                FROM t.left_side JOIN again USING (id) JOIN u.right_side USING (id)
                """, changingAtOnce);

        assertThat(result.toList()).containsExactly(row(30L, 30L, 30L));
        assertThat(asked)
                .singleElement()
                .satisfies(tables -> assertThat(tables)
                        .map(TableName::toString)
                        .containsExactlyInAnyOrder("t.left_side", "u.right_side"));
    }

    @Test
    void anOlderVersionReadsAsItDidAlsoWithTheCatalogDown() {
        TestTable table = filled("t.past");
        String sql = "FROM t.past ORDER BY id";
        Cut cut = table.cut();
        List<List<@Nullable Object>> then = CATALOG.query(sql);

        table.correct(Correction.update(Map.of("id", 10), Map.of("note", "corrected")));
        table.correct(Correction.deletion(Map.of("id", 11)));
        assertThat(CATALOG.query("SELECT id, note FROM t.past WHERE id IN (10, 11)"))
                .containsExactly(row(10L, "corrected"));
        table.move(LOG, FILES);
        table.move(ROWS, FILES);
        table.alter(new SchemaEdit.Drop("note"));
        table.foldAndCompact();

        assertThat(CATALOG.engine()
                        .query(sql, CutSource.at(CATALOG.client(), cut.version()))
                        .toList())
                .hasSize(30)
                .isEqualTo(then);
        CATALOG.node().kill();
        try {
            assertThat(CATALOG.engine().query(sql, CutSource.of(cut)).toList()).isEqualTo(then);
        } finally {
            CATALOG.node().start();
            CATALOG.node().awaitServing();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS, FILES})
    void aScanWhoseDataIsGoneFails(String source) {
        Cut cut = filled("t.gone_" + source).cut();
        Directories.delete(Path.of(cut.table().source(source).location()));

        try (Stores reopened = new Stores()) {
            assertThatThrownBy(() -> new SqlEngine(reopened)
                            .query("SELECT count(*) FROM t.gone_" + source, CutSource.of(cut))
                            .toList())
                    .isInstanceOf(MissingDataException.class);
        }
    }

    @Test
    void aFileThatGoesAfterTheQueryWasPlannedFailsIt() throws IOException {
        TestTable table = filled("t.late");
        table.move(LOG, FILES);
        QueryResult planned = CATALOG.engine().query("FROM t.late", CATALOG.newest());

        for (Path file : table.files()) {
            Files.delete(file);
        }

        assertThatThrownBy(planned::toList)
                .isInstanceOf(MissingDataException.class)
                .hasMessageContaining(".parquet");
    }

    @Test
    void aQueryThatFailsBeforeItsFirstRowSaysWhy() {
        filled("t.notes");

        assertThatThrownBy(() -> CATALOG.query("SELECT sum(note::int) FROM t.notes"))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining("Could not convert string");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELEC 1                             | syntax error
            DELETE FROM t.events                | expected a SELECT
            SELECT 1; SELECT 2                  | expected one query; found 2
            FROM t.events AT (VERSION => 1)     | fedcat sql --at
            FROM no.such                        | unknown_table
            FROM events                         | namespace.name
            """)
    void aWrongQueryIsExplained(String sql, String message) {
        assertThatThrownBy(() -> CATALOG.query(sql)).hasMessageContaining(message);
    }

    /** A table with ten rows in each store. */
    private static TestTable filled(String name) {
        TestTable table = CATALOG.create(name, "note string");
        table.put(FILES, 0, 10, id -> Map.of("note", "file " + id));
        table.put(ROWS, 10, 20, id -> Map.of("note", "row " + id));
        table.put(LOG, 20, 30, id -> Map.of("note", "record " + id));
        return table;
    }
}
