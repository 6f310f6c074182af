package io.fedcat.catalog;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.history.HistoryArchive;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.access.Identity;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.TableName;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the state machine under the Fleet's writers. It is a program, not a test: its argument is the number of tables, and a
 * million need {@code -Xmx8g}. Each entry is decoded just before it is applied, as on a node, but only applying is timed.
 */
final class FleetCost {
    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int COMMITS_IN_ENTRY = 200;
    private static final int ENTRIES_IN_ROUND = 2500;
    private static final int ROUNDS = 8;
    private static final int COMMANDS_IN_MS = 50;
    private static final int TICK_EVERY_MS = 250;
    private static final long SEGMENT_BYTES = 8 << 20;

    private Catalog catalog = Catalog.EMPTY;
    private long commands;
    private long tickAtMs;

    @SuppressWarnings("UnusedVariable") // See Catalog.prefetch.
    private long prefetched;

    private final FleetWriters writers;

    FleetCost(int tables) {
        long began = System.nanoTime();
        writers = new FleetWriters(tables, this::send);
        System.out.printf("created %d tables in %.1f s%n", catalog.tableCount(), (System.nanoTime() - began) / 1e9);
    }

    public static void main(String[] arguments) {
        FleetCost cost = new FleetCost(Integer.parseInt(arguments[0]));
        for (int round = 0; round < ROUNDS; round++) {
            cost.commits();
        }
        for (int round = 0; round < 3; round++) {
            cost.renewals();
        }
        System.gc();
        long heap = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        System.out.printf("heap, the writers' own included: %d bytes a table%n", heap / cost.catalog.tableCount());
    }

    Catalog catalog() {
        return catalog;
    }

    TableName quietName() {
        return writers.anyName();
    }

    Receipt send(Request<?> request) {
        return apply(List.of(command(request)));
    }

    void commits() {
        long collectingMs = collectingMs();
        long nanos = 0;
        long bytes = 0;
        for (int entry = 0; entry < ENTRIES_IN_ROUND; entry++) {
            List<Command> decoded = new ArrayList<>();
            while (decoded.size() < COMMITS_IN_ENTRY) {
                decoded.add(command(writers.next()));
            }
            nanos -= THREAD.getCurrentThreadCpuTime();
            bytes -= THREAD.getCurrentThreadAllocatedBytes();
            apply(decoded);
            nanos += THREAD.getCurrentThreadCpuTime();
            bytes += THREAD.getCurrentThreadAllocatedBytes();
        }
        int commits = COMMITS_IN_ENTRY * ENTRIES_IN_ROUND;
        System.out.printf(
                "a commit: %5.2f us, %5d bytes, and %5.2f us of pauses%n",
                nanos / 1e3 / commits, bytes / commits, (collectingMs() - collectingMs) * 1e3 / commits);
    }

    private void renewals() {
        List<Long> tokens = writers.tokens();
        long nanos = THREAD.getCurrentThreadCpuTime();
        long bytes = THREAD.getCurrentThreadAllocatedBytes();
        for (int from = 0; from < tokens.size(); from += 100) {
            apply(List.of(command(new RenewClaims(tokens.subList(from, Math.min(tokens.size(), from + 100))))));
        }
        System.out.printf(
                "renewing a claim: %5.2f us, %5d bytes%n",
                (THREAD.getCurrentThreadCpuTime() - nanos) / 1e3 / tokens.size(),
                (THREAD.getCurrentThreadAllocatedBytes() - bytes) / tokens.size());
    }

    private Command command(Request<?> request) {
        long clockMs = commands++ / COMMANDS_IN_MS;
        Submission logged = Submission.of(RequestId.random(clockMs), request);
        return new Command.Submit(clockMs, logged.id(), logged.fingerprint(), logged.request(), Identity.ANYONE);
    }

    /** Gives the last receipt. */
    private Receipt apply(List<Command> entry) {
        long clockMs = entry.get(0).stampMs();
        if (clockMs >= tickAtMs) {
            tickAtMs = clockMs + TICK_EVERY_MS;
            Capacity capacity = new Capacity(1L << 40, 64L << 30, Capacity.NO_LIMIT, Capacity.NO_LIMIT);
            catalog = catalog.apply(new Command.Tick(
                            clockMs, catalog.version(), 600_000, SEGMENT_BYTES, new CatalogId(1), capacity))
                    .catalog();
            catalog = catalog.withHistoryArchived(catalog.version(), HistoryArchive.NONE);
        }
        Receipt last = null;
        for (int i = 0; i < entry.size(); i++) {
            prefetched += catalog.prefetch(entry, i);
            Step step = catalog.apply(entry.get(i));
            last = ((Answer.Decided) requireNonNull(step.answer())).outcome().orThrow();
            catalog = step.catalog();
        }
        return requireNonNull(last);
    }

    private static long collectingMs() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
