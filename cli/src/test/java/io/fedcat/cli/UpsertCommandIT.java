package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code table upsert} on a table that has rows and deletes. */
class UpsertCommandIT extends LoadedTables {
    private static final String COLUMNS = "id long; version long; status string";
    private static final String FIRST = "1,1,placed\n2,1,placed";

    @Test
    void anOptionThatIsNotGivenStays() throws IOException {
        createWithAnUpdateAndADelete();
        run("table upsert --remember-deletes 50", table).text();
        ingest(FIRST);
        assertThat(rows()).containsExactly("1,shipped");

        run("table upsert", table, "--no-order", "--no-debezium").text();
        ingest(FIRST);
        assertThat(rows()).containsExactly("1,placed", "2,placed");
    }

    @Test
    void aLoadedRowLosesToALaterRecord() throws IOException {
        create(COLUMNS, "upsert: {}").text();
        run("table upsert --off --forget-deletes", table).text();
        run("load " + table, write("history.csv", "id,version,status\n" + FIRST + "\n"))
                .text();
        ingest("1,1,shipped");

        run("table upsert --drop-duplicates", table).text();

        assertThat(rows()).containsExactly("1,shipped", "2,placed");
        run("verify", table).text();
    }

    @Test
    void offGoesOneWay() throws IOException {
        createWithAnUpdateAndADelete();
        assertThat(run("table upsert --off", table).err()).contains("--forget-deletes");
        run("table upsert --off --forget-deletes", table).text();
        assertThat(run("table upsert", table).err()).contains("keyed before", "--rows-as-they-are");
        run("table upsert --rows-as-they-are", table).text();
        ingest("3,1,placed");
        assertThat(run("table upsert --order-by version", table).err()).contains("--forget-deletes");
        assertThat(rows()).containsExactly("1,shipped", "3,placed");
    }

    @Test
    void anotherOrderForgetsTheDeletesOnlyWhenToldTo() throws IOException {
        createWithAnUpdateAndADelete();
        run("schema add-column " + table + " rank long").text();
        assertThat(run("table upsert --order-by rank", table).err()).contains("--forget-deletes");
        run("table upsert --order-by rank --forget-deletes", table).text();
        ingest("2,1,again");
        assertThat(rows()).containsExactly("1,shipped", "2,again");
    }

    @Test
    void keyingATableAppliesTheDeletesThatItsLogHolds() throws IOException {
        create(COLUMNS, "").text();
        ingest(FIRST + "\n1,2,shipped\n3,1,placed");
        produce(
                "{'id':1,'version':3,'fedcat:op':'d'}",
                "{'id':2,'version':3,'fedcat:op':'d'}",
                "{'id':3,'version':0,'fedcat:op':'d'}");
        run("mover --once --leave 0s --from log --to files", table).text();
        run("table upsert --order-by version --drop-duplicates", table).text();
        ingest(FIRST);
        assertThat(rows()).containsExactly("3,placed");
    }

    @Test
    void aTableThatIsKeyedForDebeziumLaterReadsItsEnvelopes() throws IOException {
        create(COLUMNS, "").text();
        run("schema remap-column " + table + " version log source.lsn").text();
        run("table upsert --debezium --order-by version", table).text();
        produce("{'op':'c','after':{'id':1,'status':'paid'},'source':{'lsn':5}}");
        assertThat(sql("FROM @")).containsExactly("1,5,paid");
    }

    @ParameterizedTest
    @ValueSource(strings = {"4294967312", "1/10", "source.ts_ms=2000"})
    void aChangeFromBeforeADropShowsNoValueInAColumnThatIsAddedAgain(String since) throws IOException {
        createForDebezium();
        append("{'op':'c','after':{'id':1,'status':'dropped'},'source':{'lsn':4294967311,'ts_ms':1999}}");
        run("schema drop-column " + table + " status").text();
        append("{'op':'c','after':{'id':2,'status':'new'},'source':{'lsn':4294967312,'ts_ms':2000}}");
        assertThat(run("schema add-column " + table + " status string").err())
                .contains("--since POSITION", "source.lsn");
        run("schema add-column " + table + " status string --since " + since).text();
        run("publisher --once", table).text();
        assertThat(sql("SELECT coalesce(status, 'none') FROM @ ORDER BY id")).containsExactly("none", "new");
    }

    @Test
    void norAfterARemapToAnotherFieldAndBack() throws IOException {
        createForDebezium();
        run("schema drop-column " + table + " status").text();
        run("schema add-column " + table + " status string --since 6").text();
        String remap = "schema remap-column " + table + " status log ";

        assertThat(run(remap + "after.statsu").err()).contains("--since source.lsn=6");
        run(remap + "after.statsu --since 0").text();
        assertThat(run(remap + "after.status").err()).contains("found none", "--since");
        run(remap + "after.status --since source.lsn=6").text();

        produce("{'op':'c','after':{'id':1,'status':'former'},'source':{'lsn':5}}");
        assertThat(sql("SELECT coalesce(status, 'none') FROM @")).containsExactly("none");
    }

    @Test
    void norDoesItAfterARenameAndARemap() throws IOException {
        createForDebezium();
        append("{'op':'c','after':{'id':1,'status':'former'},'source':{'lsn':5}}");
        run("schema rename-column " + table + " status state").text();
        run("schema remap-column " + table + " state log after.state").text();
        assertThat(run("schema add-column " + table + " status string").err()).contains("--since POSITION");
        run("schema add-column " + table + " status string --since 6").text();
        run("publisher --once", table).text();
        assertThat(sql("SELECT coalesce(status, 'none') FROM @")).containsExactly("none");
    }

    @Test
    void aTableBeginsAnewOnlyOnceItsPositionsAreConfirmedOrGone() throws IOException {
        createForDebezium();
        run("schema drop-column " + table + " status").text();
        run("schema add-column " + table + " status string --since 1000").text();

        assertThat(run("table upsert --forget-deletes", table).err()).contains("source.lsn=1000", "--keep-positions");
        assertThat(run("table show", table).text()).contains("after.status since source.lsn=1000");
        run("table upsert --forget-deletes --keep-positions", table).text();
        run("schema remap-column " + table + " status log after.status --since 0")
                .text();
        run("table upsert --forget-deletes", table).text();

        produce("{'op':'c','after':{'id':1,'status':'new'},'source':{'lsn':5}}");
        assertThat(sql("SELECT status FROM @")).containsExactly("new");
    }

    private void createForDebezium() throws IOException {
        create(COLUMNS, "").text();
        run("schema remap-column " + table + " version log source.lsn").text();
        run("table upsert --debezium --order-by version", table).text();
    }

    private void produce(String... records) {
        append(records);
        run("publisher --once", table).text();
    }

    private void append(String... records) {
        Table now = client.cut(TableName.parse(table)).join().table();
        try (Stores stores = new Stores()) {
            stores.join(now, now.source("log"), now.schema().id());
            stores.log(now, now.source("log"))
                    .append(
                            0,
                            Stream.of(records)
                                    .map(text -> text.replace('\'', '"').getBytes(UTF_8))
                                    .toList());
        }
    }

    private void createWithAnUpdateAndADelete() throws IOException {
        create(COLUMNS, "upsert: {order_by: [version]}").text();
        ingest(FIRST + "\n1,2,shipped");
        run("sql", "DELETE FROM %s WHERE id = 2".formatted(table)).text();
    }

    private void ingest(String lines) throws IOException {
        run("ingest " + table, write("records.csv", "id,version,status\n" + lines + "\n"))
                .text();
    }

    private List<String> rows() {
        return sql("SELECT id, status FROM @ ORDER BY id");
    }
}
