package io.fedcat.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.SourcePosition;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records in the shapes that Debezium gives them, on a local log. ChangeStreamsLongIT has the real connector. */
class DebeziumRecordsIT extends KeyedTables {
    private static final String LEFT_OUT = "'__debezium_unavailable_value'";

    @BeforeEach
    void createTheTable() {
        create(DEBEZIUM);
    }

    @Test
    void aPlaceholderIsFoundWhateverTheColumnsTypeAndFormat() {
        add("scan", "string");
        add("quoted", "string");
        add("details", "struct<note: string>");
        alter(new SchemaEdit.Remap("quoted", "log", "json_text(after.quoted)"));
        send(change("c", 10, "'id':1,'status':'a','scan':'AQI=','quoted':'q','details':'{\\'note\\':\\'n\\'}'"));
        send(change(
                "u",
                20,
                "'id':1,'status':'b','scan':'X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==','quoted':%1$s,'details':%1$s"
                        .formatted(LEFT_OUT)));
        moveAndFold();
        assertThat(query("SELECT concat_ws(' ', status, scan, quoted, details.note) FROM @"))
                .containsExactly("b AQI= \"q\" n");
        assertVerified();
    }

    @Test
    void aChangeOfKeyKeepsItsLongValueOrStopsItsLane() {
        send(change("c", 10, "'id':1,'status':'long'"));
        append(1, List.of(change("d", 20, "'id':1")));
        send(change("c", 20, "'id':2,'status':" + LEFT_OUT));
        assertThat(rows()).containsExactly("2:long");

        send(change("c", 30, "'id':3,'status':" + LEFT_OUT));
        assertThat(query("SELECT id FROM @")).containsExactly("2");
        assertThat(publisher.obstacle().orElseThrow()).contains("REPLICA IDENTITY FULL");
    }

    @Test
    void aCompletedRowLosesATieToALaterRecord() {
        send(change("c", 10, "'id':1,'status':'long'"), change("u", 20, "'id':1,'status':" + LEFT_OUT));
        send(change("u", 20, "'id':1,'status':'later'"));
        assertThat(rows()).containsExactly("1:later");
    }

    @Test
    void aRemapShowsNoPlaceholder() {
        send(change("u", 10, "'id':1,'notes':" + LEFT_OUT));
        add("notes", "string");
        alter(new SchemaEdit.Remap("notes", "log", "after.notes"));
        assertThat(query("SELECT notes FROM @")).containsExactly("null");
    }

    @Test
    void aNullForALongArrayIsBelievedOnlyBesideTheEarlierRow() {
        add("marks", "list<double>");
        setAsideBadRecords();
        String marks = "'marks':" + Collections.nCopies(600, 0.5);
        send(
                change("c", 10, "'id':1," + marks),
                change("c", 11, "'id':2," + marks),
                change("c", 12, "'id':3,'marks':[1]"));
        send(
                change("u", 20, "'id':1,'marks':null"),
                change("u", 21, "'id':1,'marks':null"),
                change("u", 22, "'id':2,'marks':null").replace("\"before\":null", "\"before\":{\"id\":2}"),
                change("u", 23, "'id':3,'marks':null"));
        send(change("u", 30, "'id':1,'marks':null"));
        assertThat(query("SELECT len(marks) FROM @ ORDER BY id")).containsExactly("600", "null", "null");
        assertThat(table().edits().setAside()).isEqualTo(3);
    }

    @Test
    void aBadRecordNeitherStopsACompletionNorLetsAStaleRowComplete() {
        add("due", "date");
        setAsideBadRecords();
        send(change("c", 10, "'id':1,'status':'old'"), change("c", 11, "'id':2,'status':'kept'"));
        send(change("u", 20, "'id':1,'status':'new','due':'infinity'"), change("u", 21, "'id':2,'status':" + LEFT_OUT));
        publisher.close();
        send(change("u", 30, "'id':1,'status':" + LEFT_OUT));
        assertThat(query("SELECT seq || status FROM @ ORDER BY id")).containsExactly("10old", "21kept");

        send(change("u", 40, "'id':1,'status':'whole'"), change("u", 50, "'id':1,'status':" + LEFT_OUT));
        assertThat(query("SELECT seq || status FROM @ ORDER BY id")).containsExactly("50whole", "21kept");
    }

