package io.fedcat.catalog.tables;

import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import org.jspecify.annotations.Nullable;

/** A table in any of the forms in which the heap keeps it. The form changes no answer, charge or history. */
sealed interface KeptTable extends FoundTable permits UnpackedTable, PackedTable, PublishedTable {
    TableState unpacked();

    /** Without what only the rules need. */
    @Override
    Table table();

    /** The same table as a {@link PackedTable} if it {@link #isPacked}, and otherwise as an {@link UnpackedTable}. */
    default KeptTable whole() {
        return this;
    }

    /** The table before the publishes that a {@link PublishedTable} keeps apart. */
    default KeptTable beforePublishes() {
        return this;
    }

    default boolean isPacked() {
        return this instanceof PackedTable;
    }

    @Override
    default @Nullable PackedCut packed() {
        return isPacked() ? (PackedCut) this : null;
    }

    TableName name();

    @Override
    long id();

    @Override
    long changedAt();

    long schemaId();
}
