package io.fedcat.catalog;

import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that an asker may read, in order. It goes by the asker's grants, so that other tenants' tables cost it nothing. */
final class ReadableTables {
    /** An asker with more grants passes over the names that it may not read, since sorting them for each page would cost more. */
    private static final int MOST_GRANTS = 1000;

    private final List<Scope> scopes;
    private final Tables tables;
    private final Rights asker;

    ReadableTables(Tables tables, Rights asker) {
        this.tables = tables;
        this.asker = asker;
        this.scopes = asker.readable(MOST_GRANTS);
    }

    /** Those that follow {@code after}, in one namespace or in all. */
    Stream<TableName> list(@Nullable String namespace, @Nullable TableName after) {
        if (asker.has(Privilege.READ, namespace == null ? Scope.ALL : new Scope(namespace))) {
            return tables.list(namespace, after);
        }
        if (hasManyGrants()) {
            return tables.list(namespace, after).filter(this::mayRead);
        }
        return granted().entrySet().stream()
                .filter(each -> namespace == null || namespace.equals(each.getKey()))
                .flatMap(each -> inNamespace(each.getKey(), each.getValue(), after));
    }

    /** The first of each namespace that follows that of {@code after}. */
    Stream<TableName> onePerNamespace(@Nullable TableName after) {
        if (hasManyGrants() || scopes.contains(Scope.ALL)) {
            return tables.onePerNamespace(after, this::mayRead);
        }
        return granted().tailMap(after == null ? "" : after.namespace(), false).entrySet().stream()
                .flatMap(each -> inNamespace(each.getKey(), each.getValue(), null).findFirst().stream());
    }

    private boolean hasManyGrants() {
        return scopes.isEmpty() && asker.hasSomewhere(Privilege.READ);
    }

    private boolean mayRead(TableName name) {
        return asker.has(Privilege.READ, name);
    }

    private Stream<TableName> inNamespace(String namespace, NavigableSet<TableName> named, @Nullable TableName after) {
        if (asker.has(Privilege.READ, new Scope(namespace))) {
            return tables.list(namespace, after);
        }
        return (after == null ? named : named.tailSet(after, false)).stream().filter(name -> tables.idOf(name) != 0);
    }

    /** The namespaces in which it may read anything, each with the tables that its grants name. */
    private NavigableMap<String, NavigableSet<TableName>> granted() {
        NavigableMap<String, NavigableSet<TableName>> byNamespace = new TreeMap<>();
        for (Scope scope : scopes) {
            TableName table = scope.text().contains(".") ? TableName.parse(scope.text()) : null;
            NavigableSet<TableName> named = byNamespace.computeIfAbsent(
                    table == null ? scope.text() : table.namespace(), unused -> new TreeSet<>());
            if (table != null) {
                named.add(table);
            }
        }
        return byNamespace;
    }
}
