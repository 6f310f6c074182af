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
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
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
        return read(stream, checks -> checks.forEach(Runnable::run));
    }

    /**
     * Likewise. Checking a large catalog takes as long as decoding it, so the caller may spread the checks over its threads.
     *
     * @param runner runs all the checks in any order before it returns, and throws what any of them throws
     */
    public static Catalog read(InputStream stream, Consumer<List<Runnable>> runner) throws IOException {
        FrameReader in = new FrameReader(stream);
        try {
            ByteReader header = in.item();
            String format = header.text();
            Optional<FormatLevel> level = HEADING.levelIn(format);
            BrokenInvariant.unless(level.isPresent(), HEADING.at(FormatLevel.NEWEST) + " at most", format);
            in.useLevel(level.orElseThrow());
            State state = new State(
                    in.level(),
                    header.number(),
                    Tables.read(in),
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
            runner.accept(checksOf(state));
            return new Catalog(state);
        } catch (CatalogException | IllegalArgumentException e) {
            throw new BrokenInvariant("the snapshot cannot be decoded: " + e.getMessage(), e);
        }
    }

    private static List<Runnable> checksOf(State state) {
        List<Runnable> checks = new ArrayList<>();
        checks.add(() -> verifyRetention(state));
        state.tables().names().forEach(name -> checks.add(() -> verifyTable(state, name)));
        state.claims().all().forEach(claim -> checks.add(() -> verifyClaim(state, claim)));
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
        state.tables().verify(name);
        Table table = state.tables().get(name).table();
        BrokenInvariant.unless(
                table.schema().id() <= table.changedAt() && table.changedAt() <= state.version(),
                "no future version",
                name);
    }

    private static void verifyClaim(State state, Claim claim) {
        state.claims().verify(claim);
        TableState table = state.tables().find(claim.table());
        BrokenInvariant.unless(
                table != null
                        && table.table().find(claim.source()).isPresent()
                        && claim.expiresAtMs() > state.clockMs(),
                "a live claim on an attached source",
                claim);
    }
}
