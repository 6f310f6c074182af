package io.fedcat.catalog.tables;

import io.fedcat.model.table.TableName;

/** A table in either of the forms in which the heap keeps it. The form changes no answer, charge or history. */
sealed interface KeptTable permits TableState, PackedTable {
    TableState unpacked();

    TableName name();

    long id();

    long changedAt();

    long schemaId();
}
