package io.fedcat.catalog;

import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.budget.Budgets;
import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.history.Versions;
import io.fedcat.catalog.outcomes.Outcomes;
import io.fedcat.catalog.restore.Backups;
import io.fedcat.catalog.restore.Restores;
import io.fedcat.catalog.retention.Horizon;
import io.fedcat.catalog.retention.Pins;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Heading;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A whole catalog as a stream of bytes. Equal catalogs give equal bytes, so replicas can be compared by them. */
public final class CatalogSnapshot {
    private static final Heading HEADING = new Heading("fedcat catalog snapshot, format ");

    private CatalogSnapshot() {}

    /** Needs no buffering, and leaves the stream open. */
    public static void write(Catalog catalog, OutputStream stream) throws IOException {
        State state = catalog.state();
        FrameWriter out = new FrameWriter(stream, state.level());
        out.item().text(HEADING.at(state.level())).number(state.clockMs());
        state.tables().write(out);
        writeAfterTables(state, out);
    }

    static void writeAfterTables(State state, FrameWriter out) throws IOException {
        state.versions().write(out);
        state.claims().write(out);
        state.pins().write(out);
        state.horizon().write(out);
        state.outcomes().write(out);
        state.access().write(out);
        state.restores().write(out);
        state.budgets().write(out);
        state.backups().write(out);
        out.finish();
    }

    /**
     * Reads exactly what {@link #write} wrote, and leaves the stream open.
     *
     * @throws BrokenInvariant if the bytes are damaged, cut short, in another format, or hold an impossible state
     */
    public static Catalog read(InputStream stream) throws IOException {
        return SnapshotLayout.read(
                        stream,
                        name -> {
                            throw new IOException("expected a snapshot in one stream; found one with the part " + name);
                        },
                        checks -> checks.forEach(Runnable::run))
                .catalog();
    }

    /** Reads on after the heading. Checking a large catalog takes as long as decoding it, so the runner may use several threads. */
    static Catalog read(FrameReader in, String format, ByteReader header, Consumer<List<Runnable>> runner)
            throws IOException {
        Optional<FormatLevel> level = HEADING.levelIn(format);
        BrokenInvariant.unless(level.isPresent(), HEADING.at(FormatLevel.NEWEST) + " at most", format);
        in.useLevel(level.orElseThrow());
        State state = readAfterTables(in, header.number(), Tables.read(in));
        runner.accept(checksOf(state, state.tables().names(), state.claims().all()));
        return new Catalog(state);
    }

    static State readAfterTables(FrameReader in, long clockMs, Tables tables) throws IOException {
        State state = new State(
                in.level(),
                clockMs,
                tables,
                Versions.read(in),
                Claims.read(in),
                Pins.read(in),
                Horizon.read(in),
                Outcomes.read(in),
                Access.read(in),
                Restores.read(in),
                Budgets.read(in),
                Backups.read(in));
        in.finish();
        return state;
    }

    static List<Runnable> checksOf(State state, Collection<TableName> tables, List<Claim> claims) {
        List<Runnable> checks = new ArrayList<>();
        checks.add(() -> verifyRetention(state));
        tables.forEach(name -> checks.add(() -> verifyTable(state, name)));
        claims.forEach(claim -> checks.add(() -> verifyClaim(state, claim)));
        return checks;
    }

    private static void verifyRetention(State state) {
        long horizon = state.horizon().version();
        BrokenInvariant.unless(
                horizon <= state.version() && state.versions().first() <= Math.max(horizon, 1),
                "every version from the horizon on",
                "the history");
        for (Pin pin : state.pins().all()) {
            BrokenInvariant.unless(
                    horizon <= pin.version() && pin.version() <= state.version() && pin.expiresAtMs() > state.clockMs(),
                    "a live pin on a retained version",
                    pin);
        }
    }

    private static void verifyTable(State state, TableName name) {

        TableState table = state.tables().get(name);
        state.tables().verify(table);
        BrokenInvariant.unless(
                table.schemaId() <= table.changedAt() && table.changedAt() <= state.version(),
                "no future version",
                name);
    }

    private static void verifyClaim(State state, Claim claim) {
        state.claims().verify(claim);
        Table table = state.tables().findTable(claim.table());
        BrokenInvariant.unless(
                table != null && table.find(claim.source()).isPresent() && claim.expiresAtMs() > state.clockMs(),
                "a live claim on an attached source",
                claim);
    }
}
