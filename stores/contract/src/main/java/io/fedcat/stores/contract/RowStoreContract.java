package io.fedcat.stores.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.OriginRun;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Traces;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link RowStore} must do. */
public abstract class RowStoreContract extends StoreContract {
    private static final Origin ORIGIN = new Origin("log", 4, 40);

    private Fixture events;
    private RowStore store;

    @BeforeEach
    final void openStore() {
        events = Fixture.of(SourceKind.ROWS, location());
        store = open(events);
    }

    @Test
    void aMarkerIsLeftOnceAndFoundAgain() {
        assertMarks(RowStore.Provider.class);
    }

    @Test
    void eachRevisionReadsAsItWas() {
        stage(1, 0, 0, rows(0, 3, "first"));
        stage(2, 3, 1, List.of(row(1, "corrected"), row(3, "added")), 2L);
        stage(3, 4, 2, List.of(row(1, "again")));

        assertThat(read(0, 3, 1)).isEqualTo(rows(0, 3, "first"));
        assertThat(read(0, 4, 2)).containsExactly(row(0, "first"), row(1, "corrected"), row(3, "added"));
        assertThat(read(1, 3, 3)).containsExactly(row(1, "again"));
    }

    @Test
    void tellsWhichRowsDifferBetweenTwoRevisions() {
        stage(1, 0, 0, rows(0, 4, "first"));
        stage(2, 4, 1, List.of(row(1, "corrected"), row(4, "added")), 2L);
        stage(3, 5, 2, List.of(row(3, "corrected")));

        assertThat(store.differences(range(0, 5, 2), 1)).containsExactly(1L, 2L);
        assertThat(store.differences(range(0, 5, 2), 3)).containsExactly(3L);
        assertThat(store.differences(range(2, 4, 1), 3)).containsExactly(2L, 3L);
        assertMissing(() -> store.differences(range(0, 5, 3), 9));

        store.collect(retaining(0, 2));
        assertMissing(() -> store.differences(range(0, 5, 3), 1));
    }

    @Test
    void keepsEveryValueOfEveryType() {
        events = EveryType.addTo(events);
        stage(1, 0, 0, EveryType.rows());

        assertThat(read(0, EveryType.rows().size(), 1)).isEqualTo(EveryType.rows());
    }

