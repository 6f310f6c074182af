package io.fedcat.catalog;

import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.budget.Budgets;
import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.history.VersionEntry;
import io.fedcat.catalog.history.Versions;
import io.fedcat.catalog.outcomes.Outcomes;
import io.fedcat.catalog.restore.Backups;
import io.fedcat.catalog.restore.Restores;
import io.fedcat.catalog.retention.Horizon;
import io.fedcat.catalog.retention.Pins;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Heading;
import io.fedcat.catalog.tables.Departures;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Grant;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.report.RestoreList.Restore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/** What is worth keeping of a catalog at one version. History, claims, pins and outcomes end with their cluster. */
public final class Backup {
    /** Tables, grants and restores are written as a snapshot of the same level has them. */
    private static final Heading HEADING = new Heading("fedcat backup, format ");

    private static final String HEADING_OF_8 = "fedcat backup, with the parts of fedcat catalog snapshot, format 8";

    /**
     * @param takenAtMs by the wall clock of the node that wrote it, which may have been wrong, and so decides nothing
     * @param clockMs the catalog clock
     * @param voters their URLs, at which a restore's check asks whether the cluster still runs. Backups have them from format level 15 on.
     */
    public record Label(
            String cluster,
            long takenAtMs,
            long version,
            long lastToken,
            long clockMs,
            long retentionMs,
            List<String> voters) {}

    /** Equal for two values of one catalog if a backup of the one would do for the other. Comparing them takes no time. */
    public record Contents(FormatLevel level, long version, Access access, Restores restores) {}

    /** @param restores those that the catalog had been through, oldest first */
    public record Outline(Label label, int tableCount, int keyCount, List<Grant> grants, List<Restore> restores) {
        private Outline(Label label, int tableCount, Access access, Restores restores) {
            this(label, tableCount, access.keyCount(), access.grants().toList(), restores.past());
        }
    }

    private final FormatLevel level;
    private final Label label;
    private final Tables tables;
    private final Access access;
    private final Restores restores;
    private final boolean noticesRequired;

    private Backup(
            FormatLevel level, Label label, Tables tables, Access access, Restores restores, boolean noticesRequired) {
        this.noticesRequired = noticesRequired;
        this.level = level;
        this.label = label;
        this.tables = tables;
        this.access = access;
        this.restores = restores;
    }

    /** It copies no table, since a catalog never changes. */
    public static Backup of(Catalog catalog, String cluster, long nowMs) {
        return of(catalog, cluster, List.of(), nowMs);
    }

    public static Backup of(Catalog catalog, String cluster, List<String> voters, long nowMs) {
        State state = catalog.state();
        Label label = new Label(
                cluster,
                nowMs,
                state.version(),
                state.claims().lastToken(),
                state.clockMs(),
                state.horizon().retentionMs(),
                voters);
        // Pins end with their cluster, but their cuts, and the older backups that they keep, still show what has
        // departed since.
        Departures departures = state.tables()
                .departures()
                .sparedUntil(state.horizon().version(), state.pins().expiries());
        return new Backup(
                state.level(),
                label,
                state.tables().with(departures),
                state.access(),
                state.restores(),
                state.backups().requireNotices(state.restores()));
    }

    /** The catalog's level when the backup was taken. It is written at that level, so that the release before can restore it. */
    public FormatLevel level() {
        return level;
    }

    public Label label() {
        return label;
    }

    public static Contents contentsOf(Catalog catalog) {
        State state = catalog.state();
        return new Contents(state.level(), state.version(), state.access(), state.restores());
    }

    public Outline outline() {
        return new Outline(label, tables.size(), access, restores);
    }

    /** The grants stay, so a new key gives a principal all that it had. */
    public Backup withoutKeys() {
        return new Backup(level, label, tables, access.withoutKeys(), restores, noticesRequired);
    }

    public Backup withoutGrants() {
        return new Backup(level, label, tables, access.withoutGrants(), restores, noticesRequired);
    }

