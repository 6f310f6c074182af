package io.fedcat.stores.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.JsonRecords;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.Stamp;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link LogStore} must do. The log needs two lanes. */
public abstract class LogStoreContract extends StoreContract {
    private Fixture events;
    private LogStore log;

    @BeforeEach
    final void openLog() {
        events = Fixture.of(SourceKind.LOG, location());
        log = open(events);
    }

    @Test
    void anotherProcessReadsJustTheRangeAndColumnsThatItAsksFor() {
        log.append(0, ids(0, 5));
        log.append(1, records("{'id':10,'note':'a'}", "{'id':11,'note':'b'}"));
        long end = log.append(1, records("{'note':'c','other':{'id':[1]},'id':12}", "{'id':13}"));

        LogStore other = open(events);
        assertThat(other.ends(2)).isEqualTo(LaneVector.of(5, end));
        assertThat(other.read(LaneRange.of(1, 1, 3), events.only("note")).toList())
                .containsExactly(
                        Row.of(new Origin(Fixture.SOURCE, 1, 1), 1, "b"),
                        Row.of(new Origin(Fixture.SOURCE, 1, 2), 2, "c"));
        assertThat(other.read(LaneRange.of(0, 0, 5), events.only()).toList()).hasSize(5);
    }

    @Test
    void keepsEveryValueOfEveryType() {
        Fixture wide = EveryType.addTo(events);
        JsonRecords format = new JsonRecords(wide.all());
        long end = log.append(
                0,
                EveryType.rows().stream()
                        .map(row -> format.encode(row.values()))
                        .toList());

        assertThat(log.read(LaneRange.of(0, 0, end), wide.all()).toList()).isEqualTo(EveryType.rows());
    }

    @Test
    void aColumnThatIsAddedAgainDoesNotShowOldValues() {
        long added = log.append(0, records("{'id':1,'note':'old'}"));
        Fixture again = events.drop("note").add(3, "note", "int").marked("note", LaneVector.of(added));
        long end = log.append(0, records("{'id':2,'note':7}"));

        assertThat(column(1, log.read(LaneRange.of(0, 0, end), again.all()))).containsExactly(null, 7);
    }

    @Test
    void aWriterThatAnotherProcessHasFencedAppendsNothing() {
        UUID name = UUID.randomUUID();
        try (LogWriter writer = log.open(name)) {
            assertThat(writer.append(Map.of(0, ids(0, 3), 1, ids(3, 5)))).isEqualTo(Map.of(0, 3L, 1, 2L));

            LaneVector ends = open(events).fence(name, 2);

            assertThatExceptionOfType(StoreException.class).isThrownBy(() -> writer.append(Map.of(1, ids(5, 9))));
            assertThat(column(0, log.read(LaneRange.of(1, 0, ends.get(1)), events.all())))
                    .containsExactly(3L, 4L);
            assertThat(log.ends(2)).isEqualTo(ends);
        }
    }

    @Test
    void aRecordThatDoesNotFitStopsTheReadAtItsPosition() {
        long end = log.append(1, records("{'id':1}", "{'id':'one'}", "{'id':3}"));

        try (RowReader rows = log.read(LaneRange.of(1, 0, end), events.all())) {
            assertThat(rows.next()).isNotNull();
            assertThatExceptionOfType(MisfitException.class)
                    .isThrownBy(rows::next)
                    .withMessageContaining("position 1 of lane 1");
            assertThatExceptionOfType(MisfitException.class).isThrownBy(rows::next);
        }
    }

    @Test
    void aRangeThatWasNeverWrittenIsMissingUnlessItIsEmpty() {
        assertThat(log.read(LaneRange.of(0, 7, 7), events.all()).toList()).isEmpty();
        assertMissing(LaneRange.of(0, 0, 1));
        assertMissing(LaneRange.of(0, 0, log.append(0, ids(0, 3)) + 1));
    }

