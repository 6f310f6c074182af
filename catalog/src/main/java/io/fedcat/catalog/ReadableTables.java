package io.fedcat.catalog;

import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.table.TableName;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that an asker may read, in order. It goes by the asker's grants, so that other tenants' tables cost it nothing. */
final class ReadableTables {
    private final Tables tables;
    private final Rights asker;

    ReadableTables(Tables tables, Rights asker) {
        this.tables = tables;
        this.asker = asker;
    }

    /** Those that follow {@code after}, in one namespace or in all. */
    Stream<TableName> list(@Nullable String namespace, @Nullable TableName after) {
        if (asker.has(Privilege.READ, namespace == null ? Scope.ALL : new Scope(namespace))) {
            return tables.list(namespace, after);
        }
        return granted().entrySet().stream()
                .filter(each -> namespace == null || namespace.equals(each.getKey()))
                .flatMap(each -> inNamespace(each.getKey(), each.getValue(), after));
    }

    /** The first of each namespace that follows that of {@code after}. */
    Stream<TableName> onePerNamespace(@Nullable TableName after) {
        if (asker.has(Privilege.READ, Scope.ALL)) {
            return tables.onePerNamespace(after);
        }
        return granted().tailMap(after == null ? "" : after.namespace(), false).entrySet().stream()
                .flatMap(each -> inNamespace(each.getKey(), each.getValue(), null).findFirst().stream());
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
        for (Scope scope : asker.readable(Integer.MAX_VALUE)) {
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
