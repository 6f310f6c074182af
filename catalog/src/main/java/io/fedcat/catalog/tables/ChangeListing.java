package io.fedcat.catalog.tables;

import io.fedcat.catalog.collections.Intact;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that changed after one version, and whose schema ids are above another. Where they are few, a page finds them all and
 * keeps the first. Where they are many, it goes by the names in order, and soon has enough. It unpacks none.
 *
 * @param namespace null for all
 * @param after the name that the page follows
 */
public record ChangeListing(
        long changedAfter,
        long definedAfter,
        @Nullable String namespace,
        @Nullable TableName after,
        Predicate<TableName> wanted) {

    /** In order. */
    public Stream<TableName> firstOf(Tables tables, int most) {
        // The two ways cost the same at about this many.
        long few = most + (long) Math.sqrt((double) most * tables.size() / 2);
        List<TableName> found = new ArrayList<>();
        boolean foundAll = tables.live().whileChangedAfter(changedAfter, table -> {
            if (table.schemaId() > definedAfter && isOnPage(Intact.key(table.name()))) {
                found.add(table.name());
            }
            return found.size() <= few;
        });
        Stream<TableName> inOrder = foundAll
                ? found.stream().sorted()
                : tables.list(namespace, after)
                        .filter(name -> hasChanged(tables.live().get(name)));
        return inOrder.filter(wanted).limit(most);
    }

    private boolean hasChanged(KeptTable table) {
        return table.changedAt() > changedAfter && table.schemaId() > definedAfter;
    }

    private boolean isOnPage(TableName name) {
        return (namespace == null || name.namespace().equals(namespace))
                && (after == null || name.compareTo(after) > 0);
    }
}
