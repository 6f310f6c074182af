package io.fedcat.model.delta;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.ListDelta;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.model.table.VectorDelta;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a table, as its difference from any other. One encoding serves a warm cut (from what the client
 * holds), a cold cut and a snapshot (from {@link #blank}), and history (from each version back to the one before).
 *
 * <p>What did not change is shared with the base after reading, not copied. The name is not encoded.
 */
public final class TableDelta {
    private static final List<SourceKind> KINDS = List.of(SourceKind.values());
    private static final Schema NO_SCHEMA = new Schema(0, List.of());

    private static final int NO_SNAPSHOT = 0;
    private static final int SAME_SNAPSHOT = 1;
    private static final int NEW_SNAPSHOT = 2;

    /** Added to one of the three above. */
    private static final int NEW_EDITS = 3;
    /** Added instead, if a count of bad records follows the edits. */
    private static final int NEW_EDITS_AND_COUNT = 6;

    private static final int NO_IDENTITY = 0;
    private static final int SAME_IDENTITY = 1;
    private static final int NEW_IDENTITY = 2;
    private static final int HAS_MOVE = 1;
    private static final int HAS_MARKER = 2;
    private static final int SETS_ASIDE = 4;
    private static final int HAS_NEW_FIELDS = 8;

    /** Added to the count of a keyed table's sources. */
    private static final int KEYED = 64;

    /** Added likewise if a layout follows. */
    private static final int HAS_LAYOUT = 32;

    private TableDelta() {}

    /** The base to use when the reader holds nothing. */
    public static Table blank(TableName name) {
        return new Table(name, 0, 0, NO_SCHEMA, List.of());
    }

    /** The base to use when all that is known of the reader's table is its schema id. */
    public static Table withoutBounds(Table table) {
        Source[] sources = table.sources().toArray(new Source[0]);
        Arrays.setAll(sources, i -> sources[i].with(noBounds(sources[i].kind())));
        return table.with(0, table.schema(), List.of(sources));
    }

    /** Where a writer has a table's version and the bounds of one source. A publish to a log changes no other bytes. */
    public record Places(int versionFrom, int versionTo, int boundsFrom, int boundsTo) {}

    /** Writes a table as its difference from a blank one, and gives the places for the source with that index. */
    public static Places writeWhole(ByteWriter out, Table table, int source) {
        return write(out, blank(table.name()), table, source);
    }

    public static void write(ByteWriter out, Table base, Table target) {
        var unused = write(out, base, target, 0);
    }

    private static Places write(ByteWriter out, Table base, Table target, int placed) {
        int versionFrom = out.number(
                        target.catalogId().bits() ^ base.catalogId().bits())
                .number(target.id())
                .size();
        int versionTo = out.number(target.changedAt()).size();
        int boundsFrom = versionTo;
        int boundsTo = versionTo;
        out.number(target.schema().id());
        ListDelta.write(out, base.schema().columns(), target.schema().columns(), Column.PACKING);
        Upsert upsert = target.schema().upsert();
        RowLayout layout = target.schema().layout();
        out.number(target.sources().size() + (upsert == null ? 0 : KEYED) + (layout == null ? 0 : HAS_LAYOUT));
        if (upsert != null) {
            upsert.write(out);
        }
        if (layout != null) {
            layout.write(out);
        }
        for (int i = 0; i < target.sources().size(); i++) {
            Source source = target.sources().get(i);
            boolean known =
                    i < base.sources().size() && isSameStore(base.sources().get(i), source);
            out.flag(known);
            if (!known) {
                out.text(source.name())
                        .number(KINDS.indexOf(source.kind()))
                        .text(source.location())
                        .number(source.fieldOffset());
                writeOptions(out, source);
            }
            ListDelta.write(out, known ? base.sources().get(i).mapping() : List.of(), source.mapping(), Field.PACKING);
            boundsFrom = i == placed ? out.size() : boundsFrom;
            writeBounds(out, known ? base.sources().get(i).bounds() : noBounds(source.kind()), source.bounds());
            boundsTo = i == placed ? out.size() : boundsTo;
            if (source.kind() == SourceKind.LOG) {
                source.marks()
                        .write(
                                out,
                                known ? base.sources().get(i).marks() : MarkChain.NONE,
                                source.lanes().start());
            }
        }
        return new Places(versionFrom, versionTo, boundsFrom, boundsTo);
    }

    public static Table read(ByteReader in, Table base) {
        long otherBits = in.number();
        CatalogId catalogId = otherBits == 0
                ? base.catalogId()
                : new CatalogId(base.catalogId().bits() ^ otherBits);
        long id = in.number();
        long changedAt = in.number();
        long schemaId = in.number();
        List<Column> columns = ListDelta.read(in, base.schema().columns(), Limits.COLUMNS_PER_TABLE, Column.PACKING);
        int form = in.upTo(KEYED + HAS_LAYOUT + Limits.SOURCES_PER_TABLE);
        Schema schema = new Schema(
                schemaId,
                columns,
                form < KEYED ? null : Upsert.read(in),
                (form & HAS_LAYOUT) == 0 ? null : RowLayout.read(in));
        Limits.between("the sources of a table", form % HAS_LAYOUT, 0, Limits.SOURCES_PER_TABLE);
        Source[] sources = new Source[form % HAS_LAYOUT];
        for (int i = 0; i < sources.length; i++) {
            boolean known = in.upTo(i < base.sources().size() ? 1 : 0) == 1;
            Source old = known ? base.sources().get(i) : readStore(in);
            List<Field> mapping = ListDelta.read(in, old.mapping(), Limits.COLUMNS_PER_TABLE, Field.PACKING);
            Bounds bounds = readBounds(in, old.bounds());
            MarkChain marks = old.kind() == SourceKind.LOG
                    ? MarkChain.read(in, old.marks(), ((LaneBounds) bounds).start())
                    : MarkChain.NONE;
            sources[i] = new Source(
                    old.name(),
                    old.kind(),
                    old.location(),
                    old.fieldOffset(),
                    mapping,
                    bounds,
                    marks,
                    old.move(),
                    old.marker(),
                    old.badRecords(),
                    old.newFields());
        }
        return new Table(base.name(), id, changedAt, schema, List.of(sources), catalogId);
    }

    private static boolean isSameStore(Source a, Source b) {
        return a.name().equals(b.name())
                && a.kind() == b.kind()
                && a.badRecords() == b.badRecords()
                && Objects.equals(a.newFields(), b.newFields())
                && a.location().equals(b.location())
                && a.fieldOffset() == b.fieldOffset()
                && Objects.equals(a.move(), b.move())
                && Objects.equals(a.marker(), b.marker());
    }

    private static Source readStore(ByteReader in) {
        String name = in.commonText();
        SourceKind kind = in.oneOf(KINDS);
        String location = in.text();
        int fieldOffset = in.upTo(Integer.MAX_VALUE);
        int flags = in.upTo(HAS_MOVE | HAS_MARKER | SETS_ASIDE | HAS_NEW_FIELDS);
        MovePolicy move = (flags & HAS_MOVE) == 0
                ? null
                : new MovePolicy(in.text(), new TimeSpan(in.number()), new TimeSpan(in.number()));
        String marker = (flags & HAS_MARKER) == 0 ? null : in.text();
        return new Source(
                name,
                kind,
                location,
                fieldOffset,
                List.of(),
                noBounds(kind),
                MarkChain.NONE,
                move,
                marker,
                (flags & SETS_ASIDE) == 0 ? null : BadRecords.SET_ASIDE,
                (flags & HAS_NEW_FIELDS) == 0 ? null : NewFields.read(in));
    }

    private static void writeOptions(ByteWriter out, Source source) {
        MovePolicy move = source.move();
        String marker = source.marker();
        out.number((move == null ? 0 : HAS_MOVE)
                | (marker == null ? 0 : HAS_MARKER)
                | (source.setsAside() ? SETS_ASIDE : 0)
                | (source.newFields() == null ? 0 : HAS_NEW_FIELDS));
        if (move != null) {
            out.text(move.to()).number(move.leave().ms()).number(move.every().ms());
        }
        if (marker != null) {
            out.text(marker);
        }
        if (source.newFields() != null) {
            source.newFields().write(out);
        }
    }

    private static Bounds noBounds(SourceKind kind) {
        return kind == SourceKind.FILES ? FileBounds.NONE : LaneBounds.NONE;
    }

    public static void writeBounds(ByteWriter out, Bounds base, Bounds target) {
        if (target instanceof LaneBounds lanes) {
            LaneBounds old = (LaneBounds) base;
            VectorDelta.write(out, old.start(), lanes.start());
            // With no earlier ends to go by, the starts are the nearest numbers that the reader has.
            VectorDelta.write(out, old.count() == 0 ? lanes.start() : old.end(), lanes.end());
            VectorDelta.write(out, old.revision(), lanes.revision());
            writeIdentity(out, old.identity(), lanes.identity());
        } else {
            FileBounds old = (FileBounds) base;
            FileBounds files = (FileBounds) target;
            boolean newEdits = !old.edits().equals(files.edits());
            int form = files.edits().setAside() > 0 ? NEW_EDITS_AND_COUNT : NEW_EDITS;
            writeSnapshot(out, newEdits ? form : 0, old.snapshot(), files.snapshot());
            ListDelta.write(out, old.manifests(), files.manifests(), Manifest.PACKING);
            if (newEdits) {
                Edits edits = files.edits();
                out.number(edits.count()).number(edits.resetAt()).number(edits.written());
                ListDelta.write(out, old.edits().dead(), edits.dead(), DeadFile.PACKING);
                if (form == NEW_EDITS_AND_COUNT) {
                    out.number(edits.setAside());
                }
            }
        }
    }

    public static Bounds readBounds(ByteReader in, Bounds base) {
        if (base instanceof LaneBounds old) {
            LaneVector start = VectorDelta.read(in, old.start());
            LaneVector end = VectorDelta.read(in, old.count() == 0 ? start : old.end());
            return new LaneBounds(start, end, VectorDelta.read(in, old.revision()), readIdentity(in, old.identity()));
        }
        FileBounds old = (FileBounds) base;
        int form = in.upTo(NEW_EDITS_AND_COUNT + NEW_SNAPSHOT);
        return new FileBounds(
                readSnapshot(in, form % NEW_EDITS, old.snapshot()),
                ListDelta.read(in, old.manifests(), Limits.MANIFESTS_PER_SOURCE, Manifest.PACKING),
                form < NEW_EDITS
                        ? old.edits()
                        : new Edits(
                                in.number(),
                                in.number(),
                                in.number(),
                                ListDelta.read(in, old.edits().dead(), Limits.DEAD_FILES, DeadFile.PACKING),
                                form < NEW_EDITS_AND_COUNT ? 0 : in.number()));
    }

    private static void writeSnapshot(ByteWriter out, int form, @Nullable Snapshot base, @Nullable Snapshot snapshot) {
        if (Objects.equals(base, snapshot)) {
            out.number(form + SAME_SNAPSHOT);
        } else if (snapshot == null) {
            out.number(form + NO_SNAPSHOT);
        } else {
            out.number(form + NEW_SNAPSHOT)
                    .number(snapshot.id())
                    .text(snapshot.metadata())
                    .number(snapshot.schemaId());
        }
    }

    private static @Nullable Snapshot readSnapshot(ByteReader in, int form, @Nullable Snapshot base) {
        return switch (form) {
            case NO_SNAPSHOT -> null;
            case SAME_SNAPSHOT -> base;
            default -> new Snapshot(in.number(), in.text(), in.number());
        };
    }

    private static void writeIdentity(ByteWriter out, @Nullable String base, @Nullable String identity) {
        if (identity == null) {
            out.number(NO_IDENTITY);
        } else if (identity.equals(base)) {
            out.number(SAME_IDENTITY);
        } else {
            out.number(NEW_IDENTITY).text(identity);
        }
    }

    private static @Nullable String readIdentity(ByteReader in, @Nullable String base) {
        return switch (in.upTo(NEW_IDENTITY)) {
            case NO_IDENTITY -> null;
            case SAME_IDENTITY -> base;
            default -> in.text();
        };
    }
}
