package io.fedcat.catalog.tables;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Table;

/** All of a table but its definition, for a snapshot that has the definition in a part. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TableUpdate(long id, long schemaId, int form, byte[] bytes) {
    private static final int UNPACKED = 0;
    private static final int PACKED = 1;
    private static final int PUBLISHED = 2;

    /**
     * @param storedAt the version as of which the part has the table
     * @param scratch is left with the update's bytes
     */
    static void write(ByteWriter out, KeptTable table, long storedAt, ByteWriter scratch) {
        out.number(table.id()).number(table.schemaId());
        if (table instanceof PublishedTable published
                && published.beforePublishes().changedAt() <= storedAt) {
            published.write(scratch.clear());
            out.number(PUBLISHED);
        } else {
            TableState state = table.unpacked();
            TableDelta.write(scratch.clear(), TableDelta.withoutBounds(state.table()), state.table());
            state.writeBesideTable(scratch);
            out.number(table.isPacked() ? PACKED : UNPACKED);
        }
        out.number(scratch.size()).raw(scratch.array(), scratch.size());
    }

    static TableUpdate read(ByteReader in) {
        return new TableUpdate(in.number(), in.number(), in.upTo(PUBLISHED), in.bytes());
    }

    /** A copy under an earlier schema stays as it is, since a later layer replaces it. */
    KeptTable applyTo(KeptTable stored, FormatLevel level) {
        if (stored.schemaId() != schemaId) {
            return stored;
        }
        if (form == PUBLISHED) {
            return PublishedTable.read(new ByteReader(bytes), stored);
        }
        Table definition = TableDelta.withoutBounds(stored.table());
        TableState state = TableState.read(new ByteReader(bytes).at(level), definition);
        return form == PACKED ? PackedTable.ifSmall(state, level) : new UnpackedTable(state);
    }
}
