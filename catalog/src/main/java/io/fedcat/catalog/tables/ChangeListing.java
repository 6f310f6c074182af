package io.fedcat.catalog.tables;

import io.fedcat.catalog.collections.Intact;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that changed after one version, and whose schema ids are above another. A page goes by the names in order for as long as
 * many of them have changed. Then it finds all that have, and keeps the first. It unpacks none.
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

    /** So many names are looked at before any has to have changed. */
    private static final int TRIAL = 256;

    /** In order. */
    public Stream<TableName> firstOf(Tables tables, int most) {
        // The two ways cost the same where one name in about this many has changed.
        double namesForEach = Math.sqrt(2.0 * tables.size() / most);
        List<TableName> found = new ArrayList<>();
        Iterator<TableName> names = tables.list(namespace, after).iterator();
        for (int looked = 1; found.size() < most && names.hasNext(); looked++) {
            TableName name = names.next();
            if (hasChanged(tables.live().get(name)) && wanted.test(name)) {
                found.add(name);
            } else if (looked > TRIAL + found.size() * namesForEach) {
                found.addAll(firstBeyond(name, tables.live(), most - found.size()));
                break;
            }
        }
        return found.stream();
    }

    private Collection<TableName> firstBeyond(TableName passed, LiveTables live, int most) {
        NavigableSet<TableName> first = new TreeSet<>();
        live.forEachChangedAfter(changedAfter, table -> {
            TableName name = hasChanged(table) ? Intact.key(table.name()) : null;
            if (name != null
                    && (namespace == null || name.namespace().equals(namespace))
                    && name.compareTo(passed) > 0
                    && (first.size() < most || name.compareTo(first.last()) < 0)
                    && wanted.test(name)
                    && first.add(name)
                    && first.size() > most) {
                first.pollLast();
            }
        });
        return first;
    }

    private boolean hasChanged(KeptTable table) {
        return table.changedAt() > changedAfter && table.schemaId() > definedAfter;
    }
}
