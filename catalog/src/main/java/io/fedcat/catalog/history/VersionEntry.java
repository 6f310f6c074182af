package io.fedcat.catalog.history;

import io.fedcat.catalog.snapshot.Values;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.TableDelta;
import io.fedcat.model.report.History;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit as history keeps it: the clock, the author, the principal, and a part for each table that it touched. A part holds the
 * table's name, the version of that name's previous commit, notes on the changes, and how to undo them.
 */
public final class VersionEntry {
    /** Dropping many huge tables at once takes a small request, but an entry as large as all of them. */
    private static final int MOST_BYTES = 64 << 20;

    private final long version;
    private final byte[] bytes;
    private final int offset;

    VersionEntry(long version, byte[] bytes, int offset) {
        this.version = version;
        this.bytes = bytes;
        this.offset = offset;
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
            List<History.Note> notes,
            @Nullable Table before,
            @Nullable Table after) {}

    public static byte[] encode(long clockMs, String author, @Nullable String principal, List<Effect> effects) {
        ByteWriter out = Values.writePrincipal(new ByteWriter().number(clockMs).text(author), principal)
                .number(effects.size());
        for (Effect effect : effects) {
            Limits.atMost("bytes of history from one commit", out.size(), MOST_BYTES);
            ByteWriter part = new ByteWriter().number(effect.previous);
            part.list(
                    effect.notes,
                    (item, note) -> item.text(note.type()).number(note.token()).text(note.summary()));
            part.flag(effect.before != null);
            if (effect.before != null) {
                TableDelta.write(part, orBlank(effect.name, effect.after), effect.before);
            }
            out.text(effect.name.toString()).bytes(part.toArray());
        }
        return out.toArray();
    }

    /** The part for one name, or null if the commit did not touch it. */
    @Nullable
    Part partFor(TableName name) {
        String wanted = name.toString();
        ByteReader in = new ByteReader(bytes, offset);
        long clockMs = in.number();
        String author = in.text();
        String principal = Values.readPrincipal(in);
        for (long left = in.number(); left > 0; left--) {
            boolean found = in.text().equals(wanted);
            int length = in.upTo(in.remaining());
            if (found) {
                long previous = in.number();
                List<History.Note> notes = in.list(item -> new History.Note(item.text(), item.number(), item.text()));
                return new Part(name, previous, new History.Entry(version, clockMs, author, principal, notes), in);
            }
            in = new ByteReader(bytes, bytes.length - in.remaining() + length);
        }
        return null;
    }

    /** @param undoBytes positioned at how to undo the changes, which is decoded only if asked for */
    record Part(TableName name, long previous, History.Entry report, ByteReader undoBytes) {
        /** The table before this commit, given the table after it. It can be called once. */
        @Nullable
        Table undo(@Nullable Table after) {
            return undoBytes.flag() ? TableDelta.read(undoBytes, orBlank(name, after)) : null;
        }
    }

    private static Table orBlank(TableName name, @Nullable Table table) {
        return table == null ? TableDelta.blank(name) : table;
    }
}
