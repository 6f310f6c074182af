package io.fedcat.harness.torture.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Event.Restored;
import io.fedcat.harness.torture.history.Event.Resumed;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.table.Table;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Histories that break the promises about backups, and one that only seems to. */
class RestoreTest {
    private static final long FAR_AHEAD = 1_000_000;

    private final Story story = new Story();
    private long beforeTheCommit;

    @BeforeEach
    void publishTenRows() {
        story.grant(1, Tables.LOG, ClaimKind.WRITE);
        beforeTheCommit = story.now();
        story.commit(2, Story.publish(Tables.LOG, 1, 0, 10));
    }

    @Test
    void aBackupThatOverlapsACommitMayLackIt() {
        restore(2, FAR_AHEAD, story.table(2, 0, 10));
        story.at(beforeTheCommit);
        restore(1, FAR_AHEAD, story.table(1, 0, 0));

        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aBackupLacksACommitThatWasSavedBeforeIt() {
        restore(1, FAR_AHEAD, story.table(1, 0, 0));

        assertThat(story.broken()).containsExactly(Promise.BACKUP_IS_ONE_VERSION);
    }

    @Test
    void aRestoredTableIsNotThatOfTheBackupsVersion() {
        restore(2, FAR_AHEAD, story.table(2, 0, 9));

        assertThat(story.broken()).containsExactly(Promise.BACKUP_IS_ONE_VERSION);
    }

    @Test
    void aRestoredClusterBeginsAtAVersionThatWasGivenOut() {
        restore(2, 2, story.table(2, 0, 10));

        assertThat(story.broken()).containsExactly(Promise.RESTORE_REUSES_NOTHING);
    }

    @Test
    void eachRestoreGoesOnAboveTheOneBefore() {
        story.add(new Resumed(FAR_AHEAD, FAR_AHEAD, FAR_AHEAD));
        story.add(new Resumed(2 * FAR_AHEAD, 2 * FAR_AHEAD, 2 * FAR_AHEAD));

        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aRestoredClusterGivesOutAnOldToken() {
        story.add(new Resumed(FAR_AHEAD, 1, FAR_AHEAD));

        assertThat(story.broken()).containsExactly(Promise.RESTORE_REUSES_NOTHING);
    }

    @Test
    void twoRestoresGiveOutOneTableId() {
        story.add(new Resumed(FAR_AHEAD, FAR_AHEAD, FAR_AHEAD));
        story.add(new Resumed(2 * FAR_AHEAD, 2 * FAR_AHEAD, FAR_AHEAD));

        assertThat(story.broken()).containsExactly(Promise.RESTORE_REUSES_NOTHING);
    }

    private void restore(long backupVersion, long version, Table table) {
        story.add(new Restored(story.call(), backupVersion, version, List.of(table)));
    }
}
