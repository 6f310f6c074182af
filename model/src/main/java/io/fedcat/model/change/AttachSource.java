package io.fedcat.model.change;

import io.fedcat.model.table.TableName;

/**
 * Adds a source to a table, under a new schema id. A row store needs a name that no row store of this table has had.
 *
 * @param schemaId the current schema
 */
public record AttachSource(TableName table, long schemaId, SourceSpec source) implements Change {}
