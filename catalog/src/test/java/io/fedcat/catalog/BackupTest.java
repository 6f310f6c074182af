package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupTest {
    private static final Instant TAKEN = Instant.parse("2027-01-04T12:00:00Z");
    private static final TableName OTHER = TableName.parse("tidewater.other");

    private final Fixture f = new Fixture();

    @Test
    void theTablesComeBackAsTheyWereAndTheCatalogGoesOnFromThere() throws IOException {
        f.publish("log", 0, 10);
        f.save(f.copy("log", 0, 5));
        Table then = f.table();
        byte[] backup = backUp(TAKEN);
        f.publish("log", 0, 20);

        restore(backup, 1);

        assertThat(f.table()).isEqualTo(then);
        f.submit(new TakePin("first", null, "tester", Fixture.TTL_MS)).orThrow();
        lift();
        long version = f.publish("log", 0, 15);
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        assertThat(f.catalog.cutAtPin("first", List.of(EVENTS)).table()).isEqualTo(then);
        assertThat(f.catalog.changesAfter(EVENTS, then.changedAt(), 10).entries())
                .hasSize(1);
        f.outwaitRetention();
        assertThat(f.horizon()).isEqualTo(version);
    }

    @Test
    void theCatalogKeepsItsFirstIdThroughSnapshotsAndRestores() throws IOException {
        CatalogId id = CatalogId.random();
        f.apply(new Command.Tick(f.now(), 0, 1, Long.MAX_VALUE, id, Capacity.UNLIMITED));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        restore(backUp(TAKEN), 1);
        f.apply(new Command.Tick(f.now(), 0, 1, Long.MAX_VALUE, CatalogId.random(), Capacity.UNLIMITED));
        lift();
        useNumbers();

        assertThat(f.catalog.id()).isEqualTo(id);
        assertThat(f.catalog.tag().isLaterRestoreOf(new CatalogTag(id, 0))).isTrue();
        assertThat(f.catalog.retention(EVENTS).catalogId()).isEqualTo(id);
    }

    @Test
    void noVersionTokenOrTableIdIsUsedAgainEvenByASecondRestoreOfTheSameBackup() throws IOException {
        byte[] backup = backUp(TAKEN);
        long[] before = useNumbers();

        for (int second = 1; second <= 2; second++) {
            restore(backup, second);
            lift();
            long[] after = useNumbers();
            for (int i = 0; i < after.length; i++) {
                assertThat(after[i])
                        .isGreaterThan(before[i])
                        .as("exact in JavaScript")
                        .isLessThan(1L << 53);
            }
            before = after;
        }
    }

    @Test
    void whoeverNamesSomethingLostIsTold() throws IOException {
        Publish underOldClaim = f.publication("log", 0, 10);
        byte[] backup = backUp(TAKEN);
        RequestId oldId = new RequestId(f.now(), "old");
        long lost = f.save(underOldClaim);

        restore(backup, 1);
        // A backup of the restored catalog remembers the first loss.
        restore(backUp(TAKEN.plusSeconds(2)), 3);

        assertThatThrownBy(() -> f.catalog.requireNotLost(lost)).hasMessageContainingAll("restored", "backup");
        assertThatThrownBy(() -> f.catalog.changesAfter(EVENTS, lost, 10)).hasMessageContaining("restored");
        assertThatThrownBy(() -> f.catalog.history(EVENTS, lost, 10)).hasMessageContaining("restored");
        assertRefused(f.submit(new TakePin("late", lost, "tester", Fixture.TTL_MS)), ErrorCode.RESTORED);
        lift();
        f.refuse(ErrorCode.CLAIM_ENDED, underOldClaim);
        assertThat(((Answer.Decided) f.send(oldId, Commit.of("tester", underOldClaim))).outcome())
                .isInstanceOf(Outcome.Unknown.class);
    }

    @Test
    void aRestoredTableIsLeftAloneUntilItsQuarantineIsLifted() throws IOException {
        f.save(Fixture.create(OTHER, 1));
        restore(backUp(TAKEN), 1);
        f.submit(new LiftQuarantine(List.of(OTHER))).orThrow();
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertRefused(f.acquire("rows", ClaimKind.WRITE, "", true), ErrorCode.QUARANTINED);
        f.refuse(ErrorCode.QUARANTINED, f.alter(Fixture.add("note")));
        assertThatThrownBy(() -> f.catalog.retention(EVENTS)).hasMessageContaining("fedcat backup check");
        assertThat(f.catalog.restores(null, 10).quarantined()).containsExactly(EVENTS);

        lift();

        assertThat(f.catalog.retention(EVENTS).stores()).hasSize(3);
    }

    @Test
    void aTableThatWasDroppedBeforeTheBackupIsFreedOnceNoQuarantineLasts() throws IOException {
        f.save(Fixture.create(OTHER, 1));
        f.save(new DropTable(EVENTS, f.schemaId()));
        restore(backUp(TAKEN), 1);
        f.outwaitRetention();
        assertThat(f.catalog.retention(EVENTS).departed()).isEmpty();

        f.submit(new LiftQuarantine(List.of(OTHER))).orThrow();

        assertThat(f.catalog.retention(EVENTS).departed()).hasSize(3);
    }

    @Test
    void aCopyThatTookNoTableOverFreesNoTableThatWasDroppedBeforeTheBackup() throws IOException {
        long otherSchemaId = f.save(Fixture.create(OTHER, 1));
        f.save(new DropTable(EVENTS, f.schemaId()));
        restore(backUp(TAKEN), 1);

        f.save(new DropTable(OTHER, otherSchemaId));
        f.save(Fixture.create(OTHER, 1));
        f.outwaitRetention();

        assertThat(f.catalog.retention(EVENTS).departed()).isEmpty();
    }

    @Test
    void aDroppedTableIsSparedAfterARestoreForAsLongAsItsPinWouldHaveLasted() throws IOException {
        long dayMs = 86_400_000;
        f.save(Fixture.create(OTHER, 1));
        f.submit(new TakePin("audit", null, "tester", dayMs)).orThrow();
        f.save(new DropTable(EVENTS, f.schemaId()));
        restore(backUp(TAKEN), 1);
        f.submit(new LiftQuarantine(List.of(OTHER))).orThrow();

        f.tick(dayMs - 1);
        assertThat(f.catalog.retention(EVENTS).departed()).isEmpty();
        f.tick(1);
        assertThat(f.catalog.retention(EVENTS).departed()).hasSize(3);
    }

    @Test
    void aDropInQuarantineFreesTheNameAndGivesNoCollectorTheStores() throws IOException {
        restore(backUp(TAKEN), 1);

        f.save(new DropTable(EVENTS, f.table().schema().id()));
        f.save(Fixture.create(EVENTS, 1));
        f.outwaitRetention();

        assertThat(f.catalog.restores(null, 10).quarantined()).isEmpty();
        assertThat(f.catalog.retention(EVENTS).departed()).isEmpty();
    }

    @Test
    void aClockThatWouldGiveOutTheBackupsNumbersAgainIsRefused() throws IOException {
        restore(backUp(TAKEN), 0);
        byte[] backup = backUp(TAKEN);

        assertThatThrownBy(() -> restore(backup, -1)).hasMessageContaining("Set this machine's clock");
        assertThatThrownBy(() -> restore(backup, 0)).hasMessageContaining("Set this machine's clock");
    }

    @Test
    void aBackupFromANodeWhoseClockWasAheadCanBeRestored() throws IOException {
        Table then = f.table();

        restore(backUp(TAKEN.plus(Duration.ofDays(365))), 1);

        assertThat(f.table()).isEqualTo(then);
        assertThat(f.catalog.version()).isEqualTo(1000 * TAKEN.plusSeconds(1).toEpochMilli());
    }

    @Test
    void everyDamagedOrShortBackupIsRefused() throws IOException {
        byte[] backup = backUp(TAKEN);

        for (int i = 0; i < backup.length; i++) {
            byte[] damaged = backup.clone();
            damaged[i] ^= 1;
            for (byte[] bad : List.of(damaged, Arrays.copyOf(backup, i))) {
                assertThatThrownBy(() -> restore(bad, 1)).isInstanceOf(IOException.class);
                assertThatThrownBy(() -> Backup.check(new ByteArrayInputStream(bad)))
                        .isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void anotherFormatIsRefused() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        FrameWriter out = new FrameWriter(bytes);
        out.item().text("fedcat backup 99");
        out.finish();

        assertThatThrownBy(() -> restore(bytes.toByteArray(), 1)).hasMessageContainingAll("backup 99", "release");
    }

    private long[] useNumbers() {
        return new long[] {
            f.save(Fixture.create(OTHER, 1)),
            f.claim("log", ClaimKind.WRITE),
            f.catalog.cut(List.of(OTHER)).table().id()
        };
    }

    private void lift() {
        f.submit(new LiftQuarantine(List.of(EVENTS))).orThrow();
    }

    private byte[] backUp(Instant now) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Backup.of(f.catalog, "old", now.toEpochMilli()).write(bytes);
        return bytes.toByteArray();
    }

    private void restore(byte[] backup, int secondsLater) throws IOException {
        f.catalog = Backup.read(new ByteArrayInputStream(backup))
                .restore(TAKEN.plusSeconds(secondsLater).toEpochMilli());
    }
}
