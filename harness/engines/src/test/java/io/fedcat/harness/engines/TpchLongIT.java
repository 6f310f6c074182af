package io.fedcat.harness.engines;

import static io.fedcat.harness.engines.LiveTable.FILES;
import static io.fedcat.harness.engines.LiveTable.LOG;
import static io.fedcat.harness.engines.LiveTable.ROWS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * TPC-H's orders and line items lie over all three stores, and some change store during each query. The answers must be
 * those of a plain DuckDB on the generator's own text.
 */
@ExtendWith(Engines.Shared.class)
@Timeout(600)
class TpchLongIT {
    private static final double SCALE = Double.parseDouble(System.getProperty("tpch.scale", "0.01"));

    /** Queries 1, 4, 6 and 12, with the parameters by which the benchmark is validated. */
    private static final List<String> QUERIES = List.of("""
            SELECT l_returnflag, l_linestatus, sum(l_quantity), sum(l_extendedprice),
                sum(l_extendedprice * (1 - l_discount)), sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)),
                round(avg(l_quantity), 2), round(avg(l_extendedprice), 2), round(avg(l_discount), 2), count(*)
            FROM [tpch.lineitem] WHERE l_shipdate <= DATE '1998-12-01' - INTERVAL '90' DAY
            GROUP BY 1, 2 ORDER BY 1, 2""", """
            SELECT o_orderpriority, count(*) FROM [tpch.orders]
            WHERE o_orderdate >= DATE '1993-07-01' AND o_orderdate < DATE '1993-07-01' + INTERVAL '3' MONTH
                AND EXISTS (SELECT * FROM [tpch.lineitem] WHERE l_orderkey = o_orderkey AND l_commitdate < l_receiptdate)
            GROUP BY 1 ORDER BY 1""", """
            SELECT sum(l_extendedprice * l_discount) FROM [tpch.lineitem]
            WHERE l_shipdate >= DATE '1994-01-01' AND l_shipdate < DATE '1994-01-01' + INTERVAL '1' YEAR
                AND l_discount BETWEEN 0.06 - 0.01 AND 0.06 + 0.01 AND l_quantity < 24""", """
            SELECT l_shipmode, sum(CASE WHEN o_orderpriority IN ('1-URGENT', '2-HIGH') THEN 1 ELSE 0 END),
                sum(CASE WHEN o_orderpriority NOT IN ('1-URGENT', '2-HIGH') THEN 1 ELSE 0 END)
            FROM [tpch.orders], [tpch.lineitem]
            WHERE o_orderkey = l_orderkey AND l_shipmode IN ('MAIL', 'SHIP') AND l_commitdate < l_receiptdate
                AND l_shipdate < l_commitdate AND l_receiptdate >= DATE '1994-01-01'
                AND l_receiptdate < DATE '1994-01-01' + INTERVAL '1' YEAR
            GROUP BY 1 ORDER BY 1""");

    /** How many batches move before the first query, and how many stay in the log after the last. */
    private static final int MARGIN = 3;

    @Test
    void movingDataGivesTheAnswersOfStaticData(Engines engines, @TempDir Path dir) throws IOException {
        int batches = engines.all().size() * QUERIES.size() + 2 * MARGIN;
        List<Loaded> tables = List.of(
                load(engines, TpchTable.ORDERS, batches, dir), load(engines, TpchTable.LINE_ITEM, batches, dir));
        String still = tables.stream().map(Loaded::asView).collect(joining(";"));
        for (int i = 0; i < MARGIN; i++) {
            tables.forEach(Loaded::moveOn);
        }

        for (String query : QUERIES) {
            List<List<String>> expected =
                    plainly(DuckDbEngine.plain(still, query.replaceAll("\\[tpch\\.(\\w+)]", "$1")));
            assertThat(expected).isNotEmpty();
            for (Engine engine : engines.all()) {
                assertThat(tables)
                        .allMatch(loaded ->
                                loaded.table.isSpread(loaded.table.cut().table()));
                CompletableFuture<?>[] moves = tables.stream()
                        .map(loaded -> CompletableFuture.runAsync(loaded::moveOn, task -> new Thread(task).start()))
                        .toArray(CompletableFuture[]::new);
                do {
                    assertThat(plainly(engine.query(query))).as("%s", engine).isEqualTo(expected);
                } while (!CompletableFuture.allOf(moves).isDone());
                CompletableFuture.allOf(moves).join();
            }
        }
    }

    /** @param written when each batch was in the log */
    private record Loaded(LiveTable table, List<Instant> written, String asView) {
        /** The row store's rows go to files, and the log's oldest batch takes their place. */
        void moveOn() {
            table.moveAll(ROWS, FILES);
            table.move(LOG, ROWS, written.remove(0));
            table.folder().drain();
        }
    }

    private static <E extends TpchEntity> Loaded load(Engines engines, TpchTable<E> source, int batches, Path dir)
            throws IOException {
        List<TpchColumn<E>> columns = source.getColumns();
        LiveTable table = engines.create(
                "tpch." + source.getTableName(),
                Stream.concat(Stream.of("id long"), columns.stream().map(TpchLongIT::declare))
                        .toList());
        List<Instant> written = new ArrayList<>();
        List<String> text = new ArrayList<>();
        for (int batch = 1; batch <= batches; batch++) {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (E entity : source.createGenerator(SCALE, batch, batches)) {
                Map<String, Object> row = new HashMap<>(Map.of("id", text.size()));
                columns.forEach(column -> row.put(column.getColumnName(), valueOf(column, entity)));
                rows.add(row);
                text.add(entity.toLine().replaceFirst("\\|$", ""));
            }
            table.ingest(rows);
            // Stores tell ages to the millisecond.
            LockSupport.parkNanos(Duration.ofMillis(3).toNanos());
            written.add(Instant.now());
        }
        String types = columns.stream()
                .map(column -> declare(column).replaceFirst(" (.*)", ": '$1'"))
                .collect(joining(", "));
        return new Loaded(
                table,
                written,
                "CREATE VIEW %s AS FROM read_csv('%s', delim = '|', header = false, columns = {%s})"
                        .formatted(
                                source.getTableName(), Files.write(dir.resolve(source.getTableName()), text), types));
    }

    private static String declare(TpchColumn<?> column) {
        String type = switch (column.getType().getBase()) {
            case IDENTIFIER -> "long";
            case INTEGER -> "int";
            case DOUBLE -> "decimal(12,2)";
            case DATE -> "date";
            case VARCHAR -> "string";
        };
        return column.getColumnName() + " " + type;
    }

    private static <E extends TpchEntity> Object valueOf(TpchColumn<E> column, E entity) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> column.getIdentifier(entity);
            case INTEGER -> column.getInteger(entity);
            case DOUBLE -> BigDecimal.valueOf(column.getDouble(entity)).setScale(2, RoundingMode.HALF_EVEN);
            case DATE -> LocalDate.ofEpochDay(column.getDate(entity));
            case VARCHAR -> column.getString(entity);
        };
    }

    /** Engines differ on how many zeros a number ends in. */
    private static List<List<String>> plainly(List<List<@Nullable String>> rows) {
        return rows.stream()
                .map(row -> row.stream()
                        .map(value -> requireNonNull(value).replaceFirst("(\\.\\d*?)0+$", "$1"))
                        .toList())
                .toList();
    }
}
