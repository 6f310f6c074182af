package io.fedcat.model.change;

import io.fedcat.model.table.TableName;

/**
 * Drops a table and ends its claims. Pinned cuts of it stay readable, and a collector then frees its stores.
 *
 * @param schemaId the current schema, so that a late request cannot hit a new table of the same name
 */
public record DropTable(TableName table, long schemaId) implements Change {}
