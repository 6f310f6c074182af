package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.RETENTION_MS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static io.fedcat.model.error.ErrorCode.BELOW_HORIZON;
import static io.fedcat.model.error.ErrorCode.FUTURE_VERSION;
import static io.fedcat.model.error.ErrorCode.PIN_EXISTS;
import static io.fedcat.model.error.ErrorCode.UNKNOWN_PIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.retention.Retention.Departed;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HorizonTest {
    private static final long MARGIN_MS = RETENTION_MS / 20;
    private static final long DAY_MS = Limits.TTL_MS;

    private final Fixture f = new Fixture();

    @Test
    void aVersionIsKeptFromWhenItWasSupersededNotFromWhenItWasMade() {
        f.outwaitRetention();
        Cut served = f.catalog.cut(List.of(EVENTS));
        long successor = f.publish("log", 0, 10);
        f.tick(0);

        f.tick(served.pinnedForMs() + MARGIN_MS - 1);
        assertThat(f.horizon()).isEqualTo(served.version());
        f.tick(1);
        assertThat(f.horizon()).isEqualTo(successor);
    }

    @Test
    void aTickVouchesOnlyForVersionsAppliedBeforeItWasStamped() {
        Command.Tick delayed = new Command.Tick(f.now(), f.catalog.version(), RETENTION_MS);
        f.publish("log", 0, 10);
        f.apply(delayed);

        f.tick(DAY_MS);

        assertThat(f.horizon()).isEqualTo(delayed.appliedVersion());
    }

    @Test
    void theClockAndTheRetentionNeverFall() {
        f.tick(5000);

        f.apply(new Command.Tick(10, 0, 1));

        assertThat(f.catalog.clock()).isEqualTo(new Clock(1, 5000, 0, RETENTION_MS, FormatLevel.NEWEST));
    }

    @Test
    void theLongestRetentionDoesNotOverflow() {
        f.apply(new Command.Tick(1, 1, Long.MAX_VALUE));
        f.tick(DAY_MS);

        assertThat(f.horizon()).isZero();
    }

    @Test
    void aTickFromALeaderWithMoreVersionsStopsTheReplica() {
        assertThatThrownBy(() -> f.apply(new Command.Tick(0, 2, RETENTION_MS))).isInstanceOf(BrokenInvariant.class);
    }

    @Test
    void aNamedPinHoldsItsVersionUntilItEnds() {
        Table pinned = f.table();
        f.publish("log", 0, 10);
        f.submit(new TakePin("backup", 1L, "job", DAY_MS)).orThrow();
        long dropped = f.save(new DropTable(EVENTS, f.schemaId()));
        f.outwaitRetention();

        Cut cut = f.catalog.cutAtPin("backup", List.of(EVENTS));
        assertThat(cut).isEqualTo(new Cut(1, DAY_MS - f.now() - 1000, List.of(pinned)));
        assertThat(f.horizon()).isEqualTo(1);

        f.tick(DAY_MS - f.now() - 1);
        assertThat(f.catalog.cutAtPin("backup", List.of(EVENTS)).pinnedForMs()).isZero();
        f.tick(1);
        assertThat(f.horizon()).isEqualTo(dropped);
        assertRefused(f.submit(new RenewPin("backup", DAY_MS)), UNKNOWN_PIN);
    }

    @Test
    void aDroppedTablesSourcesAreListedFromWhenTheHorizonPassesUntilTheyAreFreedAndAWeekOld() {
        long token = f.claim("log", ClaimKind.WRITE, 0);
        long dropped = f.save(new DropTable(EVENTS, f.schemaId()));
        assertThat(f.catalog.retention(EVENTS).departed()).isEmpty();

        f.save(Fixture.create(TableName.parse("tidewater.other"), 1));
        f.outwaitRetention();
        assertThat(Snapshots.restore(Snapshots.of(f.catalog)).retention(EVENTS).departed())
                .extracting(Departed::source, Departed::version, Departed::lastToken)
                .containsExactly(
                        tuple("files", dropped, token), tuple("log", dropped, token), tuple("rows", dropped, token));

        f.submit(new ForgetDeparture(EVENTS, dropped, "rows")).orThrow();
        f.tick(Limits.DEPARTED_FOR_MS);
        assertThat(f.catalog.retention(EVENTS).departed())
                .extracting(Departed::source)
                .containsExactly("files", "log");

        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        f.submit(new ForgetDeparture(EVENTS, dropped, "files")).orThrow();
        f.submit(new ForgetDeparture(EVENTS, dropped, "log")).orThrow();
        f.tick(1);
        assertThatThrownBy(() -> f.catalog.retention(EVENTS)).hasMessageContaining("the name of a table");
    }

    @Test
    void theWeekBeginsOnlyWhenTheLastPinHasEnded() {
        f.submit(new TakePin("audit", null, "tester", DAY_MS)).orThrow();
        f.save(new DropTable(EVENTS, f.schemaId()));
        for (int halfDays = 0; halfDays < 16; halfDays++) {
            f.tick(DAY_MS / 2);
            f.submit(new RenewPin("audit", DAY_MS)).orThrow();
        }

        f.tick(2 * DAY_MS);

        assertThat(f.catalog.retention(EVENTS).departed()).hasSize(3);
    }

    @Test
    void aDroppedTableIsListedForPoolsFromWhenTheHorizonPassesUntilItIsFreed() {
        long dropped = f.save(new DropTable(EVENTS, f.schemaId()));
        f.submit(new ForgetDeparture(EVENTS, dropped, "files")).orThrow();
        assertThat(dropped(null)).isEmpty();

        f.outwaitRetention();
        f.submit(new ForgetDeparture(EVENTS, dropped, "log")).orThrow();
        f.submit(new ForgetDeparture(EVENTS, dropped, "rows")).orThrow();
        assertThat(dropped("tidewater")).containsExactly(new TableList.Dropped(EVENTS, dropped));
        assertThat(dropped("other")).isEmpty();

        f.submit(new ForgetDeparture(EVENTS, dropped, "files")).orThrow();
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        assertThat(dropped(null)).isEmpty();
        assertThat(f.catalog.retention(EVENTS).departed()).hasSize(3).allMatch(Departed::freed);
    }

    private List<TableList.Dropped> dropped(@Nullable String namespace) {
        return f.catalog
                .tablesWithDropped(namespace, null, 10, Rights.OF_ANYONE)
                .dropped();
    }

    @Test
    void onlyTheSourceThatWasDetachedDeparts() {
        f.save(new DetachSource(EVENTS, f.schemaId(), "rows"));
        f.save(f.alter(Fixture.add("berth")));
        f.outwaitRetention();

        assertThat(f.catalog.retention(EVENTS).departed())
                .extracting(Departed::source)
                .containsExactly("rows");
    }

    /** A mover's claim is on the lanes that rows leave, so it outlives the file store that they were to go to. */
    @Test
    void aDepartedFileStoreTakesNoFileOfItsSuccessorAlong() {
        f.publish("log", 0, 10);
        long mover = f.claim("log", ClaimKind.MOVE, 0);
        f.save(new DetachSource(EVENTS, f.schemaId(), "files"));
        f.save(new AttachSource(EVENTS, f.schemaId(), SourceSpec.files("files", "/files")));
        f.save(f.handOff("log", mover, f.schemaId(), f.prefix("log", 0, 10)));
        f.outwaitRetention();

        assertThat(f.catalog.retention(EVENTS).departed())
                .singleElement()
                .satisfies(departed -> assertThat(departed.lastToken()).isLessThan(mover));
    }

    @Test
    void aSnapshotThatFedcatWroteCannotBeAttached() {
        SourceSpec.ExistingSnapshot own =
                new SourceSpec.ExistingSnapshot(1, "fedcat/7-files/metadata/t9-ab.metadata.json");
        SourceSpec source = new SourceSpec("old", SourceKind.FILES, "/old", 0, LaneVector.EMPTY, own, 0, Map.of());

        f.refuse(ErrorCode.MALFORMED, new AttachSource(EVENTS, f.schemaId(), source), "collector");
    }

    @Test
    void renewalNeverShortensAPin() {
        f.submit(new TakePin("backup", null, "job", DAY_MS)).orThrow();

        assertThat(f.submit(new RenewPin("backup", 1)).orThrow().pin().expiresAtMs())
                .isEqualTo(DAY_MS);
    }

    @Test
    void aPinNeedsAFreeNameAndARetainedVersion() {
        f.publish("log", 0, 10);
        f.outwaitRetention();
        f.submit(new TakePin("backup", 2L, "job", DAY_MS)).orThrow();

        assertRefused(f.submit(new TakePin("backup", 2L, "other", DAY_MS)), PIN_EXISTS, "job");
        assertRefused(f.submit(new TakePin("old", 1L, "job", DAY_MS)), BELOW_HORIZON);
        assertRefused(f.submit(new TakePin("new", 3L, "job", DAY_MS)), FUTURE_VERSION);
    }

    @Test
    void aPinsReferenceMeansNoLaterPinOfItsName() {
        Pin first =
                f.submit(new TakePin("nightly", null, "first", 1000)).orThrow().pin();
        f.submit(new RenewPin(first.reference(), 2000)).orThrow();
        f.tick(2000);
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        Pin second = f.submit(new TakePin("nightly", null, "second", DAY_MS))
                .orThrow()
                .pin();

        assertRefused(f.submit(new RenewPin(first.reference(), DAY_MS)), UNKNOWN_PIN);
        assertRefused(f.submit(new ReleasePin(first.reference())), UNKNOWN_PIN);
        assertThatThrownBy(() -> f.catalog.cutAtPin(first.reference(), List.of(EVENTS)))
                .hasMessageContaining("expired");
        assertThatThrownBy(() -> new TakePin(first.reference(), null, "job", 1)).hasMessageContaining("token");
        f.submit(new ReleasePin(second.reference())).orThrow();
        assertThat(f.catalog.pins().pins()).isEmpty();
    }
}
