package io.fedcat.engines.duckdb;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * One query's bet that its LIMIT will soon be filled, so that reading through Java is quicker than checking and copying all the files first.
 * Under a filter that may never happen. Once such queries have together read as much as the copies would have cost, the bet is lost, and the
 * query starts over with DuckDB's own scan.
 */
final class EarlyStop {
    /** A row takes several times as long to read through Java as to copy. */
    private static final int PART_OF_TABLE = 16;

    private static final long LEAST_ROWS = 16_384;
    private static final long MOST_SPLITS_COUNTED = 16_384;

    private record Scanned(long table, Set<Column> columns) {}

    private static final class Tally {
        static final Cache<Scanned, Tally> OF_PROCESS = Caffeine.newBuilder()
                .maximumSize(1024)
                .expireAfterWrite(Duration.ofMinutes(10))
                .executor(Runnable::run)
                .build();

        final AtomicLong rows = new AtomicLong();
        volatile long mostRows = LEAST_ROWS;
        volatile boolean isExhausted;
    }

    private final boolean isFiltered;
    private boolean isSettled;
    private boolean isLost;

    EarlyStop(ParsedQuery query) {
        isFiltered = query.tree().findValue("where_clause") != null;
    }

    /** The need to go by. */
    synchronized Need judge(Need need) {
        return isABet(need) && (isSettled || tallyOf(need.scan()).isExhausted)
                ? new Need(need.scan(), false, need.testedForNull())
                : need;
    }

    /** It is to be told the size of each batch that is read through Java, and throws once the bet is lost. */
    IntConsumer meterOf(Need need, Stores stores) {
        if (!isABet(need)) {
            return rows -> {};
        }
        Tally tally = tallyOf(need.scan());
        return rows -> {
            if (tally.rows.addAndGet(rows) > tally.mostRows && !tally.isExhausted) {
                try (Stream<Split> splits = need.scan().splitsThroughCache(stores)) {
                    tally.mostRows = splits.limit(MOST_SPLITS_COUNTED)
                                    .mapToLong(Split::mostRows)
                                    .sum()
                            / PART_OF_TABLE;
                }
                tally.isExhausted = tally.rows.get() > tally.mostRows;
            }
            if (tally.isExhausted && lose()) {
                throw new QueryException("the query is to start over");
            }
        };
    }

    /** Call it before the first row or the first error is given, after which no bet is lost. Returns whether to start over instead. */
    synchronized boolean settle() {
        boolean startsOver = isLost && !isSettled;
        isSettled = true;
        return startsOver;
    }

    private synchronized boolean lose() {
        isLost |= !isSettled;
        return !isSettled;
    }

    private boolean isABet(Need need) {
        return isFiltered && need.mayStopEarly();
    }

    private static Tally tallyOf(TableScan scan) {
        return Tally.OF_PROCESS.get(new Scanned(scan.table().id(), Set.copyOf(scan.columns())), none -> new Tally());
    }
}
