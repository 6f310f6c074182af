package io.fedcat.catalog.tables;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Table;

/** All of a table but its definition, for a snapshot that has the definition in a part. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TableUpdate(long id, long schemaId, boolean packed, byte[] bytes) {
    /** @param scratch is left with the update's bytes */
    static void write(ByteWriter out, KeptTable table, ByteWriter scratch) {
        TableState state = table.unpacked();
        TableDelta.write(scratch.clear(), TableDelta.withoutBounds(state.table()), state.table());
        state.writeBesideTable(scratch);
        out.number(table.id())
                .number(table.schemaId())
                .flag(table instanceof PackedTable)
                .number(scratch.size())
                .raw(scratch.array(), scratch.size());
    }

    static TableUpdate read(ByteReader in) {
        return new TableUpdate(in.number(), in.number(), in.flag(), in.bytes());
    }

    /** A copy under an earlier schema stays as it is, since a later layer replaces it. */
    KeptTable applyTo(KeptTable stored, FormatLevel level) {
        if (stored.schemaId() != schemaId) {
            return stored;
        }
        Table definition = TableDelta.withoutBounds(stored.unpacked().table());
        TableState state = TableState.read(new ByteReader(bytes).at(level), definition);
        return packed ? PackedTable.ifSmall(state, level) : state;
    }
}
