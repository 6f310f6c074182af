package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.model.error.ErrorCode.BAD_MAPPING;
import static io.fedcat.model.error.ErrorCode.CLAIM_ENDED;
import static io.fedcat.model.error.ErrorCode.SOURCE_EXISTS;
import static io.fedcat.model.error.ErrorCode.WRONG_LOG;
import static io.fedcat.model.error.ErrorCode.WRONG_SOURCE_KIND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How a table tells its logs apart, takes no record twice, and follows a store to another location. */
class LogSourceTest {
    private static final String TOPIC = "kafka://a:9092/events";
    private static final String ALIAS = "kafka://b:9092/events?trim=true";

    private final Fixture f = new Fixture();

    @Test
    void aLogThatIsAttachedAgainMustStartAfterWhatTheTableTook() {
        takeTenAndDetach();

        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("topic", TOPIC, 2)), "lane 1", "start at 10");
        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("renamed", ALIAS, 2).startingAt(LaneVector.of(0, 9))), "twice");
        f.refuse(
                SOURCE_EXISTS,
                attach(SourceSpec.log("renamed", "kafka://c/other", 2).identifiedAs("one")),
                "twice");
        f.save(attach(SourceSpec.log("topic", TOPIC, 2).startingAt(LaneVector.of(0, 10))));
    }

    @Test
    void theOverlapIsAlsoFoundInALaneOrAnIdentityThatComesLater() {
        takeTenAndDetach();

        f.save(attach(SourceSpec.log("narrow", TOPIC, 1)));
        f.refuse(SOURCE_EXISTS, new AddLanes(EVENTS, f.schemaId(), "narrow", 1, LaneVector.of(0)), "twice");
        f.save(new DetachSource(EVENTS, f.schemaId(), "narrow"));
        f.refuse(SOURCE_EXISTS, publication("log", 0, 5, "one", 1), "twice");
    }

    @Test
    void aLogThatStartsOverNeedsANewNameAndAnotherIdentityOrTheOperatorsWord() {
        takeTenAndDetach();

        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("topic", TOPIC, 2).identifiedAs("two")), "new name");
        f.save(attach(SourceSpec.log("recreated", TOPIC, 2).identifiedAs("two")));
        f.save(new AttachSource(
                EVENTS, f.schemaId(), SourceSpec.log("truncated", ALIAS, 2).identifiedAs("one"), LaneSet.of(1)));
    }

    @Test
    void aNameThatHasPublishedIsNotGivenToAnotherLog() {
        takeTenAndDetach();
        SourceSpec other = SourceSpec.log("topic", "/other", 2).startingAt(LaneVector.of(0, 10));

        f.refuse(SOURCE_EXISTS, attach(other.identifiedAs("two")), "never used");
        f.save(attach(other.at(TOPIC).startingAt(LaneVector.of(1, 11))));
        f.refuse(SOURCE_EXISTS, publication("topic", 1, 12, "two", 1), "never used");
    }

    @Test
    void aNameStaysUsedWhenItsLogBeginsAnewUnderAnother() {
        takeTenAndDetach();
        f.save(new AttachSource(EVENTS, f.schemaId(), SourceSpec.log("repaired", TOPIC, 2), LaneSet.of(1)));
        discard("repaired");

        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("topic", "/other", 2)), "never used");
        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("topic", TOPIC, 2)), "never used");
        f.refuse(SOURCE_EXISTS, attach(SourceSpec.rows("topic", "/other", 2)), "new name");
    }

    @Test
    void onlyTheLanesThatAreNamedMayOverlap() {
        f.save(attach(SourceSpec.log("topic", TOPIC, 2)));
        for (int lane = 0; lane < 2; lane++) {
            f.save(publication("topic", lane, 10, "one", 7));
            f.save(f.copy("topic", lane, 8));
        }
        discard("topic");
        SourceSpec again = SourceSpec.log("again", TOPIC, 2);

        f.refuse(
                SOURCE_EXISTS,
                new AttachSource(EVENTS, f.schemaId(), again, true, LaneSet.NONE, false),
                "lane 0, lane 1");
        f.refuse(SOURCE_EXISTS, new AttachSource(EVENTS, f.schemaId(), again, LaneSet.of(0)), "lane 1", "twice");
        f.save(new AttachSource(EVENTS, f.schemaId(), again.startingAt(LaneVector.of(0, 8)), LaneSet.of(0)));

        assertThat(f.lanes("again"))
                .isEqualTo(new LaneBounds(LaneVector.of(0, 8), LaneVector.of(0, 10), LaneVector.of(0, 7), "one"));
    }

    @Test
    void aLogThatIsAttachedAgainGetsBackWhatShowsATruncationAndWhatAllowsTrimming() {
        takeTenAndDetach();

        f.save(attach(SourceSpec.log("again", ALIAS, 2).startingAt(LaneVector.of(0, 10))));

        assertThat(LaneRange.shownBy(f.table().source("again"), 1)).isEqualTo(new LaneRange(1, 10, 10, 1));
        assertThat(retained(ALIAS).attachedAt()).isEqualTo(LaneVector.of(0, 0));
    }

    @Test
    void aFormerLogThatWasNotRecognizedWhenItWasAttachedIsNotPublished() {
        takeTenAndDetach();
        f.save(attach(SourceSpec.log("moved", "kafka://c/other", 2).startingAt(LaneVector.of(0, 10))));

        f.refuse(SOURCE_EXISTS, publication("moved", 1, 12, "one", 1), "attach it with its identity");
    }

    @Test
    void recordsThatComeBackReadAsTheyDid() {
        f.save(f.alter(
                new SchemaEdit.Add("first", ColumnType.parse("float")),
                new SchemaEdit.Add("second", ColumnType.parse("float"))));
        f.publish("log", 0, 4);
        f.publish("log", 1, 3);
        f.save(f.alter(
                Fixture.add("early"),
                Fixture.add("dropped"),
                new SchemaEdit.Widen("first", ColumnType.parse("double"))));
        f.publish("log", 0, 9);
        f.publish("log", 1, 5);
        discard("log");
        f.save(f.alter(
                Fixture.add("late"),
                new SchemaEdit.Drop("dropped"),
                new SchemaEdit.Widen("second", ColumnType.parse("double"))));

        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("log", "/log", 1)), "lane 1");
        AttachSource truncated =
                new AttachSource(EVENTS, f.schemaId(), SourceSpec.log("log", "/log", 4), LaneSet.of(1));
        f.refuse(SOURCE_EXISTS, truncated, "--new-from 1=");
        f.save(truncated.withNewFrom(Map.of(1, 4L)));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        Source log = f.table().source("log");
        assertThat(log.marks().firstPositions(0)).isEqualTo(Map.of(idOf("early"), 4L, idOf("late"), 9L));
        assertThat(log.marks().firstPositions(1))
                .as("the truncated lane's marks")
                .isEqualTo(Map.of(idOf("early"), 3L, idOf("late"), 4L));
        assertThat(log.mapping())
                .filteredOn(field -> field.floatBelow().size() > 0)
                .extracting(Field::column, Field::floatBelow)
                .containsExactly(
                        tuple(idOf("first"), LaneVector.of(4, 3, 0, 0)),
                        tuple(idOf("second"), LaneVector.of(9, 4, 0, 0)));
        assertThat(log.mapping())
                .as("the fields whose names nobody has chosen on purpose")
                .filteredOn(field -> !field.choice().exposed())
                .extracting(Field::column)
                .containsExactly(idOf("first"), idOf("second"), idOf("early"), idOf("late"));
        f.publish("log", 1, 1);
        f.save(f.alter(Fixture.add("last")));
        assertThat(f.table().source("log").marks().firstPositions(1))
                .containsEntry(idOf("last"), 1L)
                .containsEntry(idOf("late"), 4L);
    }

    @Test
    void aSecondLogNeedsAMappingAfterARenameWhileTheFirstIsStillAttached() {
        f.save(f.alter(new SchemaEdit.Rename("pallets", "units")));

        f.refuse(BAD_MAPPING, attach(SourceSpec.log("topic", TOPIC, 2)), "\"units\": \"pallets\"");
    }

    @Test
    void aLogsMappingNamesOnlyTheExceptionsAmongWhichAreRenamedColumns() {
        f.save(f.alter(new SchemaEdit.Rename("pallets", "units")));
        f.refuse(BAD_MAPPING, attach(mapped(Map.of("id", "record_key()"))), "\"units\": \"pallets\"");
        assertThat(f.table().level()).isEqualTo(FormatLevel.OLDEST);

        f.save(attach(mapped(Map.of("id", "record_key()", "units", "pallets"))));

        assertThat(f.table().source("topic").mapping())
                .extracting(Field::name)
                .containsExactly("record_key()", "pallets", "weight", "price");
        assertThat(f.table().level()).as("an earlier reader would find nulls").isEqualTo(FormatLevel.LEVEL_12);
    }

    private static SourceSpec mapped(Map<String, String> mapping) {
        return new SourceSpec("topic", SourceKind.LOG, TOPIC, 2, LaneVector.EMPTY, null, 0, mapping);
    }

    @Test
    void rowsThatWereDiscardedMayBeTakenAgain() {
        f.publish("log", 0, 10);
        f.save(f.copy("log", 0, 4));

        f.refuse(WRONG_SOURCE_KIND, new DetachSource(EVENTS, f.schemaId(), "rows", true));
        f.save(new DetachSource(EVENTS, f.schemaId(), "log", true));
        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("again", "file:/log/", 1).startingAt(LaneVector.of(3))));
        f.save(attach(SourceSpec.log("log", "/log", 1).startingAt(LaneVector.of(4))));
    }

    @Test
    void oneLogCannotBeTwoSources() {
        f.save(attach(SourceSpec.log("topic", TOPIC, 2).identifiedAs("one")));

        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("twin", TOPIC + "?trim=true", 2)), "same log");
        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("twin", ALIAS, 2).identifiedAs("one")), "same log");
        f.save(attach(SourceSpec.log("twin", ALIAS, 2)));
        f.refuse(SOURCE_EXISTS, publication("twin", 0, 5, "one", 1), "same log");
    }

    @Test
    void theFirstPublishRecordsTheIdentityAndEachOneItsEpoch() {
        f.publish("log", 1, 3);
        f.save(publication("log", 0, 5, "one", 7));
        f.save(f.copy("log", 0, 2));
        f.save(new AddLanes(EVENTS, f.schemaId(), "log", 4, LaneVector.of(0)));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertThat(f.lanes("log").identity()).isEqualTo("one");
        assertThat(f.lanes("log").revision()).isEqualTo(LaneVector.of(7, 0, 0, 0, 0));
        assertThat(LaneRange.shownBy(f.table().source("log"), 0)).isEqualTo(new LaneRange(0, 2, 5, 7));
        f.refuse(WRONG_LOG, publication("log", 0, 9, "two", 7), "one", "two");
    }

    @Test
    void aPublishWithAnIdentityErasesNoRevisionEither() {
        f.save(publication("log", 0, 5, "one", 7));

        f.refuse(WRONG_LOG, publication("log", 0, 9, "one", 0), "found 0");
        assertThat(f.lanes("log").revisionOf(0)).isEqualTo(7);
    }

    @Test
    void thePositionsThatALogSkipsWhenItIsAttachedAgainAreNotCountedAsLost() {
        takeTenAndDetach();

        f.save(attach(SourceSpec.log("topic", TOPIC, 2).startingAt(LaneVector.of(3, 25))));

        assertThat(f.catalog.rowCounts(EVENTS).skipped()).containsEntry("topic", 18L);
    }

    @Test
    void aLogIsCountedAnewAfterAHandOffThatCouldNotCount() {
        f.save(publication("log", 0, 20, "one", 7));
        handOffSkipping(5, 2);
        handOffSkipping(10, RowCounts.UNCOUNTED);
        handOffSkipping(20, 3);
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        RowCounts counts = Json.read(Json.write(f.catalog.rowCounts(EVENTS)), RowCounts.class);
        assertThat(counts.skipped()).containsEntry("log", 3L);
        assertThat(counts.firstCounted("log", 0)).isEqualTo(10);
        assertThat(counts.firstCounted("log", 1)).isZero();
    }

    private void handOffSkipping(long to, long skipped) {
        HandOff copy = f.copy("log", 0, to);
        Destination.ToFiles all = (Destination.ToFiles) copy.into();
        Destination into = skipped == RowCounts.UNCOUNTED
                ? new Destination.Nowhere()
                : new Destination.ToFiles(all.source(), all.manifest(), all.rows() - skipped);
        f.save(new HandOff(EVENTS, "log", copy.token(), copy.schemaId(), copy.ranges(), into, skipped));
    }

    @Test
    void aPublishWithoutAnIdentityErasesNoRevision() {
        f.save(publication("log", 0, 5, "one", 7));

        f.refuse(WRONG_LOG, f.publication("log", 0, 9), "no identity");
        assertThat(f.lanes("log").revisionOf(0)).isEqualTo(7);
    }

    @Test
    void aRelocatedStoreKeepsWhatOlderVersionsNeedAndIsNeverVacated() {
        f.publish("log", 0, 10);
        f.save(f.copy("log", 0, 10));
        f.publish("rows", 0, 10);
        f.save(f.copy("rows", 0, 10));
        f.save(relocate("rows", "/moved"));

        // A collector goes by all entries of its table and source, whatever their locations.
        assertThat(f.catalog.retention(EVENTS).stores())
                .filteredOn(store ->
                        store.tableId() == f.table().id() && store.source().equals("rows"))
                .extracting(store -> store.start().get(0))
                .containsExactlyInAnyOrder(0L, 10L);
        f.outwaitRetention();
        assertThat(retained("/moved").start().get(0)).isEqualTo(10);
        assertThat(f.catalog.retention(EVENTS).departed()).isEmpty();
    }

    /** Found by {@code RowByRowTest}. The first log was taken for the second at a former location. */
    @Test
    void aDetachedLogOfTheSameNameFreesNoLaneOfItsSuccessor() {
        f.save(attach(SourceSpec.log("topic", "/first", 2).startingAt(LaneVector.of(0, 50))));
        f.save(new DetachSource(EVENTS, f.schemaId(), "topic"));
        f.save(attach(SourceSpec.log("topic", "/second", 1)));

        assertThat(retained("/second").start()).isEqualTo(LaneVector.of(0));
    }

    @Test
    void relocatingRefusesTheWorkThatWentToTheOldLocation() {
        f.publish("log", 0, 10);
        HandOff intoFiles = f.copy("log", 0, 10);
        f.save(relocate("files", "/lake"));
        f.refuse(CLAIM_ENDED, intoFiles);

        Publish rows = f.publication("rows", 0, 10);
        f.save(relocate("rows", "/database"));
        f.refuse(CLAIM_ENDED, rows);
    }

    @Test
    void aFileStoresUrlHasNoQueryAndNoFragment() {
        for (String url : List.of("s3://lake/ops?region=eu-west-1", "s3://lake/#")) {
            f.refuse(ErrorCode.MALFORMED, attach(SourceSpec.files("more", url)), "no '?' or '#'");
            f.refuse(ErrorCode.MALFORMED, relocate("files", url), "no '?' or '#'");
        }
        f.save(relocate("files", "/lake/#1"));
    }

    @Test
    void aRelocationIsRefusedIfTheSourceHasChangedSinceItsCheck() {
        LaneBounds checked = f.lanes("rows");
        f.publish("rows", 0, 10);

        f.refuse(ErrorCode.BOUND_BEHIND, new RelocateSource(EVENTS, f.schemaId(), "rows", "/copy", checked, null));
        checked = f.lanes("rows");
        f.publish("log", 0, 10);
        f.save(new RelocateSource(EVENTS, f.schemaId(), "rows", "/copy", checked, null));
    }

    @Test
    void aRelocationReplacesAMarkerButNotTheIdentityOfALogThatHasGivenRows() {
        String first = "00000000-0000-4000-8000-000000000001";
        String second = "00000000-0000-4000-8000-000000000002";
        f.save(attach(SourceSpec.files("more", "/more").identifiedAs(first)));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        assertThat(f.table().source("more").marker()).isEqualTo(first);

        f.refuse(ErrorCode.MALFORMED, new RelocateSource(EVENTS, f.schemaId(), "more", "/new", null, "../other"));
        f.save(new RelocateSource(EVENTS, f.schemaId(), "more", "/new", null, second));
        assertThat(f.table().source("more").marker()).isEqualTo(second);

        f.save(new RelocateSource(EVENTS, f.schemaId(), "log", "/new", null, "one"));
        f.save(publication("log", 0, 10, "one", 7));
        f.refuse(WRONG_LOG, new RelocateSource(EVENTS, f.schemaId(), "log", "/newer", null, "two"));
    }

    @Test
    void aLogThatHasGivenRowsMovesOnlyOnceItCanBeRecognized() {
        f.publish("log", 0, 10);

        f.refuse(WRONG_LOG, relocate("log", "/other"), "publisher");
        f.save(publication("log", 0, 10, "one", 0));
        f.save(relocate("log", "/other"));
        assertThat(f.lanes("log").end().get(0)).isEqualTo(10);
    }

    @Test
    void theRetentionSaysWhereEachLaneWasAttached() {
        f.save(attach(SourceSpec.log("topic", TOPIC, 2).startingAt(LaneVector.of(990, 0))));
        f.save(new AddLanes(EVENTS, f.schemaId(), "topic", 2, LaneVector.of(7)));
        f.publish("topic", 0, 1000);
        f.save(f.copy("topic", 0, 1000));
        f.outwaitRetention();
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertThat(retained(TOPIC).attachedAt()).isEqualTo(LaneVector.of(990, 0, 7));
    }

    @Test
    void aLogThatFollowsOneWhoseKeysWereNotTheColumnsNamesNeedsAMapping() {
        f.save(f.alter(new SchemaEdit.Remap("price", "log", "tariff.price")));
        f.save(new DetachSource(EVENTS, f.schemaId(), "log", true));
        f.save(f.alter(new SchemaEdit.Rename("pallets", "units")));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        f.refuse(
                BAD_MAPPING,
                attach(SourceSpec.log("log", "/log", 1)),
                "\"units\": \"pallets\"",
                "\"price\": \"tariff.price\"");
        Map<String, String> keys = Map.of("id", "id", "units", "pallets", "weight", "weight", "price", "tariff.price");
        f.save(attach(new SourceSpec("log", SourceKind.LOG, "/log", 1, LaneVector.EMPTY, null, 0, keys)));
        f.save(f.alter(new SchemaEdit.Drop("price"), new SchemaEdit.Rename("units", "pallets")));
        f.save(attach(SourceSpec.log("topic", TOPIC, 2)));
    }

    private void takeTenAndDetach() {
        f.save(attach(SourceSpec.log("topic", TOPIC, 2)));
        f.save(publication("topic", 1, 10, "one", 1));
        f.save(f.copy("topic", 1, 10));
        f.save(new DetachSource(EVENTS, f.schemaId(), "topic"));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
    }

    private void discard(String source) {
        f.save(new DetachSource(EVENTS, f.schemaId(), source, true));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
    }

    private int idOf(String column) {
        return f.table().schema().columns().stream()
                .filter(each -> each.name().equals(column))
                .findAny()
                .orElseThrow()
                .id();
    }

    private AttachSource attach(SourceSpec source) {
        return new AttachSource(EVENTS, f.schemaId(), source);
    }

    private RelocateSource relocate(String source, String location) {
        return new RelocateSource(EVENTS, f.schemaId(), source, location);
    }

    private Publish publication(String source, int lane, long to, String identity, long epoch) {
        LaneRange range = new LaneRange(lane, f.lanes(source).end().get(lane), to, epoch);
        return new Publish(EVENTS, source, f.claim(source, ClaimKind.WRITE, lane), 0, List.of(range), identity);
    }

    private Retention.Store retained(String location) {
        return f.catalog.retention(EVENTS).stores().stream()
                .filter(store -> store.location().equals(location))
                .findAny()
                .orElseThrow();
    }
}
