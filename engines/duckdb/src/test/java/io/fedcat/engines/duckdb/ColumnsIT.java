package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.contract.EveryType;
import io.fedcat.stores.contract.Fixture;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Values and columns come out the same, whichever store a row is in and whichever schema it was written under. */
@Timeout(120)
class ColumnsIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    @Test
    void everyTypeReadsTheSameInEveryStore() {
        List<Column> columns = EveryType.addTo(Fixture.of(SourceKind.LOG, "/unused"))
                .table()
                .schema()
                .columns();
        TestTable table = CATALOG.create(
                "t.types",
                columns.stream()
                        .skip(1)
                        .map(column -> column.name() + " " + column.type())
                        .toArray(String[]::new));
        List<List<@Nullable Object>> written =
                EveryType.rows().stream().map(Row::values).toList();
        assertThat(columns).extracting(column -> column.type().kind()).containsAll(ColumnType.Kind.scalars());
        String all = "FROM t.types ORDER BY id";

        table.put(LOG, written.stream().map(values -> byName(columns, values)).toList());
        assertThat(CATALOG.query(all)).as("in the log").isEqualTo(written);
        List<List<@Nullable Object>> asText = CATALOG.query("SELECT COLUMNS(*)::varchar " + all);
        table.move(LOG, ROWS);
        assertThat(CATALOG.query(all)).as("in the row store").isEqualTo(written);
        table.move(ROWS, FILES);
        assertThat(CATALOG.query(all)).as("in files").isEqualTo(written);
        // A mistake on the way into DuckDB could be undone by its twin on the way out, but not in DuckDB's own text.
        assertThat(CATALOG.query("SELECT COLUMNS(*)::varchar " + all)).isEqualTo(asText);
    }

    @Test
    void renamedColumnsKeepTheirValuesEvenWhenTheySwapNames() {
        TestTable table = spread("t.renamed", Map.of("a", "first", "b", "second"), "a string", "b string");

        table.alter(new SchemaEdit.Rename("a", "c"), new SchemaEdit.Rename("b", "a"), new SchemaEdit.Rename("c", "b"));

        assertThat(CATALOG.query("SELECT a, b, count(*) FROM t.renamed GROUP BY ALL"))
                .containsExactly(row("second", "first", 3L));
    }

    @Test
    void aColumnThatIsDroppedAndAddedAgainBringsNoValueBack() {
        TestTable table = spread("t.readded", Map.of("note", "old"), "note string");

        table.alter(new SchemaEdit.Drop("note"));
        assertThat(CATALOG.query("FROM t.readded ORDER BY id")).containsExactly(row(0L), row(1L), row(2L));
        table.alter(new SchemaEdit.Add("note", ColumnType.parse("string")));
        table.put(LOG, 3, 4, id -> Map.of("note", "new"));

        assertReadsTheSameAllTheWay(
                table,
                "FROM t.readded ORDER BY id",
                List.of(row(0L, null), row(1L, null), row(2L, null), row(3L, "new")));
    }

    @Test
    void widenedColumnsHoldOldAndNewValues() {
        TestTable table =
                spread("t.widened", Map.of("i", 7, "f", 0.5f, "d", "1.25"), "i int", "f float", "d decimal(4,2)");

        table.alter(
                new SchemaEdit.Widen("i", ColumnType.parse("long")),
                new SchemaEdit.Widen("f", ColumnType.parse("double")),
                new SchemaEdit.Widen("d", ColumnType.parse("decimal(30,2)")));
        table.put(LOG, 3, 4, id -> Map.of("i", 1L << 40, "f", 1e300, "d", "1e25"));

        assertReadsTheSameAllTheWay(
                table,
                "SELECT i, f, d, count(*) FROM t.widened WHERE i > 6 AND i < 1e15::bigint GROUP BY ALL ORDER BY i",
                List.of(
                        row(7L, 0.5, new BigDecimal("1.25"), 3L),
                        row(1L << 40, 1e300, new BigDecimal("1e25").setScale(2), 1L)));
    }

    @Test
    void aFloatKeepsItsValueInEveryStoreWhenItIsWidened() {
        TestTable table = spread("t.floats", Map.of("w", "0.1"), "w float");
        table.produce("{\"id\": 3, \"w\": 0.123456789012}");

        table.alter(new SchemaEdit.Widen("w", ColumnType.parse("double")));
        table.produce("{\"id\": 4, \"w\": 0.1}");

        assertReadsTheSameAllTheWay(
                table,
                "SELECT w, count(*) FROM t.floats GROUP BY w ORDER BY w",
                List.of(row(0.1, 1L), row((double) 0.1f, 3L), row((double) 0.12345679f, 1L)));
    }

    @Test
    void wideningMakesRecordsReadableThatWereTooLargeForTheirColumns() {
        TestTable table = CATALOG.create("t.large", "i int", "f float", "d decimal(4,2)");
        table.produce("{\"id\": 1, \"i\": 4294967296, \"f\": 1e300, \"d\": 100.25}");
        for (String column : List.of("i", "f", "d")) {
            assertThatThrownBy(() -> CATALOG.query("SELECT " + column + " FROM t.large"))
                    .isInstanceOf(MisfitException.class);
        }

        table.alter(
                new SchemaEdit.Widen("i", ColumnType.parse("long")),
                new SchemaEdit.Widen("f", ColumnType.parse("double")),
                new SchemaEdit.Widen("d", ColumnType.parse("decimal(5,2)")));

        assertReadsTheSameAllTheWay(
                table, "SELECT i, f, d FROM t.large", List.of(row(1L << 32, 1e300, new BigDecimal("100.25"))));
    }

    @Test
    void aRemappedColumnIsReadFromItsNewField() {
        TestTable table = CATALOG.create("t.remapped", "port string");
        table.produce("{\"id\": 1, \"port\": \"Santos\", \"harbour\": \"Busan\"}");

        table.alter(new SchemaEdit.Remap("port", LOG, "harbour"));

        assertThat(CATALOG.query("SELECT port FROM t.remapped")).containsExactly(row("Busan"));
    }

    @Test
    void aRowThatDoesNotFitFailsOnlyTheQueriesThatReadItsBadColumn() {
        TestTable table = CATALOG.create("t.misfit", "weight int", "port string");
        table.produce("{\"id\": 1, \"weight\": \"heavy\", \"port\": \"Santos\"}");

        assertThat(CATALOG.query("SELECT port FROM t.misfit")).containsExactly(row("Santos"));
        assertThatThrownBy(() -> CATALOG.query("SELECT weight FROM t.misfit"))
                .isInstanceOf(MisfitException.class)
                .hasMessageContaining("position 0 of lane 0");
    }

    @Test
    void nestedResultsAreListsAndMaps() {
        assertThat(CATALOG.query("SELECT [1, NULL], {a: [DATE '2027-01-04']}, MAP {'k': 'ab'::blob}"))
                .containsExactly(row(
                        row(1, null),
                        Map.of("a", List.of(LocalDate.of(2027, 1, 4))),
                        Map.of("k", ByteBuffer.wrap(new byte[] {'a', 'b'}))));
    }

    /** A table with one row in each store. */
    private static TestTable spread(String name, Map<String, ?> values, String... columns) {
        TestTable table = CATALOG.create(name, columns);
        table.put(FILES, 0, 1, id -> values);
        table.put(ROWS, 1, 2, id -> values);
        table.put(LOG, 2, 3, id -> values);
        return table;
    }

    private static void assertReadsTheSameAllTheWay(
            TestTable table, String sql, List<List<@Nullable Object>> expected) {
        assertThat(CATALOG.query(sql)).isEqualTo(expected);
        table.move(LOG, ROWS);
        assertThat(CATALOG.query(sql)).as("once the log is empty").isEqualTo(expected);
        table.move(ROWS, FILES);
        assertThat(CATALOG.query(sql)).as("in files of two schemas").isEqualTo(expected);
        table.foldAndCompact();
        assertThat(CATALOG.query(sql)).as("once folded").isEqualTo(expected);
    }

    private static Map<String, @Nullable Object> byName(List<Column> columns, List<@Nullable Object> values) {
        Map<String, @Nullable Object> row = new HashMap<>();
        IntStream.range(0, columns.size()).forEach(i -> row.put(columns.get(i).name(), values.get(i)));
        return row;
    }
}
