package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.add;
import static io.fedcat.model.error.ErrorCode.NOTICE_NEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.RecordBackup;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NoticeTest {
    private Fixture f = new Fixture();
    private long nowMs = 1_800_000_000_000L;

    @Test
    void aCatalogThatWasNeverBackedUpNeedsNone() {
        f.save(f.alter(drop("pallets")));
        f.save(f.alter(add("pallets")));
        f.save(relocate("rows", "/moved"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "rows", "files"})
    void aRelocationNeedsOneEvenAfterARelease(String source) {
        backUp();
        f.submit(new ReleaseBackup()).orThrow();

        f.refuse(NOTICE_NEEDED, relocate(source, "/moved"), source);
        f.save(relocate(source, "/moved").asNoticed());
    }

    @Test
    void aLogsOptionsNeedNone() {
        backUp();

        f.save(relocate("log", "/log?trim=false"));
    }

    @Test
    void aKeyThatIsUsedAgainNeedsOneOfItsOwn() throws IOException {
        backUp();
        f.save(f.alter(drop("pallets"), drop("weight"), add("fresh")));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        restoreAndLift();

        f.refuse(NOTICE_NEEDED, f.alter(add("pallets"), keyedByName("pallets")), "'pallets'");
        f.refuse(NOTICE_NEEDED, f.alter(new SchemaEdit.Remap("fresh", "log", "weight")), "'weight'");
        f.save(f.alter(add("pallets"), keyedByName("pallets")).asNoticed());
        f.refuse(NOTICE_NEEDED, f.alter(add("weight"), keyedByName("weight")));
        f.save(f.alter(add("weight")));
    }

    @Test
    void soDoesOneThatChangesHandsWithinAnAlter() {
        backUp();

        f.refuse(NOTICE_NEEDED, f.alter(drop("pallets"), add("pallets"), keyedByName("pallets")));
        f.refuse(
                NOTICE_NEEDED,
                f.alter(
                        new SchemaEdit.Remap("pallets", "log", "other"),
                        new SchemaEdit.Remap("weight", "log", "pallets")));
    }

    @Test
    void aKeyThatReturnsToItsColumnAndOtherEditsNeedNone() {
        backUp();

        f.save(f.alter(new SchemaEdit.Remap("pallets", "log", "other")));
        f.save(f.alter(new SchemaEdit.Remap("pallets", "log", "pallets")));
        f.save(f.alter(new SchemaEdit.Rename("pallets", "crates"), Fixture.widen("weight", "double"), add("pallets")));
    }

    @Test
    void aUniqueFieldNeedsNoneUnlessItsKeyIsGivenAway() {
        backUp();
        f.save(f.alter(drop("pallets"), add("pallets", true)));
        String key = f.table().source("log").mapping().get(3).name();
        f.save(f.alter(drop("pallets"), add("pallets", true)));

        f.refuse(NOTICE_NEEDED, f.alter(new SchemaEdit.Remap("weight", "log", key)));
    }

    @Test
    void aLogThatComesBackNeedsOneIfAKeyChangedHandsWhileItWasAway() {
        backUp();
        f.save(new DetachSource(EVENTS, f.schemaId(), "log"));
        f.save(attach("log", "/log"));
        f.save(new DetachSource(EVENTS, f.schemaId(), "log"));
        f.save(f.alter(drop("pallets"), add("pallets")));
        f.refuse(NOTICE_NEEDED, attach("other", "/other"), "'pallets'");

        // This notice is beside the other log only, which the backup does not know.
        f.save(attach("other", "/other").asNoticed());
        f.refuse(NOTICE_NEEDED, attach("log", "/log"));
    }

    @Test
    void aTableThatHasRetiredTooManyKeysTakesEveryKeyForOne() {
        backUp();
        for (int first = 0; first <= Limits.RETIRED_KEYS; first += 241) {
            List<String> names =
                    IntStream.range(first, first + 241).mapToObj(i -> "c" + i).toList();
            f.save(f.alter(names.stream().map(Fixture::add).toArray(SchemaEdit[]::new)));
            f.save(f.alter(names.stream().map(NoticeTest::drop).toArray(SchemaEdit[]::new)));
        }

        f.refuse(NOTICE_NEEDED, f.alter(add("fresh")));
        f.save(f.alter(add("fresh")).asNoticed());
        f.save(f.alter(add("fresher")));
        f.refuse(NOTICE_NEEDED, attach("other", "/other"));
    }

    @Test
    void aBackupFromBeforeNoticesSaysSoUntilItsTablesAreLifted() throws IOException {
        f = new Fixture(FormatLevel.LEVEL_11);
        restore();
        assertThat(f.catalog.restores(null, 10).unnoticed()).isTrue();

        backUp();
        restoreAndLift();
        restore();
        assertThat(f.catalog.restores(null, 10).unnoticed()).isFalse();
    }

    @Test
    void aBackupInQuarantineDoesNotHideThat() throws IOException {
        restore();
        backUp();

        restore();

        assertThat(f.catalog.restores(null, 10).unnoticed()).isTrue();
    }

    @Test
    void belowLevel15AnAddedColumnUsesAKeyAgainAndNeedsOne() {
        f = new Fixture(FormatLevel.LEVEL_14);
        backUp();

        f.refuse(NOTICE_NEEDED, f.alter(drop("pallets"), add("pallets")));
        f.save(f.alter(drop("pallets"), drop("weight")));
        f.refuse(NOTICE_NEEDED, f.alter(add("pallets")), "'pallets'");
        f.save(f.alter(add("pallets")).asNoticed());
        f.refuse(NOTICE_NEEDED, f.alter(add("weight")));
    }

    private void backUp() {
        f.submit(RecordBackup.BEGINNING).orThrow();
    }

    private void restoreAndLift() throws IOException {
        restore();
        f.submit(new LiftQuarantine(List.of(EVENTS))).orThrow();
    }

    private void restore() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Backup.of(f.catalog, "old", nowMs).write(bytes);
        nowMs += 1000;
        f.catalog = Backup.read(new ByteArrayInputStream(bytes.toByteArray())).restore(nowMs);
    }

    private RelocateSource relocate(String source, String location) {
        return new RelocateSource(EVENTS, f.schemaId(), source, location);
    }

    private AttachSource attach(String name, String location) {
        return new AttachSource(
                EVENTS,
                f.schemaId(),
                new SourceSpec(
                        name, SourceKind.LOG, location, 4, LaneVector.EMPTY, null, 0, Map.of("pallets", "pallets")));
    }

    private static SchemaEdit keyedByName(String column) {
        return new SchemaEdit.Remap(column, "log", column);
    }

    private static SchemaEdit drop(String column) {
        return new SchemaEdit.Drop(column);
    }
}
