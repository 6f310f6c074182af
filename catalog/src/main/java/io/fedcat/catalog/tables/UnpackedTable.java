package io.fedcat.catalog.tables;

import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.table.CheckedTable;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;

/** A busy or large table, as the objects that the rules work on. */
final class UnpackedTable implements KeptTable {
    private final TableState state;
    private final CheckedTable checked;
    private final long tallySum;

    UnpackedTable(TableState state) {
        this.state = state;
        this.checked = new CheckedTable(state.table());
        this.tallySum = state.tally().checksum();
    }

    @Override
    public TableState unpacked() {
        MemorySum.require(tallySum, state.tally().checksum(), checked.get().name());
        return state;
    }

    @Override
    public Table table() {
        return checked.get();
    }

    /** Only to bring it into the processor's cache. */
    Table unchecked() {
        return state.table();
    }

    @Override
    public TableName name() {
        return state.name();
    }

    @Override
    public long id() {
        return state.id();
    }

    @Override
    public long changedAt() {
        return checked.changedAt();
    }

    @Override
    public long schemaId() {
        return state.schemaId();
    }
}
