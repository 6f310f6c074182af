package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.Limits;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.RecordBackup;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.retention.IncrementalRetention;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausedCollectionTest {
    private final Fixture f = new Fixture();

    @Test
    void aCatalogThatWasNeverBackedUpNeverPauses() {
        moveOn(10);

        assertThat(isPaused()).isFalse();
    }

    @Test
    void collectionPausesOnceTheHorizonHasPassedTheNewestBackupWhichHoldsNoHistoryBack() {
        record(f.catalog.version());
        f.outwaitRetention();
        assertThat(isPaused()).as("while idle").isFalse();
        long later = f.publish("log", 0, 10);
        assertThat(isPaused()).as("within the retention").isFalse();

        f.outwaitRetention();
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        assertThat(isPaused()).isTrue();
        assertThat(IncrementalRetention.NONE
                        .plus(f.catalog.retentionSince(EVENTS, 0))
                        .total()
                        .withSharers(List.of())
                        .paused())
                .isTrue();
        assertThat(f.horizon()).isEqualTo(later);

        record(later);
        assertThat(isPaused()).isFalse();
    }

    @Test
    void aFirstBackupIsProtectedWhileItIsWritten() {
        f.submit(RecordBackup.BEGINNING).orThrow();
        long taken = f.catalog.version();
        moveOn(10);

        assertThat(isPaused()).isTrue();
        record(taken);
        assertThat(isPaused()).isTrue();
    }

    @Test
    void beginningALaterBackupLetsGoOfNothing() {
        record(f.catalog.version());
        moveOn(10);

        f.submit(RecordBackup.BEGINNING).orThrow();

        assertThat(isPaused()).isTrue();
    }

    @Test
    void aSlowerWriterDoesNotLowerTheNumber() {
        long older = f.catalog.version();
        record(older);
        moveOn(10);
        record(f.catalog.version());

        record(older);

        assertThat(isPaused()).isFalse();
    }

    @Test
    void aReleaseEndsThePauseAndABackupThatWasLeftUnprotectedIsNotRecorded() {
        long taken = f.catalog.version();
        record(taken);
        moveOn(10);

        f.submit(new ReleaseBackup()).orThrow();

        assertThat(isPaused()).isFalse();
        assertRefused(f.submit(new RecordBackup(taken)), ErrorCode.BELOW_HORIZON);
        assertRefused(f.submit(new RecordBackup(f.catalog.version() + 1)), ErrorCode.FUTURE_VERSION);
    }

    @Test
    void aRestoredCatalogIsPausedUntilItsOwnFirstBackup() {
        Backup backup = Backup.of(f.catalog, "old", 0);
        long lost = f.publish("log", 0, 10);
        f.catalog = backup.restore(1_800_000_000_000L);
        f.submit(new LiftQuarantine(List.of(EVENTS))).orThrow();

        assertRefused(f.submit(new RecordBackup(lost)), ErrorCode.RESTORED);
        assertThat(isPaused()).isTrue();
        record(f.catalog.version());
        assertThat(isPaused()).isFalse();
    }

    @Test
    void aDroppedTablesStoresAreStillFreedAfterALongPause() {
        record(f.catalog.version());
        f.save(new DropTable(EVENTS, f.schemaId()));
        f.outwaitRetention();
        f.tick(2 * Limits.DEPARTED_FOR_MS);

        record(f.catalog.version());
        f.tick(Limits.DEPARTED_FOR_MS - 1);

        assertThat(f.catalog.retention(EVENTS).departed()).hasSize(3);
    }

    private void moveOn(long to) {
        f.publish("log", 0, to);
        f.outwaitRetention();
    }

    private void record(long version) {
        f.submit(new RecordBackup(version)).orThrow();
    }

    private boolean isPaused() {
        return f.catalog.retention(EVENTS).paused();
    }
}
