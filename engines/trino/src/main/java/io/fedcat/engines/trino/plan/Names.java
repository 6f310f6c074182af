package io.fedcat.engines.trino.plan;

import static java.util.stream.Collectors.toMap;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.engines.trino.handles.Failures;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The catalog's tables under Trino's names, which are all in lower case. */
public record Names(FedcatClient client) {
    /** Empty if it fails for that one reason. */
    static <T> Optional<T> unless(ErrorCode reason, Supplier<T> lookUp) {
        return Failures.coded(() -> {
            try {
                return Optional.of(lookUp.get());
            } catch (CatalogException e) {
                if (e.code() == reason) {
                    return Optional.empty();
                }
                throw e;
            }
        });
    }

    static SchemaTableName of(TableName table) {
        return new SchemaTableName(table.namespace(), table.name());
    }

    /** Of two tables whose names differ only in case, it has the one with the later name: lower case sorts last. */
    Map<SchemaTableName, TableName> list(Optional<String> schema) {
        return Failures.coded(() -> schema.map(this::in)
                .orElseGet(() -> TableNames.all(client))
                .collect(toMap(Names::of, table -> table, (earlier, later) -> later)));
    }

    private Stream<TableName> in(String schema) {
        return TableNames.namespaces(client)
                .filter(schema::equalsIgnoreCase)
                .flatMap(namespace -> TableNames.in(client, namespace));
    }

    List<String> schemas() {
        return Failures.coded(() -> TableNames.namespaces(client)
                .map(namespace -> namespace.toLowerCase(Locale.ROOT))
                .distinct()
                .toList());
    }

    /**
     * Tries the name as it is, and lists the catalog only if that finds nothing. A grant on a name with capitals does not cover the name
     * in lower case, so a denial may mean the same.
     */
    <T> Optional<T> find(SchemaTableName name, Function<TableName, Optional<T>> lookUp) {
        return unless(ErrorCode.MALFORMED, () -> new TableName(name.getSchemaName(), name.getTableName()))
                .flatMap(exact -> {
                    try {
                        return lookUp.apply(exact).or(() -> listedAs(name).flatMap(lookUp));
                    } catch (TrinoException failure) {
                        if (failure.getCause() instanceof CatalogException refusal
                                && refusal.code() == ErrorCode.FORBIDDEN) {
                            return lookUp.apply(listedAs(name).orElseThrow(() -> failure));
                        }
                        throw failure;
                    }
                });
    }

    private Optional<TableName> listedAs(SchemaTableName name) {
        return Optional.ofNullable(list(Optional.of(name.getSchemaName())).get(name));
    }

    /** For listings, which are no part of a query's cut. */
    Optional<Table> describe(TableName name) {
        return unless(ErrorCode.UNKNOWN_TABLE, () -> {
            try (HeldCut held = CutSource.newest(client).take(List.of(name))) {
                return held.cut().table();
            }
        });
    }
}
