package io.fedcat.harness.torture.workload.rows;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.history.Tally;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads every row of a cut from the stores, as a query would, and records a digest of them. */
public record Scanner(Recorder recorder, Stores stores, JavaClient client, TableName table) {
    private static final int LONGEST_WAIT_MS = 9000;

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

    public Optional<JavaClient.Held> cut() {
        return client.cut(List.of(table)).join();
    }

    public Scan scan(JavaClient.Held held) {
        return scan(held, all -> all.splits(stores));
    }

    /** The scan of the stores stays, since the cache would hide a store that has lost rows. */
    private void scanBothWays(JavaClient.Held held) {
        scan(held);
        scan(held, all -> all.splitsThroughCache(stores));
    }

    private Scan scan(JavaClient.Held held, Function<TableScan, Stream<Split>> listing) {
        Map<Integer, Tally> lanes = new TreeMap<>();
        String failure = null;
        try {
            count(held.cut().table(), listing).forEach((lane, counter) -> lanes.put(lane, counter.tally()));
        } catch (StoreException e) {
            failure = e + (e.getCause() == null ? "" : ", from " + e.getCause());
        }
        Scan scan = new Scan(table, held.cut().version(), held.pinnedUntil(), recorder.now(), lanes, failure);
        recorder.record(scan);
        return scan;
    }

    private Map<Integer, Tally.Counter> count(Table seen, Function<TableScan, Stream<Split>> listing) {
        TableScan all = TableScan.of(seen);
        Map<Integer, Tally.Counter> counters = new HashMap<>();
        try (Stream<Split> splits = listing.apply(all);
                RowReader rows = RowReader.concat(splits.toList(), split -> all.read(stores, split))) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                counters.computeIfAbsent(
                                Cargo.lane((Long) requireNonNull(row.get(0))),
                                lane -> new Tally.Counter(
                                        seen.schema().columns().size()))
                        .add(row.values());
            }
        }
        return counters;
    }
}
