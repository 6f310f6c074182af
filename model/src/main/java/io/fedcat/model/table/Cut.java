package io.fedcat.model.table;

import io.fedcat.model.FormatLevel;
import java.util.List;

/**
 * Everything needed to scan some tables at one version.
 *
 * @param pinnedForMs how long its data is sure to stay, counted from when the cut was asked for
 */
public record Cut(long version, long pinnedForMs, List<Table> tables) {
    public Cut {
        tables = List.copyOf(tables);
    }

    /** The table of a cut that has just one. */
    public Table table() {
        if (tables.size() != 1) {
            throw new IllegalStateException("This cut has " + tables.size() + " tables; ask for one by name.");
        }
        return tables.get(0);
    }

    public Table table(TableName name) {
        return tables.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("This cut was not taken of " + name));
    }

    /** This cut, unless a client that supports only that level would misread one of its tables. */
    public Cut readableBy(FormatLevel client) {
        tables.forEach(table -> table.requireReadableBy(client));
        return this;
    }
}
