package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LayoutIT extends LoadedTables {
    private static final Instant NEW_YEAR = Instant.parse("2026-01-01T00:00:00Z");
    private static final String COLUMNS = "id long; ts timestamptz; port string";

    @Test
    void oneDayOfAShuffledBackfillLiesInOneFile() throws IOException, SQLException {
        create(COLUMNS, "partition_by: [day(ts)]\nsort_by: [port]").text();
        load(shuffled(60)).text();

        assertThat(run("table show", table).text()).contains("partitioned by day(ts), and sorted by port");
        assertThat(filesOfDay(17)).containsExactly(1500L);
        assertThat(sql("SELECT port FROM @ WHERE ts < '2026-01-02 00:00:00+00'"))
                .hasSize(1500)
                .isSorted();
        assertThat(run("folder --once --json", table).text()).contains("folded").doesNotContain("compacted");
    }

    @Test
    void filesFromBeforeTheLayoutAreArrangedAlsoByAColumnBeyondTheHundredth() throws IOException, SQLException {
        create(
                        IntStream.range(0, 110)
                                .mapToObj(i -> "c" + i + " int")
                                .collect(joining("; ", "id long; ", "; ts timestamptz; port string")),
                        "")
                .text();
        load(shuffled(10)).text();
        assertThat(filesOfDay(3)).containsExactly(15_000L);

        run("table layout " + table + " --partition-by day(ts)").text();
        run("folder --once", table).text();
        assertThat(filesOfDay(3)).containsExactly(1500L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[]", "[port]"})
    void lateRowsOfAStreamWidenNoLargeFile(String sortBy) throws IOException {
        create(COLUMNS, "partition_by: [day(ts)]\nsort_by: " + sortBy).text();
        Random random = new Random(1);
        int days = 8;
        int each = 2000;
        for (int half = 0; half < 2 * days; half++) {
            StringBuilder csv = new StringBuilder("id,ts,port\n");
            for (int i = 0; i < each; i++) {
                int day = i % 20 == 0 ? random.nextInt(half / 2 + 1) : half / 2;
                csv.append("%s,%s,p%s\n"
                        .formatted(
                                half * each + i, startOf(day).plusSeconds(random.nextInt(86_400)), random.nextInt(50)));
            }
            run("ingest " + table, write("stream.csv", csv.toString())).text();
            run("mover --once --leave 0s --from log --to files", table).text();
            run("folder --once", table).text();
        }
        for (int day = 0; day < days; day++) {
            assertThat(filesOfDay(day)).hasSizeLessThan(6);
            assertThat(filesOfDay(day).stream().mapToLong(Long::longValue).sum())
                    .isBetween(3800L, 6000L);
        }
        run("sql", "DELETE FROM %s WHERE id %% 4 = 0".formatted(table)).text();
        run("folder --once", table).text();
        assertThat(filesOfDay(3).stream().mapToLong(Long::longValue).sum()).isEqualTo(3000);
        assertThat(sql("SELECT count(*), count(DISTINCT id), min(id % 4) FROM @"))
                .containsExactly("24000,24000,1");
        assertThat(run("verify", table).text()).contains("No gap");
    }

    @Test
    void aLayoutFollowsItsColumns() throws IOException {
        assertThat(create(COLUMNS, "partition_by: [day(port)]").err())
                .contains("expected a timestamp or a date in day(); found 'port'");
        assertThat(create(COLUMNS, "partition_by: ['bucket(4, id)']").err()).contains("use sort_by");
        assertThat(create("id long; f double", "sort_by: [f]").err()).contains("found 'f', of the type double");
        create(COLUMNS, "partition_by: [Hours(TS)]\nsort_by: [port]\nupsert: {}")
                .text();

        run("schema rename-column " + table + " ts at").text();
        run("table upsert --off --forget-deletes", table).text();
        assertThat(run("table show", table).text()).contains("Files are partitioned by hour(at), and sorted by port.");
        run("schema drop-column " + table + " at").text();
        assertThat(run("table show", table).text()).contains("Files are sorted by port.");
        run("table layout", table).text();
        assertThat(run("table show", table).text()).doesNotContain("Files are");
    }

    private Path shuffled(int days) throws SQLException {
        return export(
                "year.parquet",
                "SELECT range AS id, TIMESTAMPTZ '2026-01-01' + to_milliseconds(range * 57600) AS ts, 'p' || hash(range) %% 50 AS port FROM range(%s) ORDER BY hash(range)"
                        .formatted(1500 * days),
                "FORMAT parquet");
    }

    /** The rows of each file that every engine reads for a day. */
    private List<Long> filesOfDay(int day) {
        Table now = client.cut(TableName.parse(table)).join().table();
        Column ts = now.schema().column("ts");
        Filter ofDay = new Filter.And(List.of(
                new Filter.Compare(ts, Filter.Operator.AT_LEAST, startOf(day)),
                new Filter.Compare(ts, Filter.Operator.AT_MOST, startOf(day + 1).minusNanos(1000))));
        try (Stores stores = new Stores();
                Stream<Split> splits = TableScan.of(now).where(ofDay).splits(stores, now.source("files"))) {
            return splits.map(Split::mostRows).toList();
        }
    }

    private static Instant startOf(int day) {
        return NEW_YEAR.plus(Duration.ofDays(day));
    }
}