    @Test
    void producersOfOneLaneGetPositionsOfTheirOwn() throws Exception {
        List<Callable<Void>> producers = new ArrayList<>();
        for (long producer = 0; producer < 4; producer++) {
            long firstId = producer * 100;
            producers.add(() -> {
                LogStore own = open(events);
                for (long id = firstId; id < firstId + 100; id += 5) {
                    long end = own.append(0, ids(id, id + 5));
                    assertThat(column(0, own.read(LaneRange.of(0, end - 1, end), events.all())))
                            .containsExactly(id + 4);
                }
                return null;
            });
        }
        atOnce(producers);

        assertThat(column(0, log.read(LaneRange.of(0, 0, log.ends(1).get(0)), events.all())))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, 400).boxed().toList());
    }

    @Test
    void findsThePositionAtATime() {
        log.append(0, ids(0, 3));
        long young = log.append(0, ids(3, 5));
        Instant between = nextMillisecond();
        long end = log.append(0, ids(5, 9));

        assertThat(log.positionAt(LaneRange.of(0, 1, end), Instant.EPOCH)).isEqualTo(1);
        assertThat(log.positionAt(LaneRange.of(0, 1, end), between)).isEqualTo(young);
        assertThat(log.positionAt(LaneRange.of(0, 1, 4), between)).isEqualTo(4);
        assertThat(log.positionAt(LaneRange.of(0, 1, end), nextMillisecond())).isEqualTo(end);
    }

    @Test
    void collectingFreesWhatIsBelowTheRetainedStartAndNoMore() {
        log.append(0, ids(0, 10));
        log.append(1, ids(0, 10));

        assertThat(open(events).collect(startingAt(events, 10, 4))).isPositive();

        assertMissing(LaneRange.of(0, 0, 10));
        assertThat(log.read(LaneRange.of(1, 4, 10), events.all()).toList()).hasSize(6);
        assertThat(log.append(0, ids(10, 12))).isEqualTo(12);
    }

    @Test
    void aLaneWithRecordsThatTheTableNeverTookIsNotTrimmed() {
        log.append(0, ids(0, 10));
        log.append(1, ids(0, 10));
        Retention moved = startingAt(events, 10, 10);
        Retention.Store store = moved.stores().get(0);
        Retention late = new Retention(
                moved.version(),
                moved.horizon(),
                0,
                List.of(),
                List.of(new Retention.Store(
                        store.tableId(),
                        store.source(),
                        store.kind(),
                        store.location(),
                        store.identity(),
                        store.start(),
                        store.revision(),
                        store.fields(),
                        List.of(),
                        List.of(),
                        LaneVector.of(9, 0))),
                List.of(),
                moved.catalogId());

        log.collect(late);

        assertThat(log.read(LaneRange.of(0, 0, 10), events.all()).toList()).hasSize(10);
        assertMissing(LaneRange.of(1, 0, 10));
        assertThat(log.withheld(late)).singleElement().asString().contains("lane 0", "0 to 9");
        assertThat(join(events.as("test.audit", 2))).isEqualTo(LaneVector.of(0, 10));
    }

    @Test
    void recordsStayUntilEveryTableHasLetThemGo() {
        Fixture audit = events.as("test.audit", 2);
        log.append(0, ids(0, 10));
        join(audit);

        assertThat(log.collect(startingAt(events, 10))).isZero();
        assertThat(open(audit).read(LaneRange.of(0, 0, 10), audit.all()).toList())
                .hasSize(10);

        open(audit).collect(startingAt(audit, 10));
        assertMissing(LaneRange.of(0, 0, 10));
    }

    @Test
    void nothingIsTrimmedWhileATableOfAnotherCatalogHasLostItsHold() {
        Fixture foreign = events.inAnotherCatalog();
        log.append(0, ids(0, 10));
        join(foreign);
        log.board().remove(log.board().read().keySet());
        join(events);
        log.permitTrimming(holders -> true);

        assertThat(log.collect(startingAt(events, 10))).isZero();
        assertThat(log.withheld(startingAt(events, 10))).anyMatch(why -> why.contains("lost its hold"));
        assertThat(log.read(LaneRange.of(0, 0, 10), events.all()).toList()).hasSize(10);

        open(foreign).collect(startingAt(foreign, 10));
        assertMissing(LaneRange.of(0, 0, 10));
    }

    @Test
    void aTableThatHasLostItsHoldIsNoLongerWaitedForOnceItHasLeft() {
        Fixture foreign = events.inAnotherCatalog();
        log.append(0, ids(0, 10));
        join(foreign);
        log.board().remove(log.board().read().keySet());
        join(events);
        log.permitTrimming(holders -> true);
        assertThat(log.board().read().keySet()).anyMatch(name -> name.startsWith("awaited-"));

        open(foreign).vacate(foreign.departed(0));

        log.collect(startingAt(events, 10));
        assertMissing(LaneRange.of(0, 0, 10));
    }

    @Test
    void holdsThatWereLostAndPostedAgainLetNothingBeTrimmedWithoutANewPermit() {
        log.append(0, ids(0, 10));
        join(events);
        log.board().remove(log.board().read().keySet());
        join(events);

        assertThat(log.permitTrimming(holders -> false)).isFalse();
        assertThat(log.collect(startingAt(events, 10))).isZero();
        assertThat(log.withheld(startingAt(events, 10)))
                .singleElement()
                .asString()
                .contains("table trim test.events");

        assertThat(log.permitTrimming(holders -> holders.size() == 1)).isTrue();
        log.collect(startingAt(events, 10));
        assertMissing(LaneRange.of(0, 0, 10));
    }

    @Test
    void aHoldThatHasEndedIsNotTakenForALostOne() {
        Fixture audit = events.as("test.audit", 2);
        join(audit);
        open(audit).vacate(audit.departed(0));

        // As a publisher does that was frozen while its table was dropped.
        open(audit).rejoin(audit.table().schema().id(), 2);

        assertThat(open(audit).kept()).isEmpty();
    }

    /** Boards that have never heard of the table are what it finds after both were lost, or were put back from an older copy. */
    @Test
    void aTableThatBothBoardsHaveForgottenStopsAllTrimmingUntilADiscard() {
        log.append(0, ids(0, 10));
        join(events);
        Fixture foreign = events.inAnotherCatalog();

        open(foreign).rejoin(foreign.table().schema().id(), 2);
        open(foreign).collect(startingAt(foreign, 10));

        assertThat(log.collect(startingAt(events, 10))).isZero();
        assertThat(log.withheld(startingAt(events, 10))).anyMatch(why -> why.contains("both lost"));
        assertThat(log.read(LaneRange.of(0, 0, 10), events.all()).toList()).hasSize(10);

        open(foreign).discardKept(Long.MAX_VALUE);
        open(foreign).rejoin(foreign.table().schema().id(), 2);
        assertThat(log.collect(startingAt(events, 10))).isPositive();
    }

    /** The other table's mark is that of another lane, as if its own lane had been lost and filled again to the same length. */
    @Test
    void nothingIsTrimmedWhileAnotherTablesHoldSpeaksOfOtherRecords() {
        Fixture audit = events.as("test.audit", 2);
        log.append(0, ids(0, 10));
        log.append(1, ids(100, 110));
        join(events);
        join(audit);
        LogEnds ends = log.check(new LaneBounds(LaneVector.zeros(2), LaneVector.zeros(2), LaneVector.EMPTY));
        LaneVector ofALostLog = ends.revision().with(0, ends.revision().get(1));
        open(audit).collect(startingAt(audit, 10, 10), new LaneBounds(ends.end(), ends.end(), ofALostLog));

        assertThat(log.collect(startingAt(events, 10, 10))).isZero();
        assertThat(log.withheld(startingAt(events, 10, 10)))
                .singleElement()
                .asString()
                .contains("test.audit");
        assertThat(log.read(LaneRange.of(0, 0, 10), events.all()).toList()).hasSize(10);
    }

    @Test
    void recordsThatCameAfterTheBackupAreKeptUntilTheyAreDiscarded() {
        join(events);
        log.append(0, ids(0, 10));
        Fixture restored = events.restoredAt(1000).atSchema(1001);
        LaneBounds backedUp = new LaneBounds(LaneVector.zeros(1), LaneVector.of(4), LaneVector.EMPTY);
        Source source = restored.source().with(backedUp);
        anotherProcess().takeOver(restored.table(), source, 1000);

        assertThat(open(restored).collect(startingAt(restored, 10))).isZero();
        assertThat(log.withheld(startingAt(restored, 10))).anyMatch(why -> why.contains("backup discard test.events"));
        // The catalog that was backed up cannot give them up.
        log.discardKept(999);
        assertThat(log.kept()).hasSize(1);
        assertThat(log.read(LaneRange.of(0, 0, 10), events.all()).toList()).hasSize(10);

        log.discardKept(1001);
        anotherProcess().takeOver(restored.table(), source, 1000);
        assertThat(log.kept()).isEmpty();
        open(restored).collect(startingAt(restored, 10));
        assertThat(log.floor(1)).isEqualTo(LaneVector.of(10));
    }

    @Test
    void aColumnThatGetsALostColumnsIdAfterARestoreDoesNotShowItsValues() {
        Fixture lost = events.add(3, "size", "string");
        Stamp stamp = Stamp.of(lost.table(), UUID.randomUUID());
        log.append(0, records("{'id':1,'size':'large','%s':'%s'}".formatted(Stamp.KEY, stamp.text())));
        Fixture restored = events.atSchema(1000).add(3, "size", "long");

        assertThat(column(0, log.read(LaneRange.of(0, 0, 1), lost.only("size"))))
                .containsExactly("large");
        assertThat(column(0, log.read(LaneRange.of(0, 0, 1), restored.only("size"))))
                .singleElement()
                .isNull();
    }

    @Test
    void aColumnThatARestoreBringsBackDoesNotShowItsSuccessorsValues() {
        Fixture backedUp = events.add(3, "size", "long").add(4, "port", "string");
        Fixture lost = backedUp.drop("size").add(5, "size", "string");
        Stamp stamp = Stamp.of(lost.table(), UUID.randomUUID());
        log.append(0, records("{'id':1,'size':'large','port':'Oslo','%s':'%s'}".formatted(Stamp.KEY, stamp.text())));
        LaneRange record = LaneRange.of(0, 0, 1);

        assertThat(column(0, log.read(record, lost.only("size")))).containsExactly("large");
        assertThat(column(0, log.read(record, backedUp.only("port")))).containsExactly("Oslo");
        assertThat(column(0, log.read(record, backedUp.only("size"))))
                .singleElement()
                .isNull();
    }

    @Test
    void onlyARemapShowsWhatAnIngestSentForAnotherColumn() {
        Fixture backedUp = events.add(3, "size", "double");
        Fixture lost = backedUp.drop("size").add(4, "size", "long");
        Stamp stamp = Stamp.of(lost.table(), UUID.randomUUID());
        log.append(0, records("{'id':1,'size':7,'%s':'%s'}".formatted(Stamp.KEY, stamp.text())));
        LaneRange record = LaneRange.of(0, 0, 1);
        Fixture restored = backedUp.atSchema(1000);
        Fixture withALaterId = lost.drop("size").add(5, "size", "double");
        Fixture withTheLostId = restored.drop("size").add(4, "size", "double");

        for (Fixture table : List.of(restored, withALaterId, withTheLostId)) {
            assertThat(column(
                            0, log.read(record, table.keep("size").keep("size").only("size"))))
                    .singleElement()
                    .isNull();
            assertThat(column(
                            0,
                            log.read(
                                    record,
                                    table.map("size", "size").keep("size").only("size"))))
                    .containsExactly(7.0);
        }
    }

    @Test
    void aTableThatJoinsIsToldWhatWasLetGo() {
        Fixture audit = events.as("test.audit", 2);
        log.append(0, ids(0, 10));
        log.collect(startingAt(events, 6));

        assertThat(join(audit)).isEqualTo(LaneVector.of(6, 0));
    }

    @Test
    void aDroppedTablesRetentionFreesNothingOfTheNextTableOfItsName() {
        Fixture again = events.as("test.events", 2).add(3, "port", "string");
        log.append(0, ids(0, 10));
        join(again);

        assertThat(log.collect(startingAt(events, 10))).isZero();
        assertThat(open(again).read(LaneRange.of(0, 0, 10), again.all()).toList())
                .hasSize(10);
    }

    @Test
    void aDroppedTableHoldsNothingOnceTheNextOfItsNameHasLetItGo() {
        Fixture again = events.as("test.events", 2).add(3, "port", "string");
        join(events);
        log.append(0, ids(0, 10));

        assertThat(open(again).collect(startingAt(again, 10))).isPositive();
    }

    @Test
    void anotherCatalogsTableOfTheSameNameNeitherMovesNorEndsAHold() {
        Fixture staging = events.inAnotherCatalog();
        join(events);
        join(staging);
        log.append(0, ids(0, 10));

        assertThat(open(staging).collect(startingAt(staging, 10))).isZero();
        open(staging).vacate(staging.departed(0));
        assertThat(open(staging).collect(startingAt(staging, 10))).isZero();
        assertThat(log.read(LaneRange.of(0, 0, 10), events.all()).toList()).hasSize(10);
    }

    @Test
    void vacatingEndsTheHoldAndLeavesTheRecords() {
        Fixture audit = events.as("test.audit", 2);
        join(audit);
        log.append(0, ids(0, 10));

        open(audit).vacate(audit.departed(0));
        assertThat(log.read(LaneRange.of(0, 0, 10), events.all()).toList()).hasSize(10);
        assertThat(log.collect(startingAt(events, 10))).isPositive();
    }

    @Test
    void vacatingSparesTheHoldOfALogThatWasAttachedAgain() {
        Fixture audit = events.as("test.audit", 2);
        join(audit.add(3, "port", "string"));
        log.append(0, ids(0, 10));

        open(audit).vacate(audit.departed(0));
        assertThat(log.collect(startingAt(events, 10))).isZero();
    }

    @Test
    void aRetentionOfAnotherStoreFreesNothing() {
        log.append(0, ids(0, 10));

        assertThat(log.collect(startingAt(Fixture.of(SourceKind.LOG, location().replaceFirst("\\?|$", "2$0")), 10)))
                .isZero();
        assertThat(log.read(LaneRange.of(0, 0, 10), events.all()).toList()).hasSize(10);
    }

    /** Records with these ids. */
    public static List<byte[]> ids(long from, long to) {
        return records(
                LongStream.range(from, to).mapToObj(id -> "{'id':" + id + "}").toArray(String[]::new));
    }

    private static List<byte[]> records(String... json) {
        return Stream.of(json)
                .map(record -> record.replace('\'', '"').getBytes(UTF_8))
                .toList();
    }

    private static Retention startingAt(Fixture fixture, long... start) {
        return fixture.retaining(LaneVector.of(start), LaneVector.EMPTY);
    }

    private LaneVector join(Fixture fixture) {
        return open(fixture).join(fixture.table().schema().id(), 2);
    }

    private LogStore open(Fixture fixture) {
        return anotherProcess().log(fixture.table(), fixture.source());
    }

    private void assertMissing(LaneRange range) {
        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> log.read(range, events.all()).toList());
    }

    @Override
    final SourceKind kind() {
        return SourceKind.LOG;
    }
}
