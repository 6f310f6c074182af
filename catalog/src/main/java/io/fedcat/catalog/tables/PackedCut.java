package io.fedcat.catalog.tables;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.table.Table;

/** A table whose cold cut is little more than a copy of bytes. */
public interface PackedCut {
    Table table();

    long changedAt();

    long schemaId();

    /** At least the size of what {@link #writeCut} writes. */
    int cutBytes();

    /** Writes the table as its difference from a blank one. */
    void writeWhole(ByteWriter out);

    /** Writes the table's part of a binary cut, for a client whose copy last changed at {@code held}. */
    default void writeCut(long held, ByteWriter out) {
        if (held == changedAt()) {
            CutPart.UNCHANGED.writeKind(out);
        } else if (held < schemaId() || held > changedAt()) {
            writeWhole(CutPart.WHOLE.writeKind(out));
        } else {
            Lineage.of(table()).forHolderOf(held).write(out);
        }
    }
}
