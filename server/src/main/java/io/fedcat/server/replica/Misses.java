package io.fedcat.server.replica;

import io.fedcat.model.table.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The tables that a replica's clients want and that it has not cached. Each principal has a line of its own, and the lines
 * take turns at each pull. It is thread-safe.
 */
final class Misses {
    /** A line may be as long as the room that remains. A further miss is dropped, and its read asks again after the round. */
    private static final int MAX_WAITING = 32_768;

    private static final int MAX_PER_PULL = 1024;

    /** Every cut waits for a pull, so one principal must not make the pulls slow. */
    private static final int MAX_PER_LINE_AND_PULL = 256;

    private final Map<String, Set<TableName>> lines = new HashMap<>();
    private int waiting;

    synchronized void add(String principal, List<TableName> tables) {
        Set<TableName> line = lines.computeIfAbsent(principal, first -> new LinkedHashSet<>());
        for (int i = 0; i < tables.size() && line.size() < MAX_WAITING - waiting; i++) {
            waiting += line.add(tables.get(i)) ? 1 : 0;
        }
    }

    /** Removes the oldest misses of each line in turn, and returns those that pass the test. */
    synchronized List<TableName> take(Predicate<TableName> stillNeeded) {
        if (lines.isEmpty()) {
            return List.of();
        }
        // A voter stops at the table that fills its reply, so no line may always come first.
        List<Set<TableName>> order = new ArrayList<>(lines.values());
        Collections.shuffle(order);
        Queue<Set<TableName>> turns = new ArrayDeque<>(order);
        List<TableName> taken = new ArrayList<>();
        for (int lap = 0; lap < MAX_PER_LINE_AND_PULL && !turns.isEmpty(); lap++) {
            for (int left = turns.size(); left > 0 && taken.size() < MAX_PER_PULL; left--) {
                Set<TableName> line = turns.remove();
                if (takeOne(line, stillNeeded, taken)) {
                    turns.add(line);
                }
            }
        }
        lines.values().removeIf(Set::isEmpty);
        return taken;
    }

    private boolean takeOne(Set<TableName> line, Predicate<TableName> stillNeeded, List<TableName> taken) {
        for (Iterator<TableName> each = line.iterator(); each.hasNext(); ) {
            TableName table = each.next();
            each.remove();
            waiting--;
            if (stillNeeded.test(table)) {
                return taken.add(table);
            }
        }
        return false;
    }
}
