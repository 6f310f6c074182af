package io.fedcat.catalog;

import io.fedcat.catalog.claims.ClaimParts;
import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.outcomes.OutcomeParts;
import io.fedcat.catalog.outcomes.Outcomes;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Heading;
import io.fedcat.catalog.snapshot.Part;
import io.fedcat.catalog.snapshot.PartReader;
import io.fedcat.catalog.snapshot.PartWriter;
import io.fedcat.catalog.snapshot.Reading;
import io.fedcat.catalog.tables.TableParts;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Where a node's last snapshot keeps its tables, claims and outcomes. From format level 12 on these lie mostly in parts, which the next
 * snapshot shares, so that it costs about what has changed. Each node has its own layout, and it is no part of the replicated state.
 */
public final class SnapshotLayout {
    /** That of no snapshot, or of one that is all in its main file. */
    public static final SnapshotLayout NONE =
            new SnapshotLayout(FormatLevel.OLDEST, 0, TableParts.NONE, ClaimParts.NONE, OutcomeParts.NONE);

    static final Heading HEADING = new Heading("fedcat catalog snapshot with parts, format ");

    /** Checking all of a large catalog's busy tables took a quarter of its load. */
    private static final int MOST_CHECKED_TABLES = 1000;

    private final FormatLevel level;
    private final long lastNumber;
    private final TableParts tables;
    private final ClaimParts claims;
    private final OutcomeParts outcomes;

    public record Loaded(Catalog catalog, SnapshotLayout layout) {}

    private SnapshotLayout(
            FormatLevel level, long lastNumber, TableParts tables, ClaimParts claims, OutcomeParts outcomes) {
        this.claims = claims;
        this.level = level;
        this.lastNumber = lastNumber;
        this.tables = tables;
        this.outcomes = outcomes;
    }

    /** The files that the snapshot needs beside its main one. */
    public List<String> partNames() {
        return parts().map(Part::name).toList();
    }

    public long partBytes() {
        return parts().mapToLong(Part::bytes).sum();
    }

    private Stream<Part> parts() {
        return Stream.of(tables.parts(), claims.parts(), outcomes.parts()).flatMap(List::stream);
    }

    /**
     * Writes the next snapshot, and leaves the main stream open.
     *
     * @param catalog one that commands have made of the last snapshot's
     */
    public SnapshotLayout write(Catalog catalog, OutputStream main, PartWriter.Sink sink) throws IOException {
        State state = catalog.state();
        if (!state.level().has(FormatLevel.LEVEL_12)) {
            CatalogSnapshot.write(catalog, main);
            return NONE;
        }
        SnapshotLayout last = level.equals(state.level()) ? this : NONE;
        PartWriter files = new PartWriter(sink, state.level(), lastNumber);
        FrameWriter out = new FrameWriter(main, state.level());
        out.item().text(HEADING.at(state.level())).number(state.clockMs());
        TableParts tableParts = last.tables.write(state.tables(), state.version(), state.clockMs(), files, out);
        ClaimParts claimParts = last.claims.write(state.claims(), state.clockMs(), files, out);
        OutcomeParts outcomeParts = last.outcomes.write(state.outcomes(), files, out);
        out.item().number(files.lastNumber());
        CatalogSnapshot.writeAfterTables(state.with(Claims.EMPTY).with(Outcomes.EMPTY), out);
        return new SnapshotLayout(state.level(), files.lastNumber(), tableParts, claimParts, outcomeParts);
    }

    /**
     * Reads a snapshot of either kind, and leaves the main stream open. In one with parts, packed tables, all but a thousand of the
     * others, and their claims are checked by checksums alone.
     *
     * @param runner runs all the tasks in any order before it returns, and throws what any of them throws
     * @throws BrokenInvariant if the bytes are damaged, cut short, in another format, or hold an impossible state
     */
    public static Loaded read(InputStream main, PartReader.Origin origin, Consumer<List<Runnable>> runner)
            throws IOException {
        FrameReader in = new FrameReader(main);
        try {
            ByteReader header = in.item();
            String format = header.text();
            Optional<FormatLevel> level = HEADING.levelIn(format);
            if (level.isEmpty()) {
                return new Loaded(CatalogSnapshot.read(in, format, header, runner), NONE);
            }
            in.useLevel(level.orElseThrow());
            return read(in, header.number(), new PartReader(origin, in.level(), runner));
        } catch (CatalogException | IllegalArgumentException e) {
            throw new BrokenInvariant("the snapshot cannot be decoded: " + e.getMessage(), e);
        }
    }

    private record Rest(ClaimParts.Loaded claims, OutcomeParts.Loaded outcomes, long lastNumber, State state) {}

    private static Loaded read(FrameReader in, long clockMs, PartReader files) throws IOException {
        Reading<TableParts.Loaded> tables = TableParts.read(in, files);
        Reading<Rest> others = new Reading<>(() -> readRest(in, clockMs, files));
        files.runner().accept(List.of(tables, others));
        Rest rest = others.result();
        State state = rest.state
                .with(tables.result().tables())
                .with(rest.claims.claims())
                .with(rest.outcomes.outcomes());
        List<TableName> unpacked = state.tables().unpackedNames().stream()
                .limit(MOST_CHECKED_TABLES)
                .toList();
        List<Claim> claims = unpacked.stream()
                .flatMap(name -> state.claims().on(name).stream())
                .toList();
        files.runner().accept(CatalogSnapshot.checksOf(state, unpacked, claims));
        return new Loaded(
                new Catalog(state),
                new SnapshotLayout(
                        state.level(),
                        rest.lastNumber,
                        tables.result().parts(),
                        rest.claims.parts(),
                        rest.outcomes.parts()));
    }

    private static Rest readRest(FrameReader in, long clockMs, PartReader files) throws IOException {
        return new Rest(
                ClaimParts.read(in, clockMs, files),
                OutcomeParts.read(in, files),
                in.item().number(),
                CatalogSnapshot.readAfterTables(in, clockMs, Tables.EMPTY));
    }
}
