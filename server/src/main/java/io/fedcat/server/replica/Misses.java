package io.fedcat.server.replica;

import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The tables that a replica's clients want and that it has not cached, in the order of asking. It is thread-safe. */
final class Misses {
    /** A miss beyond this is dropped. Its read notices after the round, and asks again. */
    private static final int MAX_WAITING = 16_384;

    private static final int MAX_PER_PULL = 1024;

    private final Set<TableName> waiting = new LinkedHashSet<>();

    synchronized void add(TableName table) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(table);
        }
    }

    /** Removes the oldest misses, and returns those that pass the test. */
    synchronized List<TableName> take(Predicate<TableName> stillNeeded) {
        List<TableName> taken = new ArrayList<>(0);
        for (Iterator<TableName> each = waiting.iterator();
                each.hasNext() && taken.size() < MAX_PER_PULL;
                each.remove()) {
            TableName table = each.next();
            if (stillNeeded.test(table)) {
                taken.add(table);
            }
        }
        return taken;
    }
}
