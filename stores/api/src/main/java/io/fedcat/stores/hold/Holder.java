package io.fedcat.stores.hold;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.TableName;

/** A table that has a hold on a log. */
public record Holder(CatalogId catalogId, TableName table) {}
