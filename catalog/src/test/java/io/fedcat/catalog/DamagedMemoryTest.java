package io.fedcat.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.tables.PackedTable;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.DamagedMemory;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
