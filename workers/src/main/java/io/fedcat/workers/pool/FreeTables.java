package io.fedcat.workers.pool;

import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/**
 * The order in which a pool claims free tables. When there are many, pools that all reached for the same ones would mostly be refused.
 * So a hash gives each table to one of the known pools, which takes the last changed first. The others take it only if it is left over.
 */
final class FreeTables {
    /** So few cost nothing to fight over. */
    private static final int FEW = 128;

    private static final Duration LEAST_REST = Duration.ofMillis(100);
    private static final Duration REST_WHILE_FULL = Duration.ofSeconds(5);
    private static final int REST_PER_WORK = 10;

    private final Directory directory;
    private final String self;
    private final Deque<KnownTable> order = new ArrayDeque<>();
    private Set<String> orderedAmong = Set.of();
    private long reorderAtNanos = System.nanoTime();
    private boolean awaitsOthers;

    FreeTables(Directory directory, String self) {
        this.directory = directory;
        this.self = self;
    }

    /** @param room tells how many more the pool may take */
    List<TableName> next(int atOnce, IntSupplier room) {
        Set<String> others = new HashSet<>(directory.pools());
        others.remove(self);
        long now = System.nanoTime();
        if (!others.equals(orderedAmong) || (order.isEmpty() && now - reorderAtNanos >= 0)) {
            reorder(others, now);
        }
        int most = order.isEmpty() ? 0 : Math.min(atOnce, room.getAsInt());
        if (most == 0 && !order.isEmpty()) {
            order.clear();
            reorderAtNanos = now + REST_WHILE_FULL.toNanos();
        }
        List<TableName> next = new ArrayList<>();
        while (next.size() < most && !order.isEmpty()) {
            KnownTable table = order.remove();
            if (table.pool == null && table.equals(directory.find(table.name))) {
                next.add(table.name);
            }
        }
        return next;
    }

    boolean isEmpty() {
        return order.isEmpty();
    }

    /** Whether only a listing can tell if other pools have taken their shares. */
    boolean awaitsOthers() {
        return awaitsOthers && directory.free().size() > FEW;
    }

    private void reorder(Set<String> others, long now) {
        List<KnownTable> free = directory.free().stream()
                .filter(table -> table.mayBeClaimed(now))
                .toList();
        List<KnownTable> next = new ArrayList<>(free.size() <= FEW ? free : shareOf(free, others));
        next.sort(Comparator.comparingLong(table -> -table.changedAt));
        if (next.isEmpty()) {
            // Their own pools may only be slow, and work from the other end.
            free.stream().filter(table -> table.isLeftOver).forEach(next::add);
            next.sort(Comparator.<KnownTable, KnownTable.Activity>comparing(table -> table.activity(now))
                    .thenComparingLong(table -> table.changedAt));
        }
        awaitsOthers = next.isEmpty() && !free.isEmpty();
        order.clear();
        order.addAll(next);
        orderedAmong = others;
        reorderAtNanos = now + Math.max(LEAST_REST.toNanos(), REST_PER_WORK * (System.nanoTime() - now));
    }

    /** By rendezvous hashing, so that pools which disagree on one pool still agree on most tables. */
    private List<KnownTable> shareOf(List<KnownTable> free, Set<String> others) {
        return free.stream()
                .filter(table -> {
                    long own = weight(table.name, self);
                    return others.stream().allMatch(other -> weight(table.name, other) <= own);
                })
                .toList();
    }

    private static long weight(TableName table, String pool) {
        long mixed = ((long) table.toString().hashCode() << Integer.SIZE) ^ Integer.toUnsignedLong(pool.hashCode());
        return new SplittableRandom(mixed).nextLong();
    }
}
