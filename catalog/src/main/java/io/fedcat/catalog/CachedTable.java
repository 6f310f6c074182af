package io.fedcat.catalog;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.CheckedTable;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CachedCatalog} knows under one name: the table, or that there is no such table, or that the table is too
 * large to be sent to a read replica.
 */
public final class CachedTable {
    /** A table must fit in one message between nodes. */
    private static final int MAX_ENCODED_BYTES = 12 << 20;

    private static final int NAME_AND_INDEX_BYTES = 1024;

    private static final int ABSENT = 0;
    private static final int OVERSIZED = 1;
    private static final int PRESENT = 2;

    private final @Nullable CheckedTable checked;
    private final boolean oversized;

    public CachedTable(@Nullable Table table, boolean oversized) {
        this.checked = table == null ? null : new CheckedTable(table);
        this.oversized = oversized;
    }

    public @Nullable Table table() {
        return checked == null ? null : checked.get();
    }

    public boolean oversized() {
        return oversized;
    }

    /** Writes what the catalog has under that name. */
    public static void write(ByteWriter out, Catalog catalog, TableName name) {
        Table table = catalog.find(name);
        if (table == null) {
            out.number(ABSENT);
            return;
        }
        ByteWriter whole = new ByteWriter().number(PRESENT);
        TableDelta.write(whole, TableDelta.blank(name), table);
        if (whole.size() > MAX_ENCODED_BYTES) {
            out.number(OVERSIZED);
        } else {
            out.raw(whole.toArray());
        }
    }

    public static CachedTable read(ByteReader in, TableName name) {
        int kind = in.upTo(PRESENT);
        return new CachedTable(kind == PRESENT ? TableDelta.read(in, TableDelta.blank(name)) : null, kind == OVERSIZED);
    }

    /** Roughly the memory that keeping it takes. */
    public long estimatedBytes() {
        Table table = table();
        return NAME_AND_INDEX_BYTES + (table == null ? 0 : Lineage.bytesOf(table));
    }
}
