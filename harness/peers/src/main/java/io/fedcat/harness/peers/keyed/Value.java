package io.fedcat.harness.peers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Table;

/** A table as a stored value. The schema comes apart from the bounds, so that a reader who has it need not decode it. */
public final class Value {
    private Value() {}

    public static byte[] encode(Table table) {
        return new ByteWriter(4096)
                .number(table.changedAt())
                .number(table.schema().id())
                .bytes(CutPart.WHOLE.encode(table, TableDelta.withoutBounds(table)))
                .raw(CutPart.BOUNDS.encode(table, table))
                .toArray();
    }

    /** @param held what the reader has, or a {@link TableDelta#blank} */
    public static Table decode(byte[] value, Table held) {
        ByteReader in = new ByteReader(value);
        if (in.number() == held.changedAt()) {
            return held;
        }
        boolean sameSchema = in.number() == held.schema().id();
        byte[] layout = in.bytes();
        Table base = sameSchema ? held : requireNonNull(CutPart.decode(new ByteReader(layout), held));
        return requireNonNull(CutPart.decode(in, base));
    }
}
