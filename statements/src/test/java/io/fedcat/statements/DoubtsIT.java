package io.fedcat.statements;

import static io.fedcat.statements.DebeziumRecordsIT.change;
import static io.fedcat.statements.DebeziumRecordsIT.withSchema;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.keyed.Rekeying;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Debezium's records leave open stops their lane, though the log sets bad records aside, and the step that it names ends that. */
class DoubtsIT extends KeyedTables {
    private static final String OPTIONAL = "'type':'string','optional':true,'default':'new'";

    @BeforeEach
    void createTheTable() {
        create(DEBEZIUM);
        setAsideBadRecords();
    }

    @Test
    void postgresqlsChangesWaitForTheirOwnOrder() {
        alter(new SchemaEdit.Remap("seq", "log", "source.ts_ms"));
        send(at(1, row("c", 1, 1, "a")), at(1, row("c", 2, 2, "b")), at(1, row("c", 3, 3, "c")));
        for (int id = 1; id <= 3; id++) {
            String status = "abc".substring(id - 1, id);
            send(at(2, row("d", 20 + id, id, status)), at(2, row("c", 20 + id, id + 1, status)));
        }
        assertThat(rows()).isEmpty();
        assertThat(obstacle()).contains("source.lsn", "table upsert port.loads --order-by lsn --forget-deletes");

        alter(new SchemaEdit.Add("lsn", ColumnType.parse("long")));
        alter(new SchemaEdit.Remap("lsn", "log", "source.lsn"));
        Rekeying.apply(
                context(), new UpsertSpec(List.of("lsn"), Upsert.Format.DEBEZIUM, 0), Set.of(Rekeying.Loss.DELETES));
        send();
        assertThat(rows()).containsExactly("2:a", "3:b", "4:c");
        assertThat(table().edits().setAside()).isZero();
    }

    /** Its rows and graves hold times, and each of those is far above any lsn. */
    @Test
    void aFilledTableTakesThatOrderOnlyInANewColumn() {
        alter(new SchemaEdit.Remap("seq", "log", "source.ts_ms"));
        send(Stream.of(row("c", 1, 1, "a"), row("c", 2, 2, "b"), row("c", 3, 3, "c"), row("d", 10, 3, "c"))
                .map(change -> at(1_000_000, change).replace("\"lsn\"", "\"pos\""))
                .toArray(String[]::new));
        moveAndFold();
        send(row("u", 20, 1, "changed"), row("d", 30, 2, "b"), row("c", 40, 3, "again"));
        assertThatThrownBy(() -> alter(new SchemaEdit.Remap("seq", "log", "source.lsn")))
                .hasMessageContaining("add-column");

        alter(new SchemaEdit.Add("lsn", ColumnType.parse("long")));
        alter(new SchemaEdit.Remap("lsn", "log", "source.lsn"));
        Rekeying.apply(
                context(), new UpsertSpec(List.of("lsn"), Upsert.Format.DEBEZIUM, 0), Set.of(Rekeying.Loss.DELETES));
        send();
        assertThat(rows()).containsExactly("1:changed", "3:again");
        assertThat(table().edits().setAside()).isZero();
        assertVerified();
    }

    /** The source keeps (1, a) under a deferrable key. Had the table guessed otherwise, the swap would lose a row. */
    @Test
    void noSwapBuildsOnADeleteInDoubt() {
        send(row("c", 1, 1, "a"), row("c", 2, 2, "b"));
        send(row("c", 10, 1, "brief"), row("d", 11, 1, "brief"));
        send(row("d", 20, 2, "b"), row("c", 20, 1, "b"), row("d", 21, 1, "a"), row("c", 21, 2, "a"));
        append(1, List.of(row("c", 30, 3, "elsewhere")));
        publisher.close();
        send();
        assertThat(rows()).containsExactly("1:a", "2:b", "3:elsewhere");
        assertThat(obstacle()).contains("(id=1) is in doubt", "send that key's row again");

        acceptDoubts();
        send(row("u", 40, 1, "b"));
        assertThat(rows()).containsExactly("1:b", "2:a", "3:elsewhere");
        assertThat(table().edits().setAside()).isOne();
        assertVerified();
    }

    @Test
    void anOperatorAcceptsNoLaterDoubt() {
        send(row("c", 1, 1, "a"), row("c", 2, 2, "b"));
        send(row("c", 10, 1, "brief"), row("d", 11, 1, "brief"));
        acceptDoubts();
        Sweep.run(context());
        send(row("c", 20, 2, "brief"), row("d", 21, 2, "brief"));
        assertThat(rows()).containsExactly("2:b");
        assertThat(obstacle()).contains("(id=2) is in doubt");
    }

    @Test
    void aRowThatPassesThroughAKeyThatProvedDeferrableIsInNoDoubt() {
        send(row("c", 1, 1, "a"), row("c", 2, 2, "b"));
        send(row("d", 10, 1, "a"), row("c", 10, 2, "a"), row("d", 11, 2, "b"), row("c", 11, 1, "b"));
        send(row("c", 20, 1, "brief"), row("d", 21, 1, "brief"));
        assertThat(rows()).containsExactly("1:b", "2:a");
        assertThat(publisher.obstacle()).isEmpty();
    }

