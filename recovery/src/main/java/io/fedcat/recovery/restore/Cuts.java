package io.fedcat.recovery.restore;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Optional;

/** Reads tables that may have been dropped. */
public final class Cuts {
    private Cuts() {}

    public static Optional<Table> tableUnlessDropped(FedcatClient catalog, TableName name) {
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
