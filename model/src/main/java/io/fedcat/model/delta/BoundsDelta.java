package io.fedcat.model.delta;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.List;

/** A shorter {@link TableDelta} for the usual commit, which moves some bounds and changes nothing else. */
@SuppressWarnings("ReferenceEquality") // What a commit did not touch is the same instance after it.
public final class BoundsDelta {
    private static final int END = 0;

    private BoundsDelta() {}

    public static boolean fits(Table base, Table target) {
        boolean fits = base.id() == target.id() && base.schema() == target.schema();
        for (int i = 0; fits && i < base.sources().size(); i++) {
            Source was = base.sources().get(i);
            Source is = target.sources().get(i);
            fits = was.mapping() == is.mapping() && was.marks() == is.marks();
        }
        return fits;
    }

    public static void write(ByteWriter out, Table base, Table target) {
        for (int i = 0; i < base.sources().size(); i++) {
            Source was = base.sources().get(i);
            Source is = target.sources().get(i);
            if (was != is) {
                TableDelta.writeBounds(out.number(i + 1), was.bounds(), is.bounds());
            }
        }
        out.number(END);
    }

    /** The same for two tables that differ only in the source with this index. */
    public static void write(ByteWriter out, int index, Bounds base, Bounds target) {
        TableDelta.writeBounds(out.number(index + 1), base, target);
        out.number(END);
    }

    public static Table read(ByteReader in, Table base, long changedAt) {
        Source[] sources = base.sources().toArray(new Source[0]);
        for (int next = in.upTo(sources.length); next != END; next = in.upTo(sources.length)) {
            Source was = sources[next - 1];
            sources[next - 1] = was.with(TableDelta.readBounds(in, was.bounds()));
        }
        return base.with(changedAt, base.schema(), List.of(sources));
    }
}
