package io.fedcat.server.http;

import io.fedcat.model.codec.CutPart;
import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.TableDelta;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One version of a table, in each form that a client has asked for. A form is encoded once, when first needed. */
final class EncodedTable {
    private static final Table NOTHING = TableDelta.blank(new TableName("none", "none"));

    static final byte[] ABSENT = CutPart.ABSENT.encode(NOTHING, NOTHING);
    static final byte[] UNCHANGED = CutPart.UNCHANGED.encode(NOTHING, NOTHING);

    /** A client keeps its connection, so what it holds is nearly always among the last that this loop served. */
    private static final int MOST_EARLIER = 32;

    private final Table table;
    private final LongConsumer onGrowth;

    /** Versions served before this one, newest first. */
    private final Table[] earlier;

    private final Map<Form, byte[]> forms = new HashMap<>(4);
    private long bytes;

    /** A part of a binary cut, from a given version if it is a delta. JSON is the form with no part. */
    private record Form(@Nullable CutPart part, long from) {}

    EncodedTable(Table table, @Nullable EncodedTable previous, LongConsumer onGrowth) {
        this.table = table;
        this.onGrowth = onGrowth;
        this.earlier = new Table[previous == null ? 0 : Math.min(MOST_EARLIER, previous.earlier.length + 1)];
        if (previous != null) {
            earlier[0] = previous.table;
            System.arraycopy(previous.earlier, 0, earlier, 1, earlier.length - 1);
        }
        grow((earlier.length + 1) * roughSize(table));
    }

    long changedAt() {
        return table.changedAt();
    }

    long bytes() {
        return bytes;
    }

    /** The shortest {@link CutPart} for a client whose copy last changed at {@code held}. */
    byte[] forHolderOf(long held) {
        for (Table base : earlier) {
            if (base.changedAt() == held) {
                return once(new Form(CutPart.DELTA, held), () -> CutPart.DELTA.encode(base, table));
            }
        }
        // A schema's id is the version that made it, so any copy from then on has this schema and these mappings.
        CutPart part = held >= table.schema().id() && held < table.changedAt() ? CutPart.BOUNDS : CutPart.WHOLE;
        return once(new Form(part, 0), () -> part.encode(table, table));
    }

    byte[] json() {
        return once(new Form(null, 0), () -> Json.write(table));
    }

    private byte[] once(Form form, Supplier<byte[]> encode) {
        byte[] encoding = forms.get(form);
        if (encoding == null) {
            encoding = encode.get();
            forms.put(form, encoding);
            grow(encoding.length);
        }
        return encoding;
    }

    private void grow(long more) {
        bytes += more;
        onGrowth.accept(more);
    }

    /** What a version holds that its neighbours may not share. */
    private static long roughSize(Table table) {
        long size = 256;
        for (Source source : table.sources()) {
            size += source.bounds() instanceof LaneBounds lanes
                    ? (long) Long.BYTES * lanes.count()
                    : (long) Integer.BYTES * source.files().manifests().size();
        }
        return size;
    }
}
