package io.fedcat.catalog;

import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one command.
 *
 * @param answer absent unless the command was a request
 * @param changed the tables that the command created, changed or dropped
 */
public record Step(Catalog catalog, @Nullable Answer answer, List<TableName> changed) {}