    @Test
    void whatAFencedWriterStagedNeverShows() {
        stage(1, 0, 0, rows(0, 3, "first"));
        stage(2, 3, 1, List.of(row(0, "stale"), row(3, "stale"), row(4, "stale")), 1L);
        stage(3, 3, 1, List.of(row(2, "new"), row(4, "new")));

        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> stage(2, 3, 1, List.of(row(0, "stale"))));
        assertThat(read(0, 5, 3)).containsExactly(row(0, "first"), row(1, "first"), row(2, "new"), row(4, "new"));
    }

    @Test
    void aClaimStagesALaneOnlyOnce() {
        stage(5, 0, 0, rows(0, 1, "first"));

        assertFenced(() -> stage(5, 0, 0, rows(0, 1, "in place of the first")));
        assertFenced(() -> stage(5, 1, 5, rows(1, 2, "after its commit")));
        assertFenced(() -> store.salvage(5, range(0, 1, 5), false, events.all()));
        assertThat(read(0, 1, 5)).isEqualTo(rows(0, 1, "first"));

        store.salvage(6, range(0, 1, 5), false, events.all());
        assertFenced(() -> store.salvage(6, range(0, 1, 5), true, events.all()));
    }

    @Test
    void refusesBoundsThatHaveGoneBack() {
        stage(1, 0, 0, rows(0, 1, "first"));
        stage(2, 1, 1, rows(1, 2, "next"));

        assertFenced(() -> stage(3, 0, 0, rows(0, 1, "anew")));
        assertThat(read(0, 1, 1)).isEqualTo(rows(0, 1, "first"));
    }

    @Test
    void aLaneThatWasTakenOverGoesOnFromAnEarlierRevisionAndSchema() {
        stage(1, 0, 0, rows(0, 2, "first"));
        Fixture restored = events;
        stage(2, 2, 1, List.of(row(0, "lost"), row(2, "lost")));
        events = events.add(3, "weight", "int");
        stage(3, 3, 2, List.of(Row.of(ORIGIN, 0, 1L, "lost again", 7)), 1L);
        events = restored;

        store.takeOver(100, bounds(0, 2, 1));
        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> stage(2, 2, 1, List.of()));
        stage(101, 2, 1, rows(2, 3, "new"));
        stage(102, 3, 101, List.of());
        store.takeOver(100, bounds(0, 2, 1));

        assertThat(read(0, 3, 102)).containsExactly(row(0, "first"), row(1, "first"), row(2, "new"));
        events = events.atSchema(101).add(3, "weight", "string");
        stage(103, 3, 102, List.of(Row.of(ORIGIN, 3, 3L, "last", "heavy")));
        assertThat(column(0, store.read(range(2, 4, 103), events.only("weight"))))
                .containsExactly(null, "heavy");
    }

    @Test
    void aKeptRowNamesTheRestoredCatalogThatFoundItsLaneEmpty() {
        store.takeOver(100, bounds(0, 0, 0));
        stage(101, 0, 0, rows(0, 1, "lost"));
        store.takeOver(200, bounds(0, 0, 0));
        List<Long> restores = new ArrayList<>();

        store.readKept(bounds(0, 0, 0), false, new KeptRows() {
            @Override
            public void add(KeptRows.Kept row) {
                restores.add(row.restoredAt());
            }

            @Override
            public void unreadable(String place, String why) {
                throw new AssertionError(why);
            }
        });

        assertThat(restores).containsExactly(100L);
    }

    @Test
    void aTakeoverErasesNothingSoANewerBackupStillHasItsColumns() {
        stage(1, 0, 0, rows(0, 2, "first"));
        events = events.add(3, "weight", "int");
        stage(2, 2, 1, List.of(Row.of(ORIGIN, 2, 3L, "later", 7)));

        store.takeOver(100, bounds(0, 2, 1));
        store.collect(events.drop("weight").atSchema(100).retaining(LaneVector.of(2), LaneVector.of(1)));
        store.takeOver(200, bounds(0, 3, 2));

        assertThat(column(0, store.read(range(0, 3, 2), events.only("weight")))).containsExactly(null, null, 7);
    }

    @Test
    void theCollectorOfTheCatalogThatWasBackedUpDeletesNothingAfterATakeover() {
        stage(1, 0, 0, rows(0, 3, "first"));
        store.takeOver(100, bounds(0, 3, 1));
        stage(101, 3, 1, rows(3, 4, "first"));

        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> store.collect(retaining(3, 1)));
        assertThat(open(events).vacate(events.departed(2))).isZero();
        assertThat(read(0, 4, 101)).isEqualTo(rows(0, 4, "first"));
    }

    @Test
    void rowsThatWereSavedAfterTheBackupAreKeptUntilTheyAreDiscarded() {
        stage(1, 0, 0, rows(0, 2, "first"));
        stage(2, 2, 1, List.of(row(0, "later"), row(2, "later"), row(3, "later")));
        store.takeOver(100, bounds(0, 2, 1));
        Retention.Departed dropped = events.atSchema(110).departed(110);
        assertThat(store.vacate(dropped)).isZero();
        assertThat(store.kept()).singleElement().asString().contains("as a restore found them");

        stage(101, 2, 1, rows(2, 3, "new"));
        assertThat(store.vacate(dropped)).isZero();
        assertThat(store.kept()).singleElement().asString().contains("3 versions", "kept_101");

        assertThatExceptionOfType(FencedException.class)
                .isThrownBy(() -> store.discardKept(99, LaneBounds.NONE, List.of()));
        store.discardKept(110, bounds(0, 3, 101), events.source().mapping());
        assertThat(store.kept()).isEmpty();
        assertThat(read(0, 3, 101)).containsExactly(row(0, "first"), row(1, "first"), row(2, "new"));
        assertThat(store.vacate(dropped)).isPositive();
    }

    @Test
    void aDiscardSettlesALaneThatWasNeverWrittenAgain() {
        stage(1, 0, 0, rows(0, 2, "first"));
        stage(2, 2, 1, List.of(row(0, "later"), row(2, "later")));
        store.takeOver(100, bounds(0, 2, 1));

        store.discardKept(100, bounds(0, 2, 1), events.source().mapping());

        assertThat(store.kept()).isEmpty();
        assertMissing(() -> read(0, 3, 2));
        stage(101, 2, 1, rows(2, 3, "first"));
        assertThat(read(0, 3, 101)).isEqualTo(rows(0, 3, "first"));
    }

    @Test
    void aSalvageDoesNotTakeTheRowsOfAnOlderBackupsRestoreForItsOwn() {
        stage(1, 0, 0, rows(0, 2, "first"));
        stage(2, 2, 1, rows(2, 4, "in the newer backup"));
        store.takeOver(100, bounds(0, 2, 1));
        stage(101, 2, 1, rows(2, 4, "of the first restore"));
        store.collect(events.atSchema(102).retaining(LaneVector.of(0), LaneVector.of(101)));
        store.takeOver(200, bounds(0, 4, 2));

        assertThat(store.readSurvivors(range(0, 4, 2), true, events.all()).toList())
                .isEqualTo(rows(0, 2, "first"));
        assertThat(store.salvage(201, range(0, 4, 2), true, events.all())).isEqualTo(2);
        assertThat(read(0, 4, 201)).isEqualTo(rows(0, 2, "first"));
    }

    @Test
    void aSalvageDoesNotShowWhatAnOlderBackupsRestoreHasUncorrected() {
        correctBetweenTwoBackupsAndRestoreTheOlder();
        stage(101, 4, 1, rows(4, 5, "of the first restore"));
        store.collect(events.atSchema(102).retaining(LaneVector.of(0), LaneVector.of(101)));

        assertNewerBackupGivesUpItsCorrectedRows();
    }

    @Test
    void aSalvageDoesNotShowUncorrectedRowsBeforeACollectionEither() {
        correctBetweenTwoBackupsAndRestoreTheOlder();
        stage(101, 4, 1, rows(4, 5, "of the first restore"));

        assertNewerBackupGivesUpItsCorrectedRows();
    }

    @Test
    void aSalvageDoesNotShowWhatADiscardHasUncorrected() {
        correctBetweenTwoBackupsAndRestoreTheOlder();
        store.discardKept(101, bounds(0, 4, 1), events.source().mapping());

        assertNewerBackupGivesUpItsCorrectedRows();
    }

    /** The older backup has revision 1, and the newer one revision 2. */
    private void correctBetweenTwoBackupsAndRestoreTheOlder() {
        stage(1, 0, 0, rows(0, 4, "first"));
        stage(2, 4, 1, rows(2, 3, "corrected"), 3L);
        stage(3, 4, 2, rows(1, 2, "corrected after both backups"));
        store.takeOver(100, bounds(0, 4, 1));
    }

    private void assertNewerBackupGivesUpItsCorrectedRows() {
        store.takeOver(200, bounds(0, 4, 2));

        assertThat(store.readSurvivors(range(0, 4, 2), true, events.all()).toList())
                .isEqualTo(rows(0, 2, "first"));
        assertThat(store.salvage(201, range(0, 4, 2), true, events.all())).isEqualTo(2);
        // The catalog may have refused the first.
        assertThat(store.salvage(202, range(0, 4, 2), true, events.all())).isEqualTo(2);
        assertThat(read(0, 4, 202)).isEqualTo(rows(0, 2, "first"));
    }

    @Test
    void theTakeoverForAnOlderBackupDoesNotSpoilTheSalvageOfANewerOne() {
        stage(1, 0, 0, rows(0, 2, "first"));
        stage(2, 2, 1, rows(2, 3, "later"));
        store.collect(retaining(0, 2));
        store.takeOver(100, bounds(0, 0, 0));
        store.takeOver(200, bounds(0, 2, 1));

        assertThat(store.salvage(201, range(0, 2, 1), true, events.all())).isZero();
        assertThat(read(0, 2, 201)).isEqualTo(rows(0, 2, "first"));
    }

    @Test
    void aTakeoverCoversTheLanesThatOnlyTheStoreOrOnlyTheBackupHas() {
        store.stage(new Revision(1, 1, 0, 0, rows(0, 2, "lost"), List.of()), events.all());
        store.stage(new Revision(2, 1, 2, 1, rows(2, 3, "lost"), List.of()), events.all());

        store.takeOver(100, bounds(0, 0, 0));

        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> stage(3, 0, 0, rows(0, 1, "old catalog")));
        store.stage(new Revision(101, 1, 0, 0, rows(0, 1, "new"), List.of()), events.all());
        assertThat(store.read(new LaneRange(1, 0, 1, 101), events.all()).toList())
                .isEqualTo(rows(0, 1, "new"));
    }

    @Test
    void aRestoredCatalogNeitherCollectsNorErasesALaneThatItsCheckNeverSaw() {
        stage(1, 0, 0, rows(0, 2, "first"));
        stage(2, 2, 1, rows(2, 3, "later"));
        stage(3, 3, 2, rows(3, 4, "later"));
        events = events.restoredAt(100).atSchema(100);
        store = open(events);

        store.collect(retaining(2, 1));
        stage(101, 2, 1, rows(2, 3, "first"));

        assertThat(read(0, 3, 101)).isEqualTo(rows(0, 3, "first"));
        assertThat(store.kept()).singleElement().asString().contains("2 versions");
    }

    @Test
    void aDepartedStoreThatTheCheckNeverSawIsSpared() {
        stage(1, 0, 0, rows(0, 2, "saved after the backup"));
        Retention.Departed source = events.atSchema(110).departed(110);

        Store departed = anotherProcess()
                .openToVacate(events.table().catalogId(), events.table().name(), source, 100);

        assertThat(departed.vacate(source)).isZero();
        assertThat(read(0, 2, 1)).hasSize(2);
    }

    @Test
    void aColumnThatTheOldCatalogDroppedTakesValuesAgainIfNoShownRowHadOne() {
        stage(1, 0, 0, rows(0, 2, "moved"));
        store.collect(events.drop("note").retaining(LaneVector.of(2), LaneVector.of(1)));
        store.takeOver(100, bounds(2, 2, 1));

        stage(101, 2, 1, rows(2, 3, "new"));

        assertThat(read(2, 3, 101)).isEqualTo(rows(2, 3, "new"));
    }

    @Test
    void valuesThatTheOldCatalogDroppedNeverReadAsNull() {
        stage(1, 0, 0, rows(0, 2, "first"));
        store.collect(events.drop("note").retaining(LaneVector.of(0), LaneVector.of(1)));
        store.takeOver(100, bounds(0, 2, 1));

        assertMissing(() -> stage(101, 2, 1, rows(2, 3, "new")));
        assertMissing(() -> store.salvage(102, range(0, 2, 1), false, events.all()));
        assertMissing(() -> read(0, 2, 1));
    }

    @Test
    void aLaneThatWasEmptyInTheBackupTakesWritesAlthoughItsRevisionWasCollected() {
        stage(1, 0, 0, rows(0, 2, "moved"));
        stage(2, 2, 1, rows(2, 4, "moved later"));
        store.collect(retaining(4, 2));

        store.takeOver(100, bounds(2, 2, 1));
        stage(101, 2, 1, rows(2, 3, "new"));

        assertThat(read(2, 3, 101)).isEqualTo(rows(2, 3, "new"));
    }

    @Test
    void aSalvageGoesOnFromWhatTheOldCollectorLeftEvenIfItIsInterrupted() {
        stage(1, 0, 0, rows(0, 3, "first"));
        Fixture restored = events;
        events = events.add(3, "weight", "int");
        stage(
                2,
                3,
                1,
                List.of(Row.of(new Origin("log", 4, 10), 1, 101L, "first", 7), Row.of(ORIGIN, 3, 3L, "later", 7)));
        store.collect(retaining(1, 2));
        events = restored;
        store.takeOver(100, bounds(0, 3, 1));
        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> stage(101, 3, 1, List.of()))
                .withMessageContaining("fedcat salvage");

        assertThat(store.salvage(102, range(0, 3, 1), false, events.all())).isEqualTo(1);
        assertThat(store.salvage(103, range(0, 3, 1), false, events.all())).isEqualTo(1);

        assertThat(read(0, 3, 103)).isEqualTo(rows(1, 3, "first"));
        events = events.atSchema(104).add(3, "price", "int");
        assertThat(column(0, store.read(range(0, 3, 103), events.only("price"))))
                .containsExactly(null, null);
    }

    @Test
    void aColumnThatIsDroppedAfterARestoreStaysForPinnedCuts() {
        stage(1, 0, 0, rows(0, 2, "first"));
        store.takeOver(100, bounds(0, 2, 1));
        Fixture pinned = events;
        events = events.atSchema(100).drop("note");

        stage(101, 2, 1, List.of(Row.of(ORIGIN, 2, 3L)));

        assertThat(store.read(range(0, 2, 1), pinned.all()).toList()).isEqualTo(rows(0, 2, "first"));
    }

    @Test
    void aRestoredCatalogSeesWhenTheOldOneLastWroteAndTheHighestToken() {
        Instant before = Instant.now().minusSeconds(1);
        stage(7, 0, 0, rows(0, 2, "first"));

        assertThat(store.traces(7)).isEqualTo(new Traces(Optional.empty(), 7));
        assertThat(store.traces(100).lastOlderWrite().orElseThrow()).isBetween(before, Instant.now());
    }

    @Test
    void aSalvageKeepsACopyOfTheLastWriteThatItDrops() {
        stage(5, 0, 0, rows(0, 3, "first"));
        assertThat(store.lastWriteInDoubt(range(0, 3, 5))).isEmpty();
        assertThat(store.lastWriteInDoubt(range(0, 4, 8))).contains(new RowStore.LastWrite(5, 3));

        assertThat(store.salvage(9, range(0, 4, 8), false, events.all())).isEqualTo(4);

        assertThat(store.kept()).singleElement().asString().contains("3 versions", "kept_9");
    }

    @Test
    void aStagingThatFailsLeavesNoTrace() {
        stage(1, 0, 0, rows(0, 2, "first"));
        stage(2, 2, 1, List.of(), 1L);

        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> stage(4, 2, 2, List.of(row(2, "fits"), Row.of(ORIGIN, 3, "three", null))))
                .withMessageContaining("position 3 of lane 0");
        assertMissing(() -> stage(4, 2, 2, List.of(row(1, "was deleted"))));
        stage(3, 2, 2, rows(2, 3, "next"));
        assertThat(read(0, 3, 3)).containsExactly(row(0, "first"), row(2, "next"));
    }

    @Test
    void findsRowsByKeyAsOfARevision() {
        stage(1, 0, 0, rows(0, 3, "first"));
        stage(2, 3, 1, List.of(row(1, "corrected")), 2L);

        assertThat(store.find(range(0, 3, 1), events.all(), List.of(102))).containsExactly(row(2, "first"));
        assertThat(store.find(range(0, 3, 2), events.all(), List.of(102L))).isEmpty();
        assertThat(store.find(range(0, 3, 2), events.all(), List.of(101L))).containsExactly(row(1, "corrected"));
        assertThat(store.find(range(2, 3, 2), events.all(), List.of(101L))).isEmpty();
    }

    @Test
    void columnsGoByFieldThroughRenamesWideningAndDrops() {
        events = events.add(3, "weight", "float");
        stage(1, 0, 0, List.of(Row.of(ORIGIN, 0, 1L, "old", 0.1f)));
        Fixture pinned = events;
        events = events.drop("note").change("weight", "mass", "double").add(4, "note", "string");
        Row old = Row.of(ORIGIN, 0, 1L, (double) 0.1f, null);
        assertThat(read(0, 1, 1)).containsExactly(old);

        stage(2, 1, 1, List.of(Row.of(ORIGIN, 1, 2L, 0.1, "new")));
        assertThat(read(0, 2, 2)).containsExactly(old, Row.of(ORIGIN, 1, 2L, 0.1, "new"));
        assertThat(column(0, store.read(range(0, 1, 1), pinned.only("note")))).containsExactly("old");

        store.collect(retaining(0, 1));
        assertThat(read(0, 1, 1)).containsExactly(old);
        assertMissing(() -> store.read(range(0, 1, 1), pinned.all()).toList());
    }

    @Test
    void findsThePositionAtATime() {
        stage(1, 0, 0, rows(0, 5, "old"));
        Instant between = nextMillisecond();
        stage(2, 5, 1, List.of(row(2, "corrected")));
        stage(3, 5, 2, rows(5, 9, "young"));

        assertThat(store.positionAt(range(1, 9, 3), Instant.EPOCH)).isEqualTo(1);
        assertThat(store.positionAt(range(1, 9, 3), between)).isEqualTo(5);
        assertThat(store.positionAt(range(1, 9, 3), nextMillisecond())).isEqualTo(9);
    }

    @Test
    void whatWasNeverStagedIsMissingUnlessTheRangeIsEmpty() {
        assertThat(read(3, 3, 7)).isEmpty();
        assertMissing(() -> read(0, 1, 1));
        stage(1, 0, 0, rows(0, 2, "first"));

        assertMissing(() -> read(0, 3, 1));
        assertMissing(() -> read(0, 2, 2));
        assertMissing(() -> stage(3, 2, 2, rows(2, 3, "after a lost revision")));
    }

    /** Token 7 staged a deletion that was refused. What token 8 then saved never reached this copy of the store. */
    @Test
    void anAbandonedStagingIsNotMistakenForALostRevision() {
        stage(5, 0, 0, rows(0, 3, "first"));
        stage(7, 3, 5, List.of(), 1L);

        assertLost(() -> read(0, 3, 8));
        assertLost(() -> store.find(range(0, 3, 8), events.all(), List.of(101L)));
        assertLost(() -> store.positionAt(range(0, 3, 8), Instant.EPOCH));
        assertLost(() -> store.requireRevision(0, 8));
        assertLost(() -> store.requireRevision(1, 8));
        assertLost(() -> stage(9, 3, 8, rows(3, 4, "on top")));
        assertLost(() -> store.collect(retaining(2, 8)));
        assertThat(read(0, 3, 5)).isEqualTo(rows(0, 3, "first"));
    }

    @Test
    void aSalvageKeepsWhatIsKnownToBeCommittedAndTheLastWriteOnlyOnRequest() {
        stage(5, 0, 0, rows(0, 3, "first"));
        stage(7, 3, 5, List.of(row(0, "last"), row(3, "last")), 1L);

        assertThat(store.salvage(9, range(0, 6, 8), true, events.all())).isEqualTo(2);
        assertThat(read(0, 6, 9)).containsExactly(row(0, "last"), row(2, "first"), row(3, "last"));
        stage(10, 6, 9, rows(6, 7, "abandoned"));

        assertThat(store.salvage(12, range(0, 8, 11), false, events.all())).isEqualTo(2);
        stage(13, 8, 12, rows(8, 9, "next"));
        assertThat(read(2, 9, 13)).containsExactly(row(2, "first"), row(3, "last"), row(8, "next"));
        assertLost(() -> read(0, 6, 8));
    }

    @Test
    void aScanPassesOverWholePagesOfDeletedRows() {
        stage(1, 0, 0, rows(0, 5000, "first"));
        stage(2, 5000, 1, List.of(), LongStream.range(0, 4999).boxed().toArray(Long[]::new));

        assertThat(read(0, 5000, 2)).containsExactly(row(4999, "first"));
    }

    @Test
    void collectingFreesOldPositionsAndRevisionsAndNoMore() {
        stage(1, 0, 0, rows(0, 20_000, "first"));
        stage(2, 20_000, 1, List.of(row(19_998, "second")));
        stage(3, 20_000, 2, List.of(row(19_998, "third")));
        assertThat(read(0, 20_000, 1)).isEqualTo(rows(0, 20_000, "first"));

        assertThat(open(events).collect(retaining(19_998, 2))).isPositive();

        assertThat(read(19_998, 20_000, 2)).containsExactly(row(19_998, "second"), row(19_999, "first"));
        assertMissing(() -> read(19_997, 20_000, 2));
        assertMissing(() -> read(19_998, 20_000, 1));
    }

    @Test
    void aScanThatIsOvertakenByTheCollectorGivesEveryRowOrFails() {
        stage(1, 0, 0, rows(0, 5000, "first"));
        try (RowReader rows = store.read(range(0, 5000, 1), events.all())) {
            rows.next();
            open(events).collect(retaining(5000, 1));
            assertThat(rows)
                    .satisfiesAnyOf(
                            rest -> assertMissing(rest::toList),
                            rest -> assertThat(rest.toList()).hasSize(4999));
        }
    }

    @Test
    void aRetentionFromBeforeAColumnWasAddedDoesNotDropIt() {
        stage(1, 0, 0, rows(0, 1, "first"));
        Retention old = retaining(0, 1);
        events = events.add(3, "weight", "int");
        stage(2, 1, 1, List.of(Row.of(ORIGIN, 1, 2L, "second", 7)));

        store.collect(old);
        assertThat(column(0, store.read(range(0, 2, 2), events.only("weight")))).containsExactly(null, 7);
    }

    @Test
    void aTableThatIsCreatedAgainHasRowsOfItsOwn() {
        stage(5, 0, 0, rows(0, 3, "dropped"));
        Fixture again = events.as("test.events", 2).add(3, "weight", "int").drop("weight");
        RowStore fresh = open(again);
        fresh.stage(new Revision(6, 0, 0, 0, rows(0, 2, "again"), List.of()), again.all());

        fresh.collect(retaining(3, 5));
        assertThat(fresh.read(range(0, 2, 6), again.all()).toList()).isEqualTo(rows(0, 2, "again"));
        fresh.collect(again.retaining(LaneVector.of(2), LaneVector.of(6)));
        assertThat(read(0, 3, 5)).isEqualTo(rows(0, 3, "dropped"));
    }

    @Test
    void anotherCatalogWithTheSameTableIdHasRowsOfItsOwn() {
        stage(2, 0, 0, rows(0, 3, "production"));
        Fixture staging = events.inAnotherCatalog();

        open(staging).stage(new Revision(9, 0, 0, 0, rows(0, 3, "staging"), List.of()), staging.all());
        assertThat(read(0, 3, 2)).isEqualTo(rows(0, 3, "production"));
        open(staging).vacate(staging.departed(9));
        assertThat(read(0, 3, 2)).isEqualTo(rows(0, 3, "production"));
    }

    @Test
    void collectorsThatVacateAtOnceDoNotFailEachOther() throws Exception {
        for (int lane = 0; lane < 12; lane++) {
            store.stage(new Revision(1, lane, 0, 0, rows(0, 1, "dropped"), List.of()), events.all());
        }
        Callable<Void> collector = () -> {
            RowStore own = open(events);
            assertThat(own.isSalvaged()).isFalse();
            assertThat(own.confirmedRevisions(2)).hasSizeLessThanOrEqualTo(12);
            own.vacate(events.departed(2));
            assertThat(own.kept()).isEmpty();
            return null;
        };

        atOnce(List.of(collector, collector, collector));

        assertThat(store.confirmedRevisions(2)).isEmpty();
    }

    @Test
    void vacatingFreesOneTablesRowsAndNoOthers() {
        Fixture audit = events.as("test.audit", 11);
        open(audit).stage(new Revision(1, 0, 0, 0, rows(0, 2, "other"), List.of()), audit.all());
        stage(2, 0, 0, rows(0, 3, "dropped"));

        assertThat(open(events).vacate(events.departed(2))).isPositive();
        assertThat(open(events).vacate(events.departed(2))).isZero();

        assertMissing(() -> store.read(range(0, 3, 2), events.all()).toList());
        assertThat(open(audit).read(range(0, 2, 1), audit.all()).toList()).isEqualTo(rows(0, 2, "other"));
    }

    @Test
    void anUpdateChangesOnlyTheValuesThatItNames() {
        stage(1, 0, 0, rows(0, 1200, "first"));
        List<Revision.Update> updates = LongStream.range(1, 1199)
                .mapToObj(position -> new Revision.Update(position, Map.of(1, "second")))
                .toList();

        store.stage(new Revision(2, 0, 1200, 1, List.of(), List.of(1199L), updates), events.all());

        assertThat(read(0, 1200, 1)).isEqualTo(rows(0, 1200, "first"));
        assertThat(read(0, 1, 2)).isEqualTo(rows(0, 1, "first"));
        assertThat(read(1, 1200, 2)).isEqualTo(rows(1, 1199, "second"));
    }

    @Test
    void findsMoreKeysAtOnceThanOneStatementTakes() {
        stage(1, 0, 0, rows(0, 50, "first"));
        stage(2, 50, 1, List.of(), 7L);
        List<List<Long>> keys = LongStream.rangeClosed(0, 25_000)
                .mapToObj(i -> List.of(i % 5000 == 0 ? 105 + i / 5000 : -i))
                .toList();

        assertThat(store.findAll(range(6, 50, 2), events.all(), keys))
                .extracting(Row::position)
                .containsExactly(6L, 8L, 9L, 10L);
    }

    @Test
    void findsKeysOfSeveralColumnsAndOfEveryKind() {
        Fixture keyed =
                events.addKey(3, "name", "string").addKey(4, "size", "double").addKey(5, "tag", "binary");
        List<List<Object>> keys = IntStream.range(0, 4)
                .mapToObj(i -> List.<Object>of(
                        1L + i / 2, "\"{a,\\\0" + i % 2, i == 0 ? Double.NaN : 0.1 * i, ByteBuffer.wrap(new byte[] {
                            0, (byte) i
                        })))
                .toList();
        List<Row> rows = IntStream.range(0, 4)
                .mapToObj(i -> Row.of(
                        new Origin("log", 0, i),
                        i,
                        keys.get(i).get(0),
                        "note",
                        keys.get(i).get(1),
                        keys.get(i).get(2),
                        keys.get(i).get(3)))
                .toList();
        open(keyed).stage(new Revision(1, 0, 0, 0, rows, List.of()), keyed.all());
        List<Object> mixed =
                List.of(1L, keys.get(1).get(1), keys.get(3).get(2), keys.get(1).get(3));

        assertThat(open(keyed).findAll(range(0, 4, 1), keyed.all(), List.of(keys.get(3), mixed, keys.get(0))))
                .containsExactly(rows.get(0), rows.get(3));
    }

    @Test
    void batchesAreAppendedAtTheLanesEndWhateverTheirOwnPositions() {
        stage(1, 0, 0, rows(0, 2, "first"));
        List<Batch> batches = Stream.of(rows(70, 72, "a"), rows(5, 6, "b"))
                .map(some -> Objects.requireNonNull(
                        BatchReader.of(events.all(), RowReader.of(some)).next()))
                .toList();

        store.stage(
                new Revision(2, 0, 2, 1, List.of(), List.of(), List.of(), batches, FormatLevel.NEWEST), events.all());

        assertThat(read(2, 5, 2))
                .containsExactly(
                        row(70, "a").at(2), row(71, "a").at(3), row(5, "b").at(4));
    }

    @Test
    void shortRangesReadTogetherAsTheyDoAlone() {
        stage(1, 0, 0, rows(0, 600, "first"));
        stage(2, 600, 1, rows(3, 5, "second"), 9L);
        List<LaneRange> sound =
                List.of(range(2, 5, 2), range(4, 6, 2), range(9, 10, 2), range(3, 4, 1), range(20, 600, 2));

        for (List<LaneRange> more : List.of(List.<LaneRange>of(), List.of(range(599, 601, 2)))) {
            Function<LaneRange, BatchReader> together =
                    store.prefetch(Stream.concat(sound.stream(), more.stream()).toList(), events.all());
            for (LaneRange range : Stream.concat(sound.stream(), sound.stream()).toList()) {
                assertThat(together.apply(range).rows().toList())
                        .isEqualTo(read(range.from(), range.to(), range.revision()));
            }
            more.forEach(range -> assertMissing(() -> together.apply(range).next()));
        }
    }

    @Test
    void aKeyOfAnyLengthIsKeptAndFoundBesideTheEarlierOnes() {
        Fixture keyed = events.addKey(3, "name", "string").addKey(4, "tag", "binary");
        Random random = new Random(1);
        List<Row> rows = IntStream.of(1, 5000, 9000)
                .mapToObj(length -> {
                    byte[] tag = new byte[length];
                    random.nextBytes(tag);
                    String name = "\0é" + Base64.getEncoder().encodeToString(tag);
                    return Row.of(new Origin("log", 0, length), length / 4000, 7L, "note", name, ByteBuffer.wrap(tag));
                })
                .toList();
        for (int base = 0; base < 3; base++) {
            open(keyed).stage(new Revision(base + 1, 0, base, base, List.of(rows.get(base)), List.of()), keyed.all());
        }

        for (Row row : rows) {
            assertThat(open(keyed).find(range(0, 3, 3), keyed.all(), Arrays.asList(7L, row.get(2), row.get(3))))
                    .containsExactly(row);
        }
    }

    @Test
    void aKeyOfManyColumnsIsFoundByItsLast() {
        Fixture keyed = events.drop("note");
        for (int id = 3; id < 42; id++) {
            keyed = keyed.addKey(id, "key" + id, "long");
        }
        List<Row> rows = LongStream.range(0, 2)
                .mapToObj(last -> Row.of(
                        new Origin("log", 0, last),
                        last,
                        LongStream.range(0, 40)
                                .map(i -> i == 39 ? last : i)
                                .boxed()
                                .toArray()))
                .toList();
        open(keyed).stage(new Revision(1, 0, 0, 0, rows, List.of()), keyed.all());

        assertThat(open(keyed).find(range(0, 2, 1), keyed.all(), rows.get(1).values()))
                .containsExactly(rows.get(1));
    }

    @Test
    void originsComeInRunsThatSkipADeletedRowUnlessItIsAskedFor() {
        List<Row> rows = LongStream.range(0, 9)
                .mapToObj(position ->
                        Row.of(new Origin("log", position / 3 == 1 ? 1 : 0, 50 + position), position, position, ""))
                .toList();
        stage(1, 0, 0, rows.subList(0, 6));
        stage(2, 6, 1, rows.subList(5, 9), 1L);

        assertThat(store.origins(range(2, 6, 2), false))
                .containsExactlyInAnyOrder(
                        new OriginRun(rows.get(2).origin(), 2, 1),
                        new OriginRun(rows.get(3).origin(), 3, 3));
        for (boolean deletedToo : List.of(false, true)) {
            assertThat(store.origins(range(0, 9, 2), deletedToo).stream()
                            .flatMap(run -> LongStream.range(0, run.length())
                                    .mapToObj(i -> run.first().position() + i)))
                    .containsExactlyInAnyOrderElementsOf(LongStream.range(50, 59)
                            .filter(origin -> deletedToo || origin != 51)
                            .boxed()
                            .toList());
        }
    }

    /** A store may remember what it has told. */
    @Test
    void differencesDoNotDependOnWhatWasAskedBefore() {
        stage(2, 0, 0, rows(0, 20, "first"));
        for (long step = 1; step < 12; step++) {
            stage(2 * step + 1, 20, 2 * step, rows(19, 20, "abandoned"));
            stage(2 * step + 2, 20, 2 * step, step % 3 == 0 ? List.of() : rows(step, step + 1, "corrected"));
        }
        Random random = new Random(1);

        for (int asked = 0; asked < 200; asked++) {
            long one = random.nextInt(12);
            long other = Math.min(11, asked % 2 == 0 ? random.nextInt(12) : one + 1);
            RowStore asker = asked % 10 == 0 ? open(events) : store;
            store = asker;

            assertThat(asker.differences(range(2, 20, 2 * one + 2), 2 * other + 2))
                    .containsExactlyElementsOf(LongStream.rangeClosed(Math.min(one, other) + 1, Math.max(one, other))
                            .filter(step -> step >= 2 && step % 3 != 0)
                            .boxed()
                            .toList());
            assertMissing(() -> asker.differences(range(2, 20, 2 * one + 2), 2 * other + 3));
        }
    }

    /** A store may keep such stagings apart from the small ones. */
    @Test
    void largeStagingsAreErasedCorrectedFoundWidenedAndCollectedLikeSmallOnes() {
        append(1, 0, 0, rows(0, 20_000, "first"));
        append(2, 20_000, 1, rows(20_000, 40_000, "abandoned"));
        append(3, 20_000, 1, rows(20_000, 40_000, "second"));
        stage(4, 40_000, 3, rows(39_999, 40_001, "abandoned"), 19_999L);
        stage(5, 40_000, 3, rows(20_001, 20_002, "corrected"), 20_000L);
        Fixture narrow = events.add(3, "weight", "long").drop("note");
        open(narrow).stage(new Revision(6, 0, 40_000, 5, List.of(), List.of()), narrow.all());
        List<Row> expected = Stream.of(
                        rows(0, 20_000, "first"), rows(20_001, 20_002, "corrected"), rows(20_002, 40_000, "second"))
                .flatMap(List::stream)
                .toList();

        assertThat(read(0, 40_000, 5).equals(expected)).isTrue();
        assertThat(store.count(range(0, 40_000, 5))).isEqualTo(39_999);
        assertThat(store.differences(range(0, 40_000, 5), 3)).containsExactly(20_000L, 20_001L);
        assertThat(store.findAll(
                        range(0, 40_000, 5), events.all(), List.of(List.of(107L), List.of(20_100L), List.of(20_101L))))
                .containsExactly(row(7, "first"), row(20_001, "corrected"));

        assertThat(store.collect(narrow.retaining(LaneVector.of(20_002), LaneVector.of(6))))
                .isPositive();
        assertThat(store.origins(range(0, 20_002, 6), true)).isEmpty();
        assertThat(store.read(range(20_002, 40_000, 6), narrow.all()).toList())
                .hasSize(19_998)
                .startsWith(row(20_002, "").with(Arrays.asList(20_102L, null)));
    }

    private void append(long token, long end, long base, List<Row> rows) {
        store.stage(appending(token, end, base, rows, events, FormatLevel.NEWEST), events.all());
    }

    /** A revision of lane 0 that has these rows as batches. */
    public static Revision appending(
            long token, long end, long base, List<Row> rows, Fixture table, FormatLevel level) {
        List<Batch> batches = new ArrayList<>();
        try (BatchReader reader = BatchReader.of(table.all(), RowReader.of(rows))) {
            for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
                batches.add(batch);
            }
        }
        return new Revision(token, 0, end, base, List.of(), List.of(), List.of(), batches, level);
    }

    /** PostgreSQL has room for neither of these rows, and not for so many columns. */
    @ParameterizedTest
    @ValueSource(ints = {700, 2400})
    void aRowOfManyColumnsIsKeptFoundAndCorrected(int count) {
        List<Object> samples =
                List.of("in transit to Durban", Long.MIN_VALUE, -0.0, ByteBuffer.wrap(new byte[22]), "\0".repeat(11));
        List<String> types = List.of("string", "long", "double", "binary", "string");
        List<Object> values = new ArrayList<>(List.of(100L, "note"));
        Fixture wide = events;
        for (int i = 0; i < count; i++) {
            wide = wide.add(3 + i, "wide" + i, types.get(i % types.size()));
            values.add(samples.get(i % samples.size()));
        }
        Row row = new Row(new Origin("log", 0, 0), 0, values);
        Revision.Update update = new Revision.Update(0, Map.of(count - 3, "arrived"));
        RowStore own = open(wide);

        own.stage(new Revision(1, 0, 0, 0, List.of(row), List.of()), wide.all());
        own.stage(new Revision(2, 0, 1, 1, List.of(), List.of(), List.of(update)), wide.all());

        assertThat(own.read(range(0, 1, 1), wide.all()).toList()).containsExactly(row);
        assertThat(own.find(range(0, 1, 2), wide.all(), List.of(100L))).containsExactly(update.applyTo(row));
        assertThat(own.read(range(0, 1, 2), wide.only("wide" + (count - 4), "note"))
                        .toList())
                .extracting(Row::values)
                .containsExactly(List.of(Long.MIN_VALUE, "note"));
    }

    /** Rows at these positions, whose ids are 100 higher. */
    public static List<Row> rows(long from, long to, String note) {
        return LongStream.range(from, to)
                .mapToObj(position -> row(position, note))
                .toList();
    }

    private static Row row(long position, String note) {
        return Row.of(new Origin("log", 4, 10 * position), position, 100 + position, note);
    }

    private static LaneRange range(long from, long to, long revision) {
        return new LaneRange(0, from, to, revision);
    }

    private static LaneBounds bounds(long start, long end, long revision) {
        return new LaneBounds(LaneVector.of(start), LaneVector.of(end), LaneVector.of(revision));
    }

    private void stage(long token, long end, long base, List<Row> rows, Long... deleted) {
        store.stage(new Revision(token, 0, end, base, rows, List.of(deleted)), events.all());
    }

    private List<Row> read(long from, long to, long revision) {
        return open(events).read(range(from, to, revision), events.all()).toList();
    }

    private Retention retaining(long start, long revision) {
        return events.retaining(LaneVector.of(start), LaneVector.of(revision));
    }

    private RowStore open(Fixture fixture) {
        return anotherProcess().rows(fixture.table(), fixture.source());
    }

    private static void assertFenced(ThrowingCallable use) {
        assertThatExceptionOfType(FencedException.class).isThrownBy(use);
    }

    private static void assertLost(ThrowingCallable use) {
        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(use)
                .withMessageContaining("lost committed writes");
    }

    private static void assertMissing(ThrowingCallable use) {
        assertThatExceptionOfType(MissingDataException.class).isThrownBy(use);
    }

    @Override
    final SourceKind kind() {
        return SourceKind.ROWS;
    }
}
