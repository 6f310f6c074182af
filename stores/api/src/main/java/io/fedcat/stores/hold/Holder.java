package io.fedcat.stores.hold;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.TableName;

/** A table that has a hold on a log. */
public record Holder(CatalogId catalogId, TableName table) {
    boolean is(Retention.Sharer sharer) {
        return Retention.Sharer.digestOf(sharer.identity(), table).equals(sharer.nameDigest());
    }
}
