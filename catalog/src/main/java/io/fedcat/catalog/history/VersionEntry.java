package io.fedcat.catalog.history;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.Values;
import io.fedcat.catalog.tables.PublishedTable;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.BoundsDelta;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.report.History;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One commit as history keeps it: the clock, the author, the principal, and a part for each table that it touched. A
 * part holds the version of that name's previous commit, notes on the changes, and how to undo them.
 *
 * <p>A node holds tens of millions. So the usual one, which changes a single table, gives its id in place of its name.
 */
public final class VersionEntry {
    /** In place of an id: each part is named. */
    private static final long NAMED = 0;

    private static final int WAS_CREATED = 0;
    private static final int UNDO_TABLE = 1;
    private static final int UNDO_BOUNDS = 2;

    /** Dropping many huge tables at once takes a small request, but an entry as large as all of them. */
    private static final int MAX_BYTES = 64 << 20;

    private final long version;
    private final byte[] bytes;

    VersionEntry(long version, byte[] bytes) {
        this.version = version;
        this.bytes = bytes;
    }

    /**
     * What a commit did to one name.
     *
     * @param previous the version of the commit to that name before this one
     * @param before absent if the commit created the table
     * @param after absent if the commit dropped the table
     */
    public record Effect(
            TableName name,
            long previous,
            List<Note> notes,
            @Nullable Table before,
            @Nullable Table after) {}

    public static byte[] encode(
            long version, long clockMs, String author, @Nullable String principal, List<Effect> effects) {
        return writeEffects(head(clockMs, author, principal), version, effects).toArray();
    }

    /** The same for a commit that only gives a log these bounds. */
    public static byte[] encode(
            long version,
            long clockMs,
            String author,
            @Nullable String principal,
            Note note,
            PublishedTable before,
            LaneBounds after) {
        ByteWriter out = head(clockMs, author, principal).number(before.id());
        NoteCodec.write(out.number(version - before.changedAt()).number(1), note);
        BoundsDelta.write(out.number(UNDO_BOUNDS), before.index(), after, before.bounds());
        return out.toArray();
    }

    private static ByteWriter head(long clockMs, String author, @Nullable String principal) {
        return Values.writePrincipal(new ByteWriter().number(clockMs).text(author), principal);
    }

    private static ByteWriter writeEffects(ByteWriter out, long version, List<Effect> effects) {
        Effect only = effects.size() == 1 ? effects.get(0) : null;
        if (only != null && only.before != null && only.after != null) {
            return writePart(out.number(only.after.id()), version, only);
        }
        out.number(NAMED).number(effects.size());
        for (Effect effect : effects) {
            Limits.atMost("bytes of history from one commit", out.size(), MAX_BYTES);
            out.text(effect.name.toString())
                    .bytes(writePart(new ByteWriter(), version, effect).toArray());
        }
        return out;
    }

    private static ByteWriter writePart(ByteWriter out, long version, Effect effect) {
        out.number(version - effect.previous).list(effect.notes, NoteCodec::write);
        if (effect.before == null) {
            out.number(WAS_CREATED);
        } else if (effect.after != null && BoundsDelta.fits(effect.after, effect.before)) {
            BoundsDelta.write(out.number(UNDO_BOUNDS), effect.after, effect.before);
        } else {
            TableDelta.write(out.number(UNDO_TABLE), orBlank(effect.name, effect.after), effect.before);
        }
        return out;
    }

    /** The entry as {@link #encode} made it. The caller must not change the array. */
    public byte[] encoded() {
        return bytes;
    }

    /** The version of the commit before this one to that name, or 0 if there is none or this commit did not touch the name. */
    public long previous(TableName name) {
        Part part = find(name, unused -> true);
        return part == null ? 0 : part.previous;
    }

    /** The part for a name that the commit is known to have touched. */
    Part partFor(TableName name) {
        Part part = find(name, unused -> true);
        if (part == null) {
            throw new BrokenInvariant(
                    "expected version " + version + " to have changed " + name + "; found that it did not");
        }
        return part;
    }

    /** Whether the commit touched this table. It may also say so of an earlier table of its name. */
    boolean touched(Table table) {
        return find(table.name(), id -> id == table.id()) != null;
    }

    private @Nullable Part find(TableName name, LongPredicate isItsId) {
        ByteReader in = new ByteReader(bytes);
        long clockMs = in.number();
        String author = in.text();
        String principal = Values.readPrincipal(in);
        long id = in.number();
        ByteReader part = id == NAMED ? skipTo(in, name.toString()) : isItsId.test(id) ? in : null;
        if (part == null) {
            return null;
        }
        long previous = version - part.number();
        List<Note> notes = part.list(NoteCodec::read);
        Supplier<History.Entry> report = () -> new History.Entry(
                version,
                clockMs,
                author,
                principal,
                notes.stream().map(Note::report).toList());
        return new Part(name, previous, report, part);
    }

    private @Nullable ByteReader skipTo(ByteReader parts, String name) {
        ByteReader in = parts;
        for (long left = in.number(); left > 0; left--) {
            boolean found = in.text().equals(name);
            int length = in.upTo(in.remaining());
            if (found) {
                return in;
            }
            in = new ByteReader(bytes, bytes.length - in.remaining() + length);
        }
        return null;
    }

    /** @param undoBytes positioned at how to undo the changes, which is decoded only if asked for */
    record Part(TableName name, long previous, Supplier<History.Entry> wording, ByteReader undoBytes) {
        History.Entry report() {
            return wording.get();
        }

        /** The table before this commit, given the table after it. It can be called once. */
        @Nullable
        Table undo(@Nullable Table after) {
            return switch (undoBytes.upTo(UNDO_BOUNDS)) {
                case UNDO_BOUNDS -> BoundsDelta.read(undoBytes, orBlank(name, after), previous);
                case UNDO_TABLE -> TableDelta.read(undoBytes, orBlank(name, after));
                default -> null;
            };
        }
    }

    private static Table orBlank(TableName name, @Nullable Table table) {
        return table == null ? TableDelta.blank(name) : table;
    }
}
