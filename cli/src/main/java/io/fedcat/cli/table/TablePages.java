package io.fedcat.cli.table;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.Limits;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the list of tables to its end. */
public final class TablePages {
    private TablePages() {}

    /** @param namespace null for all */
    public static TableList all(FedcatClient catalog, @Nullable String namespace) {
        TableList page = catalog.tables(namespace, null, Limits.PAGE_SIZE).join();
        List<TableList.Entry> tables = new ArrayList<>(page.tables());
        while (page.more()) {
            TableName last = tables.get(tables.size() - 1).name();
            page = catalog.tables(namespace, last, Limits.PAGE_SIZE).join();
            tables.addAll(page.tables());
        }
        return new TableList(page.version(), tables, false);
    }
}
