package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.TTL_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.restore.Backups;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Values;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.report.Clock;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.TableName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** That a restored catalog behaves as the original is checked by {@code RowByRowTest}. */
class CatalogSnapshotTest {
    private final Fixture f = new Fixture();

    @BeforeEach
    void fillEveryPart() {
        f.publish("rows", 0, 10);
        f.save(f.correction(0, 5L));
        f.submit(new TakePin("backup", 1L, "job", TTL_MS)).orThrow();
        f.tick(1);
    }

    @Test
    void aSnapshotOfManyFramesComesBackAsTheSameBytes() {
        IntStream.range(0, 2000).forEach(i -> f.save(Fixture.create(new TableName("fleet", "t" + i), 8)));
        byte[] snapshot = Snapshots.of(f.catalog);

        assertThat(snapshot.length).isGreaterThan(500_000);
        assertThat(Snapshots.of(Snapshots.restore(snapshot))).isEqualTo(snapshot);
        assertThat(Snapshots.restore(Snapshots.of(Catalog.EMPTY)).clock())
                .isEqualTo(new Clock(0, 0, 0, 0, FormatLevel.NEWEST));
    }

    /** Its lists are cut into other chunks than those of a node that has edited them, and history must not show that. */
    @Test
    void aRestoredCatalogWritesTheSameHistoryOfAWideTable() {
        IntStream.range(0, 900).forEach(i -> f.save(f.alter(Fixture.add("wide_column_" + i))));
        for (int i = 0; i < 900; i += 37) {
            Fixture restored = new Fixture();
            restored.catalog = Snapshots.restore(Snapshots.of(f.catalog));
            RequestId id = new RequestId(f.now(), "drop" + i);
            Commit drop = Commit.of("tester", f.alter(new SchemaEdit.Drop("wide_column_" + i)));

            f.send(id, drop);
            restored.send(id, drop);

            assertThat(Snapshots.of(restored.catalog)).isEqualTo(Snapshots.of(f.catalog));
        }
        assertThat(f.table().schema().columns()).hasSizeLessThan(900);
    }

    @Test
    void damageToAnyByteIsNoticedAndSoIsAnEarlyEnd() {
        byte[] snapshot = Snapshots.of(f.catalog);
        for (int i = 0; i < snapshot.length; i++) {
            byte[] damaged = snapshot.clone();
            damaged[i] ^= (byte) (1 << (i % 8));
            assertBroken(damaged, "snapshot");
            assertBroken(Arrays.copyOf(snapshot, i), "ends early");
        }
    }

    @Test
    void anotherFormatIsRefused() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        FrameWriter out = new FrameWriter(bytes);
        out.item().text("fedcat catalog snapshot, format 99");
        out.finish();

        assertBroken(bytes.toByteArray(), "format 99");
    }

    @Test
    void anImpossibleStateIsRefusedThoughItsChecksumIsRight() {
        State state = f.catalog.state();
        Source backward =
                f.table().source("log").with(new LaneBounds(LaneVector.of(5), LaneVector.of(4), LaneVector.EMPTY));

        TableState sound = state.tables().get(EVENTS);
        assertBroken(
                with(state.tables().changed(EVENTS, sound, sound.with(backward), state.version(), state.level())),
                "start after its end");
        assertBroken(with(Tables.EMPTY), "a live claim on an attached source");
        assertBroken(
                Snapshots.of(
                        new Catalog(state.with(state.pins().take(new Pin("ahead", 99, "job", TTL_MS, null, 9), 0)))),
                "retained version");
    }

    @Test
    void twoClaimsOnOneLaneAreRefused() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        FrameWriter out = new FrameWriter(bytes);
        out.item().number(2);
        out.items(
                List.of(1L, 2L),
                (item, token) -> Values.writeClaim(
                        item,
                        new Claim(token, EVENTS, "log", ClaimKind.MOVE, LaneSet.of(0), "mover", TTL_MS, TTL_MS, null)));
        out.finish();
        Claims rivals = Claims.read(new FrameReader(new ByteArrayInputStream(bytes.toByteArray())));

        assertBroken(Snapshots.of(new Catalog(f.catalog.state().with(rivals))), "one claim of a kind on a lane");
    }

    private byte[] with(Tables tables) {
        State old = f.catalog.state();
        return Snapshots.of(new Catalog(new State(
                f.catalog.level(),
                old.clockMs(),
                tables,
                old.versions(),
                old.claims(),
                old.pins(),
                old.horizon(),
                old.outcomes(),
                old.access(),
                old.restores(),
                old.budgets(),
                Backups.NONE)));
    }

    private static void assertBroken(byte[] snapshot, String reason) {
        assertThatThrownBy(() -> Snapshots.restore(snapshot))
                .isInstanceOf(BrokenInvariant.class)
                .hasMessageContaining(reason);
    }
}
