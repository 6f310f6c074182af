package io.fedcat.workers.pool;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.report.PoolReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Tells the nodes of a pool's tables: at once of those in which anything happens, and in turns of the others. */
final class Reporter {
    static final Duration EVERY = Duration.ofSeconds(2);

    private static final int LEAST_IN_TURN = 1000;
    private static final int MOST_NEW = 10_000;

    /** A node of an earlier release forgets a table's report after 20 s. */
    private static final Duration FOR_EARLIER_NODES = Duration.ofSeconds(8);

    private final FedcatClient client;
    private final String pool;
    private final LevelWatch level;
    private final Deque<PooledTable> fresh = new ArrayDeque<>();
    private final Deque<PooledTable> turns = new ArrayDeque<>();

    Reporter(FedcatClient client, String pool) {
        this.client = client;
        this.pool = pool;
        this.level = new LevelWatch(client, FormatLevel.LEVEL_18);
    }

    /** For a table that the pool has just taken. */
    void add(PooledTable table) {
        fresh.add(table);
    }

    /** A node that misses a report gets a later one, so nothing waits for the answers. */
    void report(Collection<PooledTable> stirred, int held, Predicate<PooledTable> isHeld) {
        Set<PooledTable> due = new LinkedHashSet<>(stirred);
        Duration within = held > LEAST_IN_TURN && level.isReached() ? PoolReport.REPEATED_WITHIN : FOR_EARLIER_NODES;
        take(turns, Math.max(LEAST_IN_TURN, 1 + held / (int) within.dividedBy(EVERY)), isHeld, due);
        take(fresh, MOST_NEW, isHeld, due);
        List<PoolReport.Entry> entries = due.stream()
                .filter(isHeld)
                .map(PooledTable::report)
                .map(entry -> entry.concerns().isEmpty() || level.isReached() ? entry : entry.withoutConcerns())
                .toList();
        for (int first = 0; first < entries.size(); first += PoolReport.MAX_TABLES) {
            client.report(new PoolReport(
                    pool, entries.subList(first, Math.min(first + PoolReport.MAX_TABLES, entries.size()))));
        }
    }

    private void take(Deque<PooledTable> from, int most, Predicate<PooledTable> isHeld, Set<PooledTable> into) {
        for (int left = from.size(), taken = 0; left > 0 && taken < most; left--) {
            PooledTable table = from.remove();
            if (isHeld.test(table)) {
                into.add(table);
                turns.add(table);
                taken++;
            }
        }
    }
}
