package io.fedcat.cli.table;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Brings a table's {@link io.fedcat.stores.NamePlates} up to date after a change of its definition, which is saved whatever happens here. */
final class NamePlating {
    private static final long PATIENCE_SECONDS = 10;

    private NamePlating() {}

    /** Only in stores that have a marker, since this machine may have others at their locations. */
    static void post(FedcatClient catalog, StoreSettings settings, TableName name) {
        catalog.cut(name)
                .thenAcceptAsync(cut -> {
                    Table table = cut.table();
                    // One plate is enough, and a row store that has no rows needs none.
                    List<Source> homes = table.editStore()
                            .map(List::of)
                            .orElseGet(() -> table.sources().stream()
                                    .filter(source -> source.kind() == SourceKind.ROWS && !source.isUnwritten())
                                    .toList());
                    try (Stores stores = new Stores(settings)) {
                        homes.stream()
                                .filter(home -> home.marker() != null)
                                .forEach(home -> stores.postNamePlate(table, home));
                    }
                })
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .handle((done, leftToTheWorkers) -> true)
                .join();
    }
}
