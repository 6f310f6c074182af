package io.fedcat.server.http;

import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** The tables that one event loop has served lately, encoded. It drops the least recently used to stay within bounds. */
final class EncodedTables {
    private static final long MOST_BYTES = 48 << 20;

    private final Map<TableName, EncodedTable> tables = new LinkedHashMap<>(64, 0.75f, true);
    private long bytes;

    EncodedTable of(Table table) {
        EncodedTable known = tables.get(table.name());
        if (known != null && known.changedAt() == table.changedAt()) {
            return known;
        }
        EncodedTable encoded = new EncodedTable(table, known, grown -> bytes += grown);
        tables.put(table.name(), encoded);
        bytes -= known == null ? 0 : known.bytes();
        for (Iterator<EncodedTable> oldest = tables.values().iterator();
                bytes > MOST_BYTES && tables.size() > 1;
                oldest.remove()) {
            bytes -= oldest.next().bytes();
        }
        return encoded;
    }
}
