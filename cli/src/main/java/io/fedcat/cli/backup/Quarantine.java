package io.fedcat.cli.backup;

import static io.fedcat.client.Blocking.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Projection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/** The tables that a restore has left in quarantine, and their way out of it. */
final class Quarantine {
    private final FedcatClient catalog;
    private final SortedSet<TableName> tables = new TreeSet<>();

    /** The restored catalog's first version. It is above each of the old one's tokens, and below each of its own. */
    private final long restoredAt;

    Quarantine(FedcatClient catalog) {
        this.catalog = catalog;
        RestoreList page = catalog.cluster().restores(null).join();
        if (page.restores().isEmpty()) {
            throw ExitCode.REFUSED.failure("this catalog was not restored from a backup");
        }
        restoredAt = page.restores().get(page.restores().size() - 1).version();
        tables.addAll(page.quarantined());
        while (page.more()) {
            page = catalog.cluster().restores(tables.last()).join();
            tables.addAll(page.quarantined());
        }
    }

    List<TableName> tables() {
        return List.copyOf(tables);
    }

    /** It needs no pin, since nothing is collected in quarantine. */
    StoreCheck check(TableName name) {
        try (Stores stores = new Stores()) {
            return find(name)
                    .map(table -> StoreCheck.of(stores, table, restoredAt))
                    .orElseGet(() -> new StoreCheck(name, List.of("there is no such table any more")));
        }
    }

    /** From here on, what was written to the table after the backup may be erased. */
    void lift(TableName name) {
        find(name).filter(table -> tables.contains(name)).ifPresent(this::takeOverStores);
        catalog.submit(new LiftQuarantine(List.of(name))).join().orThrow();
    }

    private void takeOverStores(Table table) {
        try (Stores stores = new Stores()) {
            for (Source source : table.sources()) {
                if (source.kind() == SourceKind.FILES && !source.showsAttachedTable()) {
                    stores.files(table, source).fenceBelow(restoredAt);
                } else if (source.kind() == SourceKind.ROWS) {
                    RowStore rows = stores.rows(table, source);
                    for (int lane = 0; lane < source.lanes().count(); lane++) {
                        rows.rewind(
                                restoredAt, lane, source.lanes().revision().get(lane), Projection.all(table, source));
                    }
                }
            }
        }
    }

    private Optional<Table> find(TableName name) {
        try {
            return Optional.of(await(catalog.cut(name)).table());
        } catch (CatalogException e) {
            if (e.code() == ErrorCode.UNKNOWN_TABLE) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
