package io.fedcat.workers.pool;

import io.fedcat.model.report.TableList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which tables a pool should claim next. Pools know of each other only through the claims that they hold. Each takes
 * the free tables, and then takes tables from the pool that has most, while that leaves the other with no fewer than itself.
 * Every such move brings the counts closer, so the moves end.
 */
final class Balancer {
    private Balancer() {}

    /**
     * @param tables those that this pool holds or could run
     * @return the tables to claim, in random order so that pools seldom reach for the same one. Those with a pool are taken over.
     */
    static List<TableList.Entry> toClaim(String self, List<TableList.Entry> tables) {
        List<TableList.Entry> shuffled = new ArrayList<>(tables);
        Collections.shuffle(shuffled);
        List<TableList.Entry> wanted = new ArrayList<>();
        Map<String, Deque<TableList.Entry>> others = new HashMap<>();
        int held = 0;
        for (TableList.Entry table : shuffled) {
            if (table.pool() == null) {
                wanted.add(table);
            } else if (table.pool().equals(self)) {
                held++;
            } else {
                others.computeIfAbsent(table.pool(), pool -> new ArrayDeque<>()).add(table);
            }
        }
        while (!others.isEmpty()) {
            Deque<TableList.Entry> richest = Collections.max(others.values(), Comparator.comparingInt(Deque::size));
            if (richest.size() < held + wanted.size() + 2) {
                break;
            }
            wanted.add(richest.remove());
        }
        return wanted;
    }
}
