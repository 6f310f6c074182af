package io.fedcat.model.delta;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one table is sent in a binary cut. The cut is its version and {@code pinned_for_ms}, then for each table asked
 * for, in order, one of these by its index and, for the last three, a {@link TableDelta}.
 */
public enum CutPart {
    /** There is no such table at this version. */
    ABSENT,
    /** It is the table that the client holds. */
    UNCHANGED,
    /** The difference from the table that the client holds. */
    DELTA,
    /** All the bounds, and the difference from the schema and mappings that the client holds. */
    BOUNDS,
    WHOLE;

    public static final String MEDIA_TYPE = "application/vnd.fedcat.cut.v2";

    private static final List<CutPart> ALL = List.of(values());

    /** Encodes {@code table} for a client that holds {@code held}. Its bounds matter only to a delta. */
    public byte[] encode(Table held, Table table) {
        ByteWriter out = new ByteWriter();
        write(out, held, table);
        return out.toArray();
    }

    /** Writes what comes before the difference. */
    public ByteWriter writeKind(ByteWriter out) {
        return out.number(ALL.indexOf(this));
    }

    void write(ByteWriter out, Table held, Table table) {
        writeKind(out);
        if (this != ABSENT && this != UNCHANGED) {
            TableDelta.write(out, base(held), table);
        }
    }

    /**
     * Reads one table, or null if it is absent.
     *
     * @param held what the request said that the client holds, or a {@link TableDelta#blank}
     */
    public static @Nullable Table decode(ByteReader in, Table held) {
        CutPart part = in.oneOf(ALL);
        return switch (part) {
            case ABSENT -> null;
            case UNCHANGED -> held;
            case DELTA, BOUNDS, WHOLE -> TableDelta.read(in, part.base(held));
        };
    }

    private Table base(Table held) {
        return switch (this) {
            case BOUNDS -> TableDelta.withoutBounds(held);
            case WHOLE -> TableDelta.blank(held.name());
            default -> held;
        };
    }
}
