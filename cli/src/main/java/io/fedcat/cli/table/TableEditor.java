package io.fedcat.cli.table;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.change.Change;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import java.util.Map;
import java.util.function.Function;

/** Commits a change that must name the current schema, and makes it afresh if someone else changed that first. */
record TableEditor(FedcatClient catalog, String author, StoreSettings settings, NoticeOption notice) {
    /** Each lost attempt is one that another editor won, so this many editors can start at once. */
    private static final int MAX_ATTEMPTS = 100;

    Outcome<Receipt.Committed> edit(TableName name, Function<Table, Change> change) {
        return edit(name, Map.of(), change);
    }

    /** @param newFrom for a log that is attached again, where the new records of each truncated lane begin */
    Outcome<Receipt.Committed> edit(TableName name, Map<Integer, Long> newFrom, Function<Table, Change> change) {
        Table table = newest(name);
        for (int attempt = 1; ; attempt++) {
            Outcome<Receipt.Committed> outcome =
                    notice.commit(catalog, settings, author, table, change.apply(table), newFrom);
            if (attempt == MAX_ATTEMPTS
                    || !(outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.SCHEMA_CHANGED)) {
                return outcome;
            }
            Table now = newest(name);
            if (now.id() != table.id()) {
                // Dropped and created again: this is not the table that the user meant.
                return outcome;
            }
            table = now;
        }
    }

    private Table newest(TableName name) {
        return catalog.cut(name).join().table();
    }
}
