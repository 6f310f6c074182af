package io.fedcat.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.tables.PackedTable;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.DamagedMemory;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.TableName;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedMemoryTest {
    private final BitFlips flips = new BitFlips();

    @Test
    void aFlippedBitInAQuietTableReachesNoCutCommitSnapshotOrBackup() throws ReflectiveOperationException {
        Fixture f = new Fixture();
        long schemaId = f.schemaId();
        PackedTable table = (PackedTable) requireNonNull(f.catalog.lookUp(Fixture.EVENTS));
        Field field = PackedTable.class.getDeclaredField("bytes");
        field.setAccessible(true);
        byte[] bytes = (byte[]) field.get(table);

        bytes[new String(bytes, ISO_8859_1).indexOf("/files") + 1] ^= 1;

        for (ThrowingCallable use : List.<ThrowingCallable>of(
                () -> f.catalog.cut(List.of(Fixture.EVENTS)),
                () -> table.writeCut(0, new ByteWriter()),
                () -> f.save(new Alter(Fixture.EVENTS, schemaId, List.of(Fixture.add("note")))),
                () -> Snapshots.of(f.catalog),
                () -> Backup.of(f.catalog, "test", 0).write(OutputStream.nullOutputStream()))) {
            assertThatThrownBy(use).hasMessageContaining("checksum");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"last", "lastToken", "lastId"})
    void aFlippedBitInACounterReachesNoCutCommitSnapshotOrBackup(String counter) throws ReflectiveOperationException {
        Fixture f = new Fixture();
        Change change = f.alter(Fixture.add("note"));
        State state = f.catalog.state();
        Object owner = Map.of("last", state.versions(), "lastToken", state.claims(), "lastId", state.tables())
                .get(counter);
        Field field = requireNonNull(owner).getClass().getDeclaredField(counter);
        field.setAccessible(true);
        field.setLong(owner, field.getLong(owner) ^ 64);

        for (ThrowingCallable use : List.<ThrowingCallable>of(
                () -> f.catalog.cut(List.of(Fixture.EVENTS)),
                () -> f.catalog.clock(),
                () -> f.save(change),
                () -> Snapshots.of(f.catalog),
                () -> Backup.of(f.catalog, "test", 0))) {
            assertThatThrownBy(use).matches(DamagedMemory::caused);
        }
    }

    /** The texts of a column, a location, a manifest, a snapshot, an earlier commit's author, a pin, a note and a claim; a lane's end, and a claim's expiry. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "pallets",
                "/rows",
                "waiting",
                "folded",
                "historian",
                "reporter",
                "so-far",
                "claimant",
                "7000001",
                "77777"
            })
    void aFlippedBitInABusyTableIsNeverServed(String value) {
        Fixture f = busy();
        List<String> before = answersOf(f.catalog);

        assertThat(flips.inEach(value, f.catalog)).isPositive();
        assertThatThrownBy(() -> answersOf(f.catalog)).matches(DamagedMemory::caused);
        assertThatThrownBy(() -> Snapshots.of(f.catalog)).matches(DamagedMemory::caused);

        flips.undo();
        assertThat(answersOf(f.catalog)).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pallets", "/rows", "waiting", "7000001"})
    void noCommitGivesAFlippedBitANewChecksum(String value) {
        Fixture f = busy();
        Change[] changes = {
            f.publication("log", 1, 5),
            f.alter(Fixture.add("more")),
            f.fold(f.claim("files", ClaimKind.WRITE), f.schemaId(), f.manifests())
        };

        assertThat(flips.inEach(value, f.catalog)).isPositive();
        assertThatThrownBy(() -> f.save(changes)).matches(DamagedMemory::caused);
    }

    /** With a damaged id, the retry would apply again. */
    @ParameterizedTest
    @ValueSource(strings = {"only-once", "reporter"})
    void aRetryGetsNoDamagedOutcome(String value) {
        Fixture f = new Fixture();
        f.send(new RequestId(f.now(), "only-once"), new TakePin("p", null, "reporter", 1000));
        f.submit(new ReleasePin("p")).orThrow();

        assertThat(flips.inEach(value, f.catalog)).isPositive();
        assertThatThrownBy(() -> f.send(new RequestId(f.now(), "only-once"), new TakePin("p", null, "reporter", 1000)))
                .matches(DamagedMemory::caused);
    }

    /** Each would otherwise answer that there is no such thing, or give a grant to somebody else. */
    @ParameterizedTest
    @CsvSource({
        "events, cut",
        "events, list",
        "tidewater, list",
        "obsolete, history",
        "nightly, pin",
        "analyst, grant",
        "finance, grant",
        "analyst, key",
        "c0ffee, key",
        "/departed, retention",
        "424242, counts"
    })
    void aFlippedBitInAnIndexAGrantOrARowCountIsNeverServed(String value, String question) {
        Fixture f = busy();
        f.save(new CreateTable(
                TableName.parse("old.obsolete"), Fixture.COLUMNS, List.of(SourceSpec.files("files", "/departed"))));
        f.save(new DropTable(TableName.parse("old.obsolete"), f.catalog.version()));
        AccessKey key = new AccessKey("c0ffee" + "0".repeat(58), "analyst", 0);
        f.submit(ChangeAccess.addKey(key, new Grant("analyst", Privilege.READ, new Scope("finance"))))
                .orThrow();
        f.publish("log", 3, 424_243);
        long mover = f.claim("log", ClaimKind.MOVE, 3);
        Destination oneRow = new Destination.ToFiles("files", FileToken.prefix(mover) + "few", 1);
        f.save(new HandOff(
                Fixture.EVENTS, "log", mover, f.schemaId(), List.of(f.prefix("log", 3, 424_243)), oneRow, 424_242));
        ThrowingCallable ask = requireNonNull(questionsTo(f.catalog).get(question));
        assertThatCode(ask).doesNotThrowAnyException();

        assertThat(flips.inEach(value, f.catalog)).isPositive();
        assertThatThrownBy(ask).matches(DamagedMemory::caused);
    }

    /** They share no text with the catalog, as requests do not. */
    private static Map<String, ThrowingCallable> questionsTo(Catalog catalog) {
        TableName events = TableName.parse(Fixture.EVENTS.toString());
        TableName obsolete = TableName.parse("old.obsolete");
        String pin = String.join("", "night", "ly");
        Identity analyst = new Identity(String.join("", "ana", "lyst"), List.of(), "");
        return Map.of(
                "cut", () -> catalog.cut(List.of(events)),
                "list", () -> catalog.tables(events.namespace(), null, 10),
                "history", () -> catalog.history(obsolete, null, 10),
                "pin", () -> catalog.cutAtPin(pin, List.of(events)),
                "grant", () -> catalog.access().rightsOf(analyst).has(Privilege.READ, events),
                "key", () -> catalog.access().findKey("c0ffee" + "0".repeat(58)),
                "retention", () -> catalog.tablesWithDropped(null, null, 10, Rights.OF_ANYONE),
                "counts", () -> catalog.rowCounts(events));
    }

    /** Other tests share the JVM's constants. */
    @AfterEach
    void mend() {
        flips.undo();
    }

    private static Fixture busy() {
        Fixture f = new Fixture(1000);
        f.submit(new AcquireClaim(Fixture.EVENTS, "rows", ClaimKind.WRITE, LaneSet.NONE, "claimant", 77_777, false))
                .orThrow();
        f.publish("log", 0, 7_000_001);
        f.save(f.copy("log", 0, 1));
        long folder = f.claim("files", ClaimKind.WRITE);
        f.save(new Fold(
                Fixture.EVENTS,
                "files",
                folder,
                f.schemaId(),
                null,
                f.manifests(),
                1,
                FileToken.prefix(folder) + "folded"));
        long mover = f.claim("log", ClaimKind.MOVE, 0);
        Destination files = new Destination.ToFiles("files", FileToken.prefix(mover) + "waiting", 1);
        f.save(new HandOff(Fixture.EVENTS, "log", mover, f.schemaId(), List.of(f.prefix("log", 0, 2)), files));
        f.save(new SetProgress(Fixture.EVENTS, f.table().id(), "load", 0, 1, "so-far", false, 0));
        f.submit(new TakePin("nightly", null, "reporter", 1000)).orThrow();
        f.submit(Commit.of("historian", f.publication("log", 2, 1))).orThrow();
        return f;
    }

    private static List<String> answersOf(Catalog catalog) {
        return Stream.of(
                        catalog.cut(List.of(Fixture.EVENTS)),
                        catalog.history(Fixture.EVENTS, null, 10),
                        catalog.pins(),
                        catalog.claims(Fixture.EVENTS),
                        catalog.progress(Fixture.EVENTS))
                .map(answer -> new String(Json.write(answer), ISO_8859_1))
                .toList();
    }
}
