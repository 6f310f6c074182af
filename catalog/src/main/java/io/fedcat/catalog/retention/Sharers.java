package io.fedcat.catalog.retention;

import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the tables that say that they share a table's logs. It goes by identity, which any reader of the table can copy, so a
 * collector asks its list of locations whether they can.
 */
public final class Sharers {
    private Sharers() {}

    public static List<Retention.Sharer> of(Table table, Tables all) {
        Set<String> identities =
                table.sources().stream().flatMap(Sharers::identityOf).collect(Collectors.toSet());
        if (identities.isEmpty()) {
            return List.of();
        }
        List<Retention.Sharer> sharers = new ArrayList<>();
        Set<TableName> names = new TreeSet<>();
        identities.forEach(identity -> names.addAll(all.perhapsWithLog(identity)));
        names.remove(table.name());
        names.stream().map(name -> all.get(name).table()).forEach(other -> {
            for (Source source : other.sources()) {
                // One that has published nothing need have no hold yet, and is told what is gone when it takes one.
                identityOf(source)
                        .filter(identity -> identities.contains(identity) && !source.isUnwritten())
                        .forEach(identity -> sharers.add(new Retention.Sharer(
                                identity,
                                Retention.Sharer.digestOf(identity, other.name()),
                                source.lanes().start(),
                                Retention.Sharer.placeOf(source.location(), other.name()))));
            }
        });
        return sharers;
    }

    private static Stream<String> identityOf(Source source) {
        return source.kind() == SourceKind.LOG
                ? Stream.ofNullable(source.lanes().identity())
                : Stream.empty();
    }
}