    /**
     * The catalog with which a new cluster begins, at the newest level. Nobody knows how far the old one got after the backup, nor how far an
     * earlier restore of it did. But no catalog gives out a million numbers a second. So versions, tokens and table ids go
     * on from the microseconds since 1970, and the catalog clock from the milliseconds, which makes every old id forgotten.
     *
     * @throws IllegalArgumentException if the wall clock has evidently gone back
     */
    public Catalog restore(long nowMs) {
        long first = 1000 * nowMs;
        long highest = Math.max(label.version, Math.max(label.lastToken, tables.lastId()));
        if (nowMs < label.clockMs || first <= highest) {
            throw new IllegalArgumentException(
                    "expected a time that gives higher numbers than the backup's, whose clock reads %d ms; found %d ms after 1970. Set this machine's clock or, if it is right, add: --clock %s"
                            .formatted(
                                    label.clockMs,
                                    nowMs,
                                    RestoreList.clockAbove(Math.max(highest, 1000 * label.clockMs))));
        }
        return new Catalog(new State(
                        level,
                        nowMs,
                        tables.restoredAt(first)
                                .with(tables.departures().afterRestore(label.clockMs, nowMs, label.retentionMs))
                                .forgetOld(first, first, nowMs, true, level),
                        Versions.after(first - 1).plus(VersionEntry.encode(first, nowMs, "a restore", null, List.of())),
                        Claims.none(first),
                        Pins.none(first),
                        Horizon.at(first).retaining(label.retentionMs),
                        Outcomes.forgottenBelow(nowMs),
                        access,
                        restores.plus(
                                new Restore(label.cluster, label.version, first, label.voters),
                                List.copyOf(tables.names())),
                        Budgets.UNLIMITED,
                        Backups.afterRestoreOf(label.version, noticesRequired))
                .raisedTo(FormatLevel.NEWEST));
    }

    /** Needs no buffering, and leaves the stream open. */
    public void write(OutputStream stream) throws IOException {
        FrameWriter out = new FrameWriter(stream, level.max(FormatLevel.OLDEST));
        ByteWriter head = out.item()
                .text(HEADING.at(out.level()))
                .text(label.cluster)
                .number(label.takenAtMs)
                .number(label.version)
                .number(label.lastToken)
                .number(label.clockMs)
                .number(label.retentionMs);
        if (out.level().has(FormatLevel.LEVEL_15)) {
            head.list(label.voters, ByteWriter::text);
        }
        tables.write(out);
        access.write(out);
        restores.write(out);
        if (out.level().has(FormatLevel.LEVEL_12)) {
            out.item().flag(noticesRequired);
        }
        out.finish();
    }

    /** @throws IOException also if the bytes are damaged, cut short or in another format */
    public static Backup read(InputStream stream) throws IOException {
        FrameReader in = new FrameReader(stream);
        try {
            Label label = readLabel(in);
            Backup backup = new Backup(
                    in.level(), label, Tables.read(in), Access.read(in), Restores.read(in), readNoticesRequired(in));
            in.finish();
            backup.tables.names().forEach(name -> backup.tables.verify(backup.tables.get(name)));
            return backup;
        } catch (BrokenInvariant | CatalogException | IllegalArgumentException e) {
            throw damaged(e);
        }
    }

    /** Refuses what {@link #read} would, with one table in memory at a time. */
    public static Outline check(InputStream stream) throws IOException {
        FrameReader in = new FrameReader(stream);
        try {
            Outline outline = new Outline(readLabel(in), Tables.check(in), Access.read(in), Restores.read(in));
            boolean unused = readNoticesRequired(in);
            in.finish();
            return outline;
        } catch (BrokenInvariant | CatalogException | IllegalArgumentException e) {
            throw damaged(e);
        }
    }

    private static boolean readNoticesRequired(FrameReader in) throws IOException {
        return in.level().has(FormatLevel.LEVEL_12) && in.item().flag();
    }

    /** Reads only the beginning, so the rest may be damaged. */
    public static Label readLabel(InputStream stream) throws IOException {
        try {
            return readLabel(new FrameReader(stream));
        } catch (BrokenInvariant | CatalogException | IllegalArgumentException e) {
            throw damaged(e);
        }
    }

    private static Label readLabel(FrameReader in) throws IOException {
        ByteReader head = in.item();
        in.useLevel(levelOf(head.text()));
        return new Label(
                head.text(),
                head.number(),
                head.number(),
                head.number(),
                head.number(),
                head.number(),
                in.level().has(FormatLevel.LEVEL_15) ? head.list(ByteReader::text) : List.of());
    }

    private static IOException damaged(RuntimeException cause) {
        return new IOException(
                "expected a whole backup; found one that is damaged, cut short or something else", cause);
    }

    private static FormatLevel levelOf(String heading) throws IOException {
        return heading.equals(HEADING_OF_8)
                ? FormatLevel.LEVEL_8
                : HEADING.levelIn(heading)
                        .orElseThrow(() -> new IOException(
                                "expected a backup of format 8, or of %s to %s; found '%.80s'. Restore it with the release that wrote it"
                                        .formatted(FormatLevel.OLDEST, FormatLevel.NEWEST, heading)));
    }
}
