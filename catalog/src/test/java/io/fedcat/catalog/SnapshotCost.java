package io.fedcat.catalog;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;

/**
 * Measures the snapshots and listings of a catalog of which only a few tables change. It is a program, not a test: its arguments are
 * the numbers of tables and of busy ones, and a million need {@code -Xmx8g}.
 */
final class SnapshotCost {
    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int ROUNDS = 8;

    private SnapshotCost() {}

    public static void main(String[] arguments) throws IOException {
        FleetCost fleet = new FleetCost(Integer.parseInt(arguments[0]));
        List<TableName> busy = Stream.generate(fleet::quietName)
                .distinct()
                .limit(Long.parseLong(arguments[1]))
                .toList();
        PartsInMemory disk = new PartsInMemory();
        disk.write(fleet.catalog());
        disk.files.replaceAll((name, bytes) -> new byte[0]);
        for (int round = 0; round < ROUNDS; round++) {
            long before = fleet.catalog().version();
            busy.forEach(name -> publish(fleet, name));
            Catalog catalog = fleet.catalog();
            long began = THREAD.getCurrentThreadCpuTime();
            disk.write(catalog);
            long written = THREAD.getCurrentThreadCpuTime();
            var unusedFew = catalog.tablesChangedAfter(catalog.version() - 100, null, null, 1000, Rights.OF_ANYONE);
            long listedFew = THREAD.getCurrentThreadCpuTime();
            var unusedBusy = catalog.tablesChangedAfter(before, null, null, 1000, Rights.OF_ANYONE);
            long listedBusy = THREAD.getCurrentThreadCpuTime();
            var unusedAll = catalog.tablesDefinedAfter(1, null, null, 1000, Rights.OF_ANYONE);
            System.out.printf(
                    "a snapshot: %.0f ms; a page of the last 100 changed, of the busy, of all: %.1f, %.1f, %.1f ms%n",
                    (written - began) / 1e6,
                    (listedFew - written) / 1e6,
                    (listedBusy - listedFew) / 1e6,
                    (THREAD.getCurrentThreadCpuTime() - listedBusy) / 1e6);
        }
    }

    private static void publish(FleetCost fleet, TableName name) {
        long token = fleet.catalog().claims(name).claims().get(0).token();
        long end = requireNonNull(fleet.catalog().find(name))
                .source("log")
                .lanes()
                .end()
                .get(0);
        fleet.send(Commit.of("test", new Publish(name, "log", token, 0, List.of(LaneRange.of(0, end, end + 1)))));
    }
}