    @Test
    void aTruncationTakesTheEarlierRowsOfEveryLaneAndOutlastsAReplay() {
        send(change("r", 5, "'id':1,'status':'old'"), change("c", 10, "'id':2,'status':'old'"));
        moveAndFold();
        for (int replay = 0; replay < 2; replay++) {
            append(1, List.of(change("t", 20, "")));
            send(change("c", 30, "'id':4,'status':'new'"), change("r", 40, "'id':5,'status':'new'"));
            publisher.close();
            send(change("r", 5, "'id':1,'status':'old'"), change("c", 15, "'id':3,'status':'late'"));
            assertThat(rows()).containsExactly("4:new", "5:new");
        }
        assertVerified();
    }

    @Test
    void aRowThatFollowsATruncationOfItsOwnOrderOutlastsAReplay() {
        for (int replay = 0; replay < 2; replay++) {
            send(
                    change("c", 20, "'id':1,'status':'old'"),
                    change("t", 20, ""),
                    change("c", 20, "'id':2,'status':'new'"));
            assertThat(rows()).containsExactly("2:new");
        }
    }

    @Test
    void aNullForAShortArrayIsNotBelievedIfTheSourcesRowIsWide() {
        add("marks", "list<double>");
        setAsideBadRecords();
        String unread = IntStream.range(0, 300).mapToObj(",'c%s':1"::formatted).collect(Collectors.joining());
        send(change("c", 10, "'id':1,'marks':[1,2,3]" + unread), change("c", 11, "'id':2,'marks':[1,2,3],'c0':1"));
        send(change("u", 20, "'id':1,'marks':null" + unread), change("u", 21, "'id':2,'marks':null,'c0':1"));
        assertThat(query("SELECT len(marks) FROM @ ORDER BY id")).containsExactly("3", "null");
        assertThat(table().edits().setAside()).isOne();
    }

    @Test
    void aRecordThatArrivesAfterAHigherTruncationIsKept() {
        send(change("t", 900, ""), change("r", 10, "'id':1"), change("c", 20, "'id':2"));
        assertThat(table().edits().setAside()).isEqualTo(2);
    }

    @Test
    void aStatementsOwnRowIsNoSecondRowOfTheSource() {
        sql("INSERT INTO @ (id, status) VALUES (1, 'own')");
        send(change("c", 10, "'id':1,'status':'brief'"), change("d", 11, "'id':1,'status':'brief'"));
        assertThat(rows()).isEmpty();
    }

    @Test
    void aNullForALongArrayInJsonIsBelievedOnlyIfTheOldKeysDeleteHasIt() {
        add("marks", "string");
        alter(new SchemaEdit.Remap("marks", "log", "json_text(after.marks)"));
        setAsideBadRecords();
        String marks = "'marks':" + Collections.nCopies(600, 0.5);
        send(change("c", 10, "'id':1," + marks), change("c", 11, "'id':3," + marks));
        send(change("d", 20, "'id':1," + marks), change("c", 20, "'id':2"), change("u", 30, "'id':3"));
        assertThat(query("SELECT concat(id, marks IS NULL) FROM @ ORDER BY id")).containsExactly("2true", "3false");
    }

    @Test
    void shiftingDeferredKeysKeepsEveryRow() {
        send(
                change("c", 1, "'id':1,'status':'a'"),
                change("c", 2, "'id':2,'status':'b'"),
                change("c", 3, "'id':3,'status':'c'"));
        for (int replay = 0; replay < 2; replay++) {
            send(change("d", 10, "'id':1,'status':'a'"), change("c", 10, "'id':2,'status':'a'"));
            send(
                    change("d", 11, "'id':2,'status':'b'"),
                    change("c", 11, "'id':3,'status':'b'"),
                    change("d", 12, "'id':3,'status':'c'"),
                    change("c", 12, "'id':4,'status':'c'"));
            assertThat(rows()).containsExactly("2:a", "3:b", "4:c");
        }
        send(change("d", 13, "'id':2,'status':'a'"), change("d", 20, "'id':3,'status':'b'"));
        assertThat(rows()).containsExactly("4:c");
        assertThat(table().edits().setAside()).isZero();
    }

