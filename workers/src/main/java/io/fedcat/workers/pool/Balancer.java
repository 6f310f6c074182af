package io.fedcat.workers.pool;

import io.fedcat.model.table.TableName;
import io.fedcat.workers.pool.KnownTable.Activity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides which tables a pool should take from others. Pools know of each other only through the claims that they hold. Each takes
 * tables from the pool that has most, while that leaves the other with no fewer than itself. It evens out the busy tables first, then
 * those and the live ones by moving live ones, and then all by moving idle ones. No step undoes an earlier one, so the moves end.
 */
final class Balancer {
    /** A change of pools costs requests and a moment's delay, which a smaller difference is not worth. */
    private static final double TOLERATED = 1.1;

    /** Of each activity. Other pools decide meanwhile too, from what they saw before. */
    private static final int MOST_AT_ONCE = 4096;

    record Placed(TableName name, String pool, Activity activity) {}

    private Balancer() {}

    /**
     * @param tables those that this pool holds or could take
     * @return in random order for each activity, so that pools seldom reach for the same one
     */
    static List<TableName> toTake(String self, List<Placed> tables) {
        List<Placed> shuffled = new ArrayList<>(tables);
        Collections.shuffle(shuffled);
        List<TableName> wanted = new ArrayList<>();
        Map<String, Integer> counts = new HashMap<>();
        for (Activity activity : Activity.values()) {
            Map<String, Deque<TableName>> movable = new HashMap<>();
            for (Placed table : shuffled) {
                if (table.activity == activity) {
                    counts.merge(table.pool, 1, Integer::sum);
                    movable.computeIfAbsent(table.pool, pool -> new ArrayDeque<>())
                            .add(table.name);
                }
            }
            movable.remove(self);
            even(self, counts, movable, wanted);
        }
        return wanted;
    }

    /** Whether another pool has clearly more tables, however busy they are. */
    static boolean hasTooFew(String self, List<Placed> tables) {
        Map<String, Integer> counts = new HashMap<>();
        tables.forEach(table -> counts.merge(table.pool, 1, Integer::sum));
        int own = counts.getOrDefault(self, 0);
        return counts.values().stream().anyMatch(theirs -> theirs >= own + 2 && theirs > TOLERATED * own);
    }

    private static void even(
            String self, Map<String, Integer> counts, Map<String, Deque<TableName>> movable, List<TableName> wanted) {
        for (int taken = 0; taken < MOST_AT_ONCE; taken++) {
            Optional<Map.Entry<String, Deque<TableName>>> richest = movable.entrySet().stream()
                    .filter(pool -> !pool.getValue().isEmpty())
                    .max(Comparator.comparingInt(pool -> counts.getOrDefault(pool.getKey(), 0)));
            int theirs = richest.map(pool -> counts.get(pool.getKey())).orElse(0);
            int own = counts.getOrDefault(self, 0);
            if (theirs < own + 2 || (taken == 0 && theirs <= TOLERATED * own)) {
                return;
            }
            wanted.add(richest.orElseThrow().getValue().remove());
            counts.merge(richest.orElseThrow().getKey(), -1, Integer::sum);
            counts.merge(self, 1, Integer::sum);
        }
    }
}
