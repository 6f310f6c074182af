package io.fedcat.model.request;

import io.fedcat.model.table.TableName;

/**
 * Says that nothing is left to free of a departed source, so that its store may be retired. It makes no version, and changes nothing
 * if the table's retention does not list the source.
 *
 * @param version of the commit with which the source departed
 */
public record ForgetDeparture(TableName table, long version, String source) implements Request<Receipt.Released> {}
