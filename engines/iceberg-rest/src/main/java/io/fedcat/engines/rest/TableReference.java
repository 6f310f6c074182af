package io.fedcat.engines.rest;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A table as an engine names it: {@code events} for a fresh cut, or {@code events-at-42} for the catalog's version 42. No table's
 * own name has a hyphen.
 */
record TableReference(TableName name, @Nullable Long version) {
    private static final Pattern AT_VERSION = Pattern.compile("(.+)-at-(\\d{1,18})");

    /** Engines probe for names that fedcat cannot have, such as those of metadata tables, and must be told "not found". */
    static TableReference parse(String namespace, String table) {
        Matcher at = AT_VERSION.matcher(table);
        try {
            return at.matches()
                    ? new TableReference(new TableName(namespace, at.group(1)), Long.valueOf(at.group(2)))
                    : new TableReference(new TableName(namespace, table), null);
        } catch (CatalogException malformed) {
            throw ErrorCode.UNKNOWN_TABLE.exception("expected a table; found '%.200s.%.200s'", namespace, table);
        }
    }
}
