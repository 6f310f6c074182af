package io.fedcat.engines.flight.listing;

import io.fedcat.client.Blocking;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.TableName;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetDbSchemas;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetPrimaryKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetTables;
import org.jspecify.annotations.Nullable;

/**
 * The rows of Flight SQL's listings, which show only what the caller may read. A namespace is a schema. The one catalog has no
 * name, so that tools write a table as {@code namespace.name}. Without any catalog, ADBC would list nothing.
 */
final class Listings {
    static final String CATALOG = "";
    static final String TABLE_TYPE = "TABLE";

    private Listings() {}

    static Stream<List<@Nullable Object>> schemas(Asker caller, CommandGetDbSchemas request) {
        return (request.getCatalog().isEmpty() ? caller.namespaces() : Stream.<String>empty())
                .filter(namespace ->
                        !request.hasDbSchemaFilterPattern() || isLike(namespace, request.getDbSchemaFilterPattern()))
                .map(namespace -> row(CATALOG, namespace));
    }

    static Stream<List<@Nullable Object>> tables(Asker caller, CommandGetTables request) {
        if (request.getTableTypesCount() > 0 && !request.getTableTypesList().contains(TABLE_TYPE)) {
            return Stream.empty();
        }
        return names(
                        caller,
                        request.getCatalog(),
                        request.hasDbSchemaFilterPattern() ? request.getDbSchemaFilterPattern() : "%")
                .filter(name -> !request.hasTableNameFilterPattern()
                        || isLike(name.name(), request.getTableNameFilterPattern()))
                .flatMap(name -> request.getIncludeSchema()
                        ? columnsOf(caller.catalog(), name).stream()
                                .map(columns -> row(
                                        CATALOG, name.namespace(), name.name(), TABLE_TYPE, schemaOf(columns, caller)))
                        : Stream.of(row(CATALOG, name.namespace(), name.name(), TABLE_TYPE)));
    }

    static Stream<List<@Nullable Object>> primaryKeys(Asker caller, CommandGetPrimaryKeys request) {
        return caller.tables(
                        request.hasDbSchema()
                                ? onlyNamespaceLike(request.getDbSchema().replace("_", "\\_"))
                                : null)
                .filter(name -> name.name().equals(request.getTable())
                        && (!request.hasDbSchema() || name.namespace().equals(request.getDbSchema())))
                .flatMap(name -> {
                    List<Column> keys = columnsOf(caller.catalog(), name).orElse(List.of()).stream()
                            .filter(Column::key)
                            .toList();
                    return keys.stream()
                            .map(key -> row(
                                    CATALOG, name.namespace(), name.name(), key.name(), keys.indexOf(key) + 1, null));
                });
    }

    static List<@Nullable Object> row(@Nullable Object... values) {
        return Arrays.asList(values);
    }

    /** SQL's LIKE, with a backslash to escape. Unlike a regular expression, no pattern makes it backtrack for long. */
    static boolean isLike(String name, String pattern) {
        // matched[n] says whether the pattern so far matches the first n characters of the name.
        boolean[] matched = new boolean[name.length() + 1];
        matched[0] = true;
        for (int at = 0; at < pattern.length(); at++) {
            boolean escaped = pattern.charAt(at) == '\\' && at + 1 < pattern.length();
            char next = pattern.charAt(escaped ? ++at : at);
            if (next == '%' && !escaped) {
                for (int length = 1; length < matched.length; length++) {
                    matched[length] |= matched[length - 1];
                }
            } else {
                for (int length = name.length(); length >= 0; length--) {
                    matched[length] = length > 0
                            && matched[length - 1]
                            && (name.charAt(length - 1) == next || (next == '_' && !escaped));
                }
            }
        }
        return matched[name.length()];
    }

    private static Stream<TableName> names(Asker caller, String catalog, String namespacePattern) {
        return catalog.isEmpty()
                ? caller.tables(onlyNamespaceLike(namespacePattern))
                        .filter(name -> isLike(name.namespace(), namespacePattern))
                : Stream.empty();
    }

    /** Null if the pattern may match several. */
    private static @Nullable String onlyNamespaceLike(String pattern) {
        String name = pattern.replace("\\_", "_");
        return !pattern.replace("\\_", "").contains("_") && name.matches("[A-Za-z_]\\w{0,127}") ? name : null;
    }

    /** Empty if the table was dropped, or its grant removed, since it was listed. */
    static Optional<List<Column>> columnsOf(FedcatClient catalog, TableName name) {
        try {
            return Optional.of(
                    Blocking.await(catalog.cut(name)).table().schema().columns());
        } catch (CatalogException e) {
            if (e.code() == ErrorCode.UNKNOWN_TABLE || e.code() == ErrorCode.FORBIDDEN) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static ByteBuffer schemaOf(List<Column> columns, Asker caller) {
        return ByteBuffer.wrap(ArrowTypes.schemaOf(
                        Description.columnsOf(columns), caller.client().zoneBlind())
                .serializeAsMessage());
    }
}
