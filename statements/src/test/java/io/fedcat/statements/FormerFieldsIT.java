package io.fedcat.statements;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.SourcePosition;
import io.fedcat.workers.ingest.Ingester;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source has dropped the text column 'status', and at the place 100 it adds a number of that name. */
class FormerFieldsIT extends KeyedTables {
    private static final SourcePosition SINCE = new SourcePosition(null, 100);

    @BeforeEach
    void createTheTable() {
        create(DEBEZIUM);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void noOrderOfArrivalsReplaysAndMovesShowsAFormerValue(int seed) {
        Random random = new Random(seed);
        List<String> earlier = new ArrayList<>();
        List<String> all = new ArrayList<>();
        Map<Integer, String> expected = new TreeMap<>();
        for (int lsn = 80; lsn < 110; lsn++) {
            int id = random.nextInt(15);
            boolean isFormer = lsn < SINCE.position();
            String record = DebeziumRecordsIT.change(
                    "u", lsn, "'id':%s,'status':%s".formatted(id, isFormer ? "'former'" : lsn));
            (isFormer ? earlier : all).add(record);
            expected.put(id, isFormer ? "null" : Integer.toString(lsn));
        }
        all.addAll(earlier);
        send(earlier.subList(0, 5).toArray(String[]::new));
        append(0, earlier.subList(5, 10));

        addAgain();
        for (int replay = 0; replay < 2; replay++) {
            Collections.shuffle(all, random);
            send(all.toArray(String[]::new));
            assertThat(statuses()).containsExactlyElementsOf(expected.values());
            moveAndFold();
            assertThat(statuses()).containsExactlyElementsOf(expected.values());
        }
        assertVerified();
    }

    @Test
    void anIncrementalSnapshotGoesByItsSequence() {
        addAgain();
        send(withoutLsn(1, 90, "'former'"), withoutLsn(2, 120, "7"));
        assertThat(statuses()).containsExactly("null", "7");
    }

    @Test
    void aValueWithoutAPlaceStopsItsLaneUntilAnotherFieldIsNamed() {
        addAgain();
        send("{'op':'r','after':{'id':1,'status':7},'source':{'ts_ms':5000}}".replace('\'', '"'));
        assertThat(publisher.obstacle().orElseThrow()).contains("source.lsn", "--since");

        alter(new SchemaEdit.Remap("status", "log", "after.status", new SourcePosition("source.ts_ms", 4000)));
        publisher.close();
        send();
        assertThat(statuses()).containsExactly("7");
    }

    @Test
    void aWideningOrARemapToTheSamePathKeepsThePosition() {
        addAgain();
        alter(new SchemaEdit.Widen("status", ColumnType.parse("long")));
        alter(new SchemaEdit.Remap("status", "log", "after.status"));
        send(
                DebeziumRecordsIT.change("c", 99, "'id':1,'status':1"),
                DebeziumRecordsIT.change("c", 100, "'id':2,'status':2"));
        assertThat(statuses()).containsExactly("null", "2");
    }

    @Test
    void anIngestedRowNeedsNoPlace() {
        addAgain();
        new Ingester(context(), "log").write(List.of(Map.of("id", 1, "status", 7)));
        assertThat(statuses()).containsExactly("7");
    }

    private void addAgain() {
        alter(new SchemaEdit.Drop("status"));
        alter(new SchemaEdit.Add("status", ColumnType.parse("int"), false, 0, null, SINCE));
    }

    private List<String> statuses() {
        return query("SELECT status FROM @ ORDER BY id");
    }

    private static String withoutLsn(int id, int lsn, String status) {
        return DebeziumRecordsIT.change("r", lsn, "'id':%s,'status':%s".formatted(id, status))
                .replace("\"lsn\":" + lsn, "\"lsn\":null");
    }
}