    @Test
    void aNullForALongArrayInAStringIsNotBelievedButOneForALongTextIs() {
        setAsideBadRecords();
        List<Double> marks = Collections.nCopies(600, 0.5);
        send(
                change("c", 10, "'id':1,'status':" + marks),
                change("c", 11, "'id':2,'status':" + marks),
                change("c", 12, "'id':3,'status':'%s'".formatted(marks)),
                change("c", 13, "'id':4,'status':" + marks));
        send(
                change("u", 20, "'id':1,'status':null"),
                withSchema("'type':'array'", change("u", 21, "'id':2,'status':null")),
                withSchema("'type':'string'", change("u", 22, "'id':3,'status':null")),
                change("d", 23, "'id':4"),
                change("c", 23, "'id':5,'status':null"));
        assertThat(query("SELECT status IS NULL FROM @ ORDER BY id")).containsExactly("false", "false", "true");
        assertThat(table().edits().setAside()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shiftingDeferredKeysOverASnapshotsRowThatAStatementUpdatedKeepsEveryRow(boolean oneByOne) {
        send(envelope("r", 1, 5, "a"), envelope("r", 2, 5, "b"));
        sql("UPDATE @ SET status = 'mended' WHERE id = 2");
        send(
                oneByOne,
                change("d", 10, "'id':1,'status':'a'"),
                change("c", 10, "'id':2,'status':'a'"),
                change("d", 11, "'id':2,'status':'b'"),
                change("c", 11, "'id':3,'status':'b'"));
        assertThat(rows()).containsExactly("2:a", "3:b");
        assertThat(table().edits().setAside()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowThatOneTransactionInsertsAndDeletesGoesAfterAMissedDelete(boolean oneByOne) {
        send(envelope("c", 1, 5, "missed"), envelope("c", 2, 6, "missed"), envelope("c", 3, 7, "missed"));
        send(
                oneByOne,
                change("c", 10, "'id':1,'status':'brief'"),
                change("d", 11, "'id':1,'status':'brief'"),
                change("c", 12, "'id':2,'status':'brief'"),
                change("d", 13, "'id':2,'status':''"),
                change("c", 14, "'id':3,'status':'brief'"),
                withSchema("'default':'new'", change("d", 15, "'id':3,'status':'new'")));
        assertThat(rows()).contains("2:missed", "3:missed");
        acceptDoubts();
        assertThat(rows()).isEmpty();
        assertThat(table().edits().setAside())
                .as("the whole delete, which a deferrable key would send too")
                .isOne();
    }

    @Test
    void aRowThatPassesThroughATakenDeferredKeyLeavesThatKeysRow() {
        send(envelope("c", 1, 5, "a"), envelope("c", 2, 6, "b"));
        for (boolean oneByOne : List.of(false, false, true)) {
            send(
                    oneByOne,
                    change("d", 10, "'id':1,'status':'a'"),
                    change("c", 10, "'id':2,'status':'a'"),
                    change("d", 11, "'id':2,'status':'a'"),
                    change("c", 11, "'id':3,'status':'a'"));
            acceptTheOnlyDoubt();
            assertThat(rows()).containsExactly("2:b", "3:a");
        }
        assertVerified();
        send(change("d", 20, "'id':2,'status':'b'"));
        assertThat(rows()).containsExactly("3:a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesIfAPublishFallsBetweenItsSteps(boolean hasMoved) {
        send(envelope("c", 1, 5, "a"), envelope("c", 2, 6, "b"));
        if (hasMoved) {
            moveAndFold();
        }
        for (int replay = 0; replay < 2; replay++) {
            send(change("d", 10, "'id':1,'status':'a'"), change("c", 10, "'id':2,'status':'a'"));
            publisher.close();
            send(change("d", 11, "'id':2,'status':'a'"), change("c", 11, "'id':3,'status':'a'"));
            acceptTheOnlyDoubt();
            assertThat(rows()).containsExactly("2:b", "3:a");
        }
        assertVerified();
        send(change("d", 20, "'id':2,'status':'b'"));
        assertThat(rows()).containsExactly("3:a");
    }

    @Test
    void aChangeOfKeyThatTwoRoundsShareLosesNoLongArrayUnseen() {
        setAsideBadRecords();
        String marks = "'status':" + Collections.nCopies(600, 0.5);
        send(change("c", 1, "'id':1," + marks), change("c", 2, "'id':2," + marks), change("c", 3, "'id':3," + marks));
        send(true, half("newkey", change("d", 10, "'id':1," + marks)), half("oldkey", change("c", 10, "'id':4")));
        assertThat(table().edits().setAside()).isZero();

        send(true, half("newkey", change("d", 20, "'id':2")), half("oldkey", change("c", 20, "'id':5")));
        send(true, half("oldkey", change("c", 30, "'id':6")), half("newkey", change("d", 30, "'id':3")));
        assertThat(table().edits().setAside()).isEqualTo(2);
        assertThat(query("SELECT id FROM @ ORDER BY id")).containsExactly("3", "4", "6");
    }

    @Test
    void equalRowsOfADeferredKeyAreCounted() {
        send(envelope("c", 1, 5, "a"), envelope("c", 2, 6, "a"), envelope("c", 3, 7, "a"));
        List<Integer> fromAndTo = List.of(1, 3, 2, 3, 3, 4, 3, 5);
        send(IntStream.range(0, fromAndTo.size())
                .mapToObj(i -> change(i % 2 == 0 ? "d" : "c", 10 + i / 2, "'status':'a','id':" + fromAndTo.get(i)))
                .toArray(String[]::new));
        assertThat(rows()).containsExactly("3:a", "4:a", "5:a");
        send(change("d", 15, "'id':3,'status':'a'"));
        assertThat(rows()).containsExactly("4:a", "5:a");
        assertThat(table().edits().setAside()).isZero();
    }

    @Test
    void thePlaceholdersTextIsAValueBesideTheEarlierValue() {
        send(envelope("c", 1, 5, "first"), change("c", 6, "'id':2"), envelope("c", 3, 7, "long"));
        send(
                withBefore("'id':1,'status':'first'", change("u", 10, "'id':1,'status':" + LEFT_OUT)),
                withBefore("'id':2", change("u", 11, "'id':2,'status':" + LEFT_OUT)),
                withBefore("'id':3", change("u", 12, "'id':3,'status':" + LEFT_OUT)),
                change("c", 13, "'id':4,'status':''"),
                change("d", 14, "'id':4,'status':''"),
                change("c", 14, "'id':5,'status':" + LEFT_OUT),
                withBefore("'id':1,'status':" + LEFT_OUT, change("u", 15, "'id':1,'status':" + LEFT_OUT)));
        moveAndFold();
        String text = LEFT_OUT.replace("'", "");
        assertThat(rows()).containsExactly("1:" + text, "2:" + text, "3:long", "5:" + text);
        assertVerified();
    }

    @Test
    void aNullInTheOldKeysDeleteDoesNotMakeThePlaceholderAValue() {
        send(change("c", 10, "'id':1,'status':'a','note':'long'"));
        add("note", "string");

        send(change("d", 20, "'id':1"), change("c", 20, "'id':2,'status':'a','note':" + LEFT_OUT));

        assertThat(query("SELECT note FROM @ WHERE id = 2")).containsExactly("null");
    }

    /** The timestamp makes it a topic's record, which would have a header if it changed a key. */
    @Test
    void aDefaultInADeleteWithoutASchemaKeepsNoRow() {
        for (int id = 1; id <= 2; id++) {
            sql("INSERT INTO @ (id, status) VALUES (%s, 'own')".formatted(id));

            send(
                    change("c", 10 * id, "'status':'paid','id':" + id),
                    "{\"record_timestamp()\":1,"
                            + change("d", 10 * id + 1, "'status':'new','id':" + id)
                                    .substring(1));
            acceptDoubts();

            assertThat(rows()).isEmpty();
            assertThat(table().edits().setAside())
                    .as("since a deferrable key could send the same")
                    .isEqualTo(id);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDefaultInADeleteKeepsNoStatementsRowInALogWithoutHeaders(boolean oneByOne) {
        send(envelope("r", 2, 5, "b"));
        sql("INSERT INTO @ (id, status) VALUES (1, 'own')");
        sql("UPDATE @ SET status = 'mended'");
        send(oneByOne, change("c", 10, "'id':1,'status':'paid'"), change("d", 11, "'id':1,'status':'new'"));
        acceptDoubts();
        assertThat(rows()).containsExactly("2:mended");
    }

    @Test
    void aDeferredKeyKeepsItsNewRowIfTheTablesCopyOfTheOldOneDiffers() {
        send(envelope("r", 1, 5, "old"), envelope("c", 2, 6, "old"), envelope("c", 3, 7, "old"));
        sql("UPDATE @ SET status = 'mended' WHERE id < 3");
        add("note", "string");
        for (int id = 1; id <= 3; id++) {
            send(
                    change("c", 10 * id, "'status':'new','id':" + id),
                    "{\"record_timestamp()\":1,"
                            + change("d", 10 * id + 1, "'status':'old','note':'n','id':" + id)
                                    .substring(1));
            acceptDoubts();
        }
        assertThat(rows()).containsExactly("1:new", "2:new", "3:new");
    }

    @Test
    void aReplayShowsNoDroppedValueInAColumnThatWasAddedAgain() {
        send(envelope("c", 1, 10, "dropped"));
        addStatusAgain(new SourcePosition(null, 15));
        send(envelope("c", 1, 10, "dropped"), envelope("c", 2, 20, "new"));
        assertThat(query("SELECT status FROM @ ORDER BY id")).containsExactly("null", "new");
    }

    /** The envelope's time is new in a replay. In the other orders a transaction's changes tie, and a later change may too. */
    @ParameterizedTest
    @ValueSource(strings = {"source.lsn", "source.ts_ms", "after.version"})
    void norDoesItInAnotherOrderOrBesideTheEnvelopesTime(String order) {
        alter(new SchemaEdit.Remap("seq", "log", order));
        add("sent", "long");
        alter(new SchemaEdit.Remap("sent", "log", "ts_ms"));
        AtomicInteger clock = new AtomicInteger();
        BiFunction<Integer, String, String> changed = (lsn, fields) -> change("u", lsn, "'version':1," + fields)
                .replace(
                        "\"lsn\"",
                        "\"ts_ms\":%s,\"%s\"".formatted(lsn / 10, order.equals("source.lsn") ? "lsn" : "pos"))
                .replace("\"op\"", "\"ts_ms\":%s,\"op\"".formatted(clock.incrementAndGet()));
        Runnable beforeTheDrop = () -> send(
                true,
                changed.apply(10, "'id':1,'status':'dropped'"),
                changed.apply(11, "'id':1,'status':" + LEFT_OUT),
                changed.apply(12, "'id':3,'status':'dropped'"));
        beforeTheDrop.run();
        addStatusAgain(new SourcePosition(null, order.equals("source.lsn") ? 15 : 2));
        for (int replay = 0; replay < 2; replay++) {
            beforeTheDrop.run();
            moveAndFold();
            publisher.close();
            send(true, changed.apply(20, "'id':2"), changed.apply(21, "'id':2,'status':'new'"));
            assertThat(query("SELECT status FROM @ ORDER BY id")).containsExactly("null", "new", "null");
        }
        send(changed.apply(30, "'id':1,'status':'filled'"));
        assertThat(rows()).containsExactly("1:filled", "2:new", "null");
        assertVerified();
    }

    /** The order is the row's own, which neither changes. A new connector's first sequence has a null, and a new source's is low. */
    @Test
    void aSnapshotOrABackfillFillsAColumnThatWasAddedAfterADrop() {
        alter(new SchemaEdit.Remap("seq", "log", "after.version"));
        BiFunction<Integer, String, String> at =
                (time, change) -> change.replace("\"lsn\"", "\"ts_ms\":%s,\"pos\"".formatted(time));
        send(IntStream.rangeClosed(1, 3)
                .mapToObj(id -> at.apply(100, change("c", 50 + id, "'version':1,'id':" + id)))
                .toArray(String[]::new));
        addStatusAgain(new SourcePosition(null, 80));
        send(
                at.apply(90, change("r", 60, "'id':1,'version':1,'status':'sent'"))
                        .replace("[\\\"60\\\"", "[null"),
                at.apply(200, change("u", 70, "'id':2,'version':1,'status':'first'"))
                        .replace("[\\\"70\\\"", "[null"),
                at.apply(200, change("u", 10, "'id':3,'version':1,'status':'anew'")));
        assertThat(rows()).containsExactly("1:sent", "2:first", "3:anew");
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", "r"})
    void aChangeOfKeyGivesNoTruncatedRowBack(String op) {
        send(envelope(op, 1, 5, "truncated"));
        send(change("c", 21, "'id':1,'status':'new'"));
        append(1, List.of(change("t", 15, "")));
        send();
        send(change("d", 22, "'id':1,'status':'new'"), change("c", 22, "'id':2,'status':'new'"));
        assertThat(rows()).containsExactly("2:new");
        assertThat(table().edits().setAside()).isZero();
    }

    @Test
    void aChangeOfKeyThatTwoRoundsShareLosesNoShortArrayOfAWideRowUnseen() {
        setAsideBadRecords();
        String wide = IntStream.range(0, 300).mapToObj(",'c%s':1"::formatted).collect(Collectors.joining());
        send(IntStream.rangeClosed(1, 3)
                .mapToObj(id -> change("c", id, "'status':[1.5,2.5,3.5],'id':" + id))
                .toArray(String[]::new));
        send(true, half("newkey", change("d", 10, "'id':1")), half("oldkey", change("c", 10, "'id':4")));
        assertThat(table().edits().setAside()).isZero();

        send(true, half("newkey", change("d", 20, "'id':2")), half("oldkey", change("c", 20, "'id':5" + wide)));
        send(true, half("oldkey", change("c", 30, "'id':6" + wide)), half("newkey", change("d", 30, "'id':3")));
        assertThat(table().edits().setAside()).isEqualTo(2);
        assertThat(query("SELECT id FROM @ ORDER BY id")).containsExactly("3", "4", "6");
    }

    @Test
    void theHealthNamesAConverterThatHidesNullsBeforeAChangeHoldsADefault() {
        String optional = "'type':'string','optional':true,'default':'new'";
        String replacingNulls = envelope("c", 1, 10, "paid").replace("\"lsn\"", "\"snapshot\":\"false\",\"lsn\"");
        send(withSchema("'type':'string','optional':true", replacingNulls));
        assertThat(publisher.obstacle()).isEmpty();
        send(withSchema(optional, replacingNulls));
        assertThat(publisher.obstacle().orElseThrow()).contains("a snapshot's rows", "replace.null.with.default=false");
        send(withSchema(optional, envelope("c", 2, 20, "new")));
        assertThat(publisher.obstacle()).isEmpty();
        assertThat(rows()).containsExactly("1:paid", "2:new");
    }

    @Test
    void aSnapshotsRowThatEqualsAStatementsIsNoBadRecord() {
        send(envelope("c", 1, 10, "a"), envelope("c", 2, 11, "a"));
        sql("UPDATE @ SET status = 'b'");
        send(envelope("r", 1, 20, "b"), envelope("r", 2, 20, "c"));
        assertThat(rows()).containsExactly("1:b", "2:b");
        assertThat(table().edits().setAside()).isOne();
    }

    @Test
    void aDefaultThatMayStandForANullStopsItsLane() {
        String optional = "'type':'string','optional':true,'default':'new'";
        UnaryOperator<String> replacingNulls = record -> record.replace("\"lsn\"", "\"snapshot\":\"false\",\"lsn\"");
        send(
                withSchema(optional, envelope("c", 1, 10, "new")),
                withSchema(optional, replacingNulls.apply(envelope("c", 2, 11, "paid"))),
                withSchema("'default':'new'", replacingNulls.apply(envelope("c", 3, 12, "new"))));
        send(withSchema(optional, replacingNulls.apply(envelope("c", 4, 13, "new"))));
        assertThat(rows()).containsExactly("1:new", "2:paid", "3:new");
        assertThat(publisher.obstacle().orElseThrow()).contains("'status'", "replace.null.with.default=false");
    }

    @Test
    void aReplayedInsertOfTheDeletesOwnTransactionAddsNoRow() {
        String insert = committedAfter(50, envelope("c", 1, 10, "brief"));
        send(insert, committedAfter(50, envelope("d", 1, 20, "")));
        send(insert);
        assertThat(rows()).isEmpty();
    }

    @Test
    void aReplayedSnapshotUndoesNoChange() {
        String[] snapshot = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> envelope("r", id, 10, "old"))
                .toArray(String[]::new);
        send(snapshot);
        sql("UPDATE @ SET status = 'mended' WHERE id = 1");
        sql("DELETE FROM @ WHERE id = 2");
        send(envelope("u", 3, 20, "new"), envelope("d", 4, 21, ""));
        send(snapshot);
        assertThat(rows()).containsExactly("1:mended", "3:new");

        send(envelope("r", 3, 30, "later"), envelope("r", 4, 30, "later"));
        assertThat(rows()).containsExactly("1:mended", "3:later", "4:later");
    }

    @Test
    void aRecordsOwnSchemaTellsItsScaleAndUnit() {
        add("total", "decimal(12,2)");
        add("placed", "timestamp");
        alter(new SchemaEdit.Remap("total", "log", "debezium_decimal(after.total)"));
        alter(new SchemaEdit.Remap("placed", "log", "epoch_micros(after.placed)"));
        send("""
{"schema": {"fields": [{"field": "after", "fields": [
  {"field": "total", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "4"}},
  {"field": "placed", "name": "io.debezium.time.Timestamp"}]}]}, "payload": %s}""".formatted(change("c", 10, "'id':1,'total':'AeII','placed':1799143200000")));
        assertThat(query("SELECT total || ' ' || placed FROM @")).containsExactly("12.34 2027-01-05 10:00:00");
    }

    @Test
    void aPathThroughThePayloadHidesNoOtherColumn() {
        add("kind", "string");
        alter(new SchemaEdit.Remap("kind", "log", "payload.op"));
        send("{\"schema\":{},\"payload\":%s}".formatted(change("c", 10, "'id':1,'status':'a'")));
        assertThat(query("SELECT concat(id, status, seq, kind) FROM @")).containsExactly("1a10c");
    }

    /** A replay must raise none. */
    private void acceptTheOnlyDoubt() {
        if (table().edits().setAside() == 0) {
            acceptDoubts();
        }
    }

    private void addStatusAgain(SourcePosition since) {
        alter(new SchemaEdit.Drop("status"));
        assertThatThrownBy(() -> add("status", "string")).hasMessageContaining("--since");
        alter(new SchemaEdit.Add("status", ColumnType.parse("string"), false, 0, null, since));
    }

    private void add(String column, String type) {
        alter(new SchemaEdit.Add(column, ColumnType.parse(type)));
    }

    private void send(boolean oneByOne, String... records) {
        if (oneByOne) {
            Stream.of(records).forEach(this::send);
        } else {
            send(records);
        }
    }

    /** Of a change of key. A local log has no headers, but reads a key that is named as the field is. */
    private static String half(String header, String change) {
        return "{\"record_header(__debezium.%s)\":\"AA==\",%s".formatted(header, change.substring(1));
    }

    private static String withBefore(String fields, String change) {
        return change.replace(
                "\"before\":null", "'before':{%s}".formatted(fields).replace('\'', '"'));
    }

    static String withSchema(String ofStatus, String change) {
        return """
                {'schema': {'fields': [
                  {'field': 'before', 'fields': [{'field': 'status', %1$s}]}, {'field': 'after', 'fields': [{'field': 'status', %1$s}]},
                  {'field': 'source', 'fields': [{'field': 'snapshot', 'optional': true, 'default': 'false'}]}]}, 'payload': %2$s}""".formatted(ofStatus, change).replace('\'', '"');
    }

    /** Each ten positions are one transaction. */
    static String change(String op, int lsn, String fields) {
        String row = op.equals("t") ? null : "{" + fields + "}";
        return "{'before':%s,'after':%s,'source':{'sequence':'[\\'%s\\',\\'%4$s\\']','lsn':%4$s},'op':'%5$s'}"
                .formatted(op.equals("d") ? row : null, op.equals("d") ? null : row, lsn / 10 * 10, lsn, op)
                .replace('\'', '"');
    }
}