    /** As in the order of a source's time, which all changes of a transaction share. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTruncationWaitsIfARowOfItsOwnOrderMayBeEarlier(boolean isCompleted) {
        append(
                isCompleted ? 0 : 1,
                List.of(
                        row("c", 5, 1, "long"),
                        row("u", 20, 1, isCompleted ? "__debezium_unavailable_value" : "long")));
        send(row("c", 6, 2, "old"));
        moveAndFold();
        send(change("t", 20, ""));
        assertThat(rows()).containsExactly("1:long", "2:old");
        assertThat(obstacle()).contains("a truncation's own order");

        acceptDoubts();
        assertThat(rows()).containsExactly("1:long");
        assertThat(table().edits().setAside()).isOne();
    }

    @Test
    void soDoesSuchARowThatArrivesLaterInAnotherLane() {
        send(row("c", 5, 1, "old"), change("t", 20, ""));
        append(1, List.of(row("c", 20, 2, "either")));
        send(row("c", 20, 3, "later"));
        assertThat(rows()).containsExactly("3:later");
        assertThat(obstacle()).contains("(id=2) is in doubt");

        acceptDoubts();
        assertThat(rows()).containsExactly("3:later");
        assertThat(table().edits().setAside()).isOne();
    }

    @Test
    void andATruncationThatALaterSnapshotHasOvertaken() {
        send(row("r", 30, 1, "later"));
        publisher.close();
        append(1, List.of(change("t", 20, "")));
        send();
        assertThat(rows()).containsExactly("1:later");
        assertThat(obstacle()).contains("a later snapshot", "send the table again");

        acceptDoubts();
        send(row("r", 40, 1, "again"));
        assertThat(rows()).containsExactly("1:again");
    }

    @Test
    void aSnapshotsDefaultWaitsUntilTheDefinitionVouchesForIt() {
        send(ofSnapshot(7, 1, "'paid'"));
        send(ofSnapshot(7, 2, "'new'"));
        assertThat(rows()).containsExactly("1:paid");
        assertThat(obstacle()).contains("(id=2)", "'status'", "table upsert port.loads --nulls kept");

        declare(Upsert.Nulls.NO_DEFAULTS);
        assertThat(rows()).as("which its schema contradicts").containsExactly("1:paid");
        declare(Upsert.Nulls.KEPT);
        assertThat(rows()).containsExactly("1:paid", "2:new");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNullInTheSameSnapshotProvesIt(int lane) {
        send(ofSnapshot(7, 1, "'new'"));
        append(lane, List.of(ofSnapshot(7, 2, "null")));
        publisher.close();
        send();
        publisher.close();
        send(ofSnapshot(7, 3, "'new'"));
        assertThat(query("SELECT status FROM @ ORDER BY id")).containsExactly("new", "null", "new");
    }

    /** The user has mended the converter, as the stop advises. */
    @Test
    void laterRecordsProveNothingOfAnEarlierSnapshot() {
        send(
                ofSnapshot(7, 1, "'new'"),
                withSchema(OPTIONAL, change("c", 20, "'id':2,'status':null")),
                ofSnapshot(8, 2, "null"));
        assertThat(rows()).isEmpty();

        acceptDoubts();
        assertThat(query("SELECT id FROM @")).containsExactly("2");
        send(ofSnapshot(8, 1, "null"));
        assertThat(query("SELECT status FROM @ ORDER BY id")).containsExactly("null", "null");
    }

    @Test
    void withoutASchemaTheFirstChangeThatShowsTheWrongSettingStopsItsLane() {
        declare(Upsert.Nulls.KEPT);
        send(row("c", 10, 1, "new").replace("\"lsn\"", "\"snapshot\":null,\"lsn\""));
        send(row("c", 20, 2, "new").replace("\"lsn\"", "\"snapshot\":\"false\",\"lsn\""));
        assertThat(rows()).containsExactly("1:new");
        assertThat(obstacle()).contains("replace.null.with.default=false", "--nulls no_defaults");

        declare(Upsert.Nulls.NO_DEFAULTS);
        assertThat(rows()).containsExactly("1:new", "2:new");
    }

    private void declare(Upsert.Nulls nulls) {
        Rekeying.apply(context(), new UpsertSpec(DEBEZIUM.orderBy(), Upsert.Format.DEBEZIUM, 0, nulls), Set.of());
        send();
    }

    private String obstacle() {
        return publisher.obstacle().orElseThrow();
    }

    private static String row(String op, int lsn, int id, String status) {
        return change(op, lsn, "'id':%s,'status':'%s'".formatted(id, status));
    }

    private static String at(int timeMs, String change) {
        return change.replace("\"lsn\"", "\"ts_ms\":%s,\"lsn\"".formatted(timeMs));
    }

    private static String ofSnapshot(int timeMs, int id, String status) {
        String read = at(timeMs, change("r", 5 * timeMs, "'id':%s,'status':%s".formatted(id, status)));
        return withSchema(OPTIONAL, read.replace("\"lsn\"", "\"snapshot\":\"true\",\"lsn\""));
    }
}
