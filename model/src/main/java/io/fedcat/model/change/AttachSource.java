package io.fedcat.model.change;

import io.fedcat.model.table.TableName;

/**
 * Adds a source to a table, under a new schema id.
 *
 * @param schemaId the current schema
 */
public record AttachSource(TableName table, long schemaId, SourceSpec source) implements Change {}
