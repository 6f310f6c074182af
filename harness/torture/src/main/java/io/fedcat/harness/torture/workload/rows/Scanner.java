package io.fedcat.harness.torture.workload.rows;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.history.Route;
import io.fedcat.harness.torture.history.Tally;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every row of a cut from the stores, as a query would, and records a digest of them. */
public final class Scanner {
    private static final int LONGEST_WAIT_MS = 9000;

    /**
     * One part of a scan: the wanted rows of some splits.
     *
     * @param deleted tells, by their numbers, the rows of a split that an Iceberg snapshot deletes
     */
    record Part(
            TableScan scan, Supplier<Stream<Split>> splits, Predicate<Row> wanted, BiPredicate<Split, Long> deleted) {
        Part(TableScan scan, Supplier<Stream<Split>> splits, Predicate<Row> wanted) {
            this(scan, splits, wanted, (split, row) -> false);
        }
    }

    private final Recorder recorder;
    private final Stores stores;
    private final JavaClient client;
    private final TableName table;
    private final ReadWriteLock scanning = new ReentrantReadWriteLock();

    public Scanner(Recorder recorder, Stores stores, JavaClient client, TableName table) {
        this.recorder = recorder;
        this.stores = stores;
        this.client = client;
        this.table = table;
    }

    /** Whether there was a cut to scan. */
    public boolean scanNow() {
        Optional<JavaClient.Held> held = cut();
        held.ifPresent(this::scanBothWays);
        return held.isPresent();
    }

    /** Gives the collector time first: up to the end of a short pin, and beyond. */
    public void scanLate(Random random) {
        cut().ifPresent(held -> {
            Pace.sleep(Duration.ofMillis(random.nextInt(LONGEST_WAIT_MS / 4, LONGEST_WAIT_MS)));
            scanBothWays(held);
        });
    }

    /** Scans through the cache under filters, which skip files by their bounds. */
    public void scanInSlices(Random random) {
        cut().ifPresent(held -> {
            Table seen = held.cut().table();
            List<Part> parts = Slice.partition(seen, random).stream()
                    .map(slice -> throughCache(TableScan.of(seen).where(slice.asFilter(seen)), slice::contains))
                    .toList();
            scan(held, new Route(Route.Kind.CACHE, recorder.now()), parts);
        });
    }

    public Optional<JavaClient.Held> cut() {
        return client.cut(List.of(table)).join();
    }

    public Scan scan(JavaClient.Held held) {
        return scan(held, null);
    }

    /** Does something while no scan is under way. */
    public void betweenScans(Runnable action) {
        scanning.writeLock().lock();
        try {
            action.run();
        } finally {
            scanning.writeLock().unlock();
        }
    }

    Recorder recorder() {
        return recorder;
    }

    Scan scan(JavaClient.Held held, @Nullable Route route) {
        TableScan all = TableScan.of(held.cut().table());
        return scan(held, route, List.of(new Part(all, () -> all.splits(stores), row -> true)));
    }

    Scan scan(JavaClient.Held held, @Nullable Route route, List<Part> parts) {
        Map<Integer, Tally> lanes = new TreeMap<>();
        String failure = null;
        scanning.readLock().lock();
        try {
            Map<Integer, Tally.Counter> counters = new HashMap<>();
            parts.forEach(part -> count(part, counters));
            counters.forEach((lane, counter) -> lanes.put(lane, counter.tally()));
        } catch (StoreException e) {
            failure = e + (e.getCause() == null ? "" : ", from " + e.getCause());
        } finally {
            scanning.readLock().unlock();
        }
        Scan scan = new Scan(table, held.cut().version(), held.pinnedUntil(), recorder.now(), lanes, failure, route);
        recorder.record(scan);
        return scan;
    }

    /** The scan of the stores stays, since the cache would hide a store that has lost rows. */
    private void scanBothWays(JavaClient.Held held) {
        scan(held);
        Part all = throughCache(TableScan.of(held.cut().table()), row -> true);
        scan(held, new Route(Route.Kind.CACHE, recorder.now()), List.of(all));
    }

    private Part throughCache(TableScan scan, Predicate<Row> wanted) {
        return new Part(scan, () -> scan.splitsThroughCache(stores), wanted);
    }

    private void count(Part part, Map<Integer, Tally.Counter> counters) {
        try (Stream<Split> splits = part.splits().get()) {
            splits.toList().forEach(split -> count(part, split, counters));
        }
    }

    private void count(Part part, Split split, Map<Integer, Tally.Counter> counters) {
        int columns = part.scan().columns().size();
        try (RowReader rows = part.scan().read(stores, split)) {
            long number = 0;
            for (Row row = rows.next(); row != null; row = rows.next(), number++) {
                if (!part.deleted().test(split, number) && part.wanted().test(row)) {
                    counters.computeIfAbsent(
                                    Cargo.lane((Long) requireNonNull(row.get(0))), lane -> new Tally.Counter(columns))
                            .add(row.values());
                }
            }
        }
    }
}
