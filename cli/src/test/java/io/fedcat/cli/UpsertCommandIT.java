package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        run("table upsert --off", table).text();
        run("load " + table, write("history.csv", "id,version,status\n" + FIRST + "\n"))
                .text();
        ingest("1,1,shipped");

        run("table upsert --drop-duplicates", table).text();

        assertThat(rows()).containsExactly("1,shipped", "2,placed");
        run("verify", table).text();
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
