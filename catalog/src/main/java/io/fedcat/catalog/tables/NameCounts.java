package io.fedcat.catalog.tables;

import io.fedcat.model.table.TableName;
import java.util.Comparator;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** A count for each table name, which finds the highest of a namespace without looking at the others. */
record NameCounts(TreePMap<TableName, Integer> byName, TreePSet<Count> byCount) {
    static final NameCounts NONE = new NameCounts(
            TreePMap.empty(),
            TreePSet.empty(Comparator.comparing((Count count) -> count.name().namespace())
                    .thenComparingInt(Count::count)
                    .thenComparing(Count::name)));

    record Count(TableName name, int count) {}

    int of(TableName name) {
        return byName.getOrDefault(name, 0);
    }

    NameCounts plus(TableName name, int change) {
        int count = of(name) + change;
        TreePSet<Count> others = byCount.minus(new Count(name, of(name)));
        return count == 0
                ? new NameCounts(byName.minus(name), others)
                : new NameCounts(byName.plus(name, count), others.plus(new Count(name, count)));
    }

    /** The namespace must have a name with a count. */
    TableName highestIn(String namespace) {
        return byCount.headSet(new Count(new TableName(namespace, "A"), Integer.MAX_VALUE), false)
                .last()
                .name();
    }
}
