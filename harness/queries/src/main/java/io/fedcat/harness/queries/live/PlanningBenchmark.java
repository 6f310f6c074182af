package io.fedcat.harness.queries.live;

import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Filter.Operator;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times a query's planning, from asking for a cut to having the list of its splits. */
@Command(
        name = "planning",
        description = {
            "Time taking a cut and listing the splits that a filter selects, in a long history that keeps changing.",
            "The filters select an old day, a key, and the live events, in turn. Every lane is handed off by itself."
        })
public final class PlanningBenchmark extends LiveBenchmark {
    private static final int THREADS = 4;

    @Option(names = "--files", paramLabel = "N", description = "The files of history. Default: 200000.")
    int files = 200_000;

    @Option(names = "--rate", paramLabel = "N", description = "Queries a second. Default: 100.")
    int rate = 100;

    @Option(names = "--events", paramLabel = "N", description = "Events a second. Default: 20000.")
    int events = 20_000;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Hand-offs begin after 60 seconds. Default: 60.")
    int warmUpSeconds = 60;

    // It shows what the cache of manifests gains: a median of 2.7 ms in place of 245. It is off because no engine
    // plans without the cache. Turn it on only for that comparison. See journal/decisions/planning-from-memory.md.
    @Option(names = "--uncached", description = "Read every manifest for every query, for comparison.")
    boolean uncached;

    @Override
    protected Report run(Testbed testbed) throws IOException, InterruptedException {
        LiveTable table = createTable(testbed, testbed.dir() + "/log", testbed.dir() + "/files");
        testbed.say("writing the history's metadata");
        ImaginaryHistory history = new ImaginaryHistory(testbed.dir().resolve("history"), files);
        history.commit(WorkerContext.of(table.client(), testbed.openStores(), LiveTable.NAME, "history")
                .withListener(step -> {}));
        table.startWriters(events, Duration.ofSeconds(30), 1, true);
        Stores stores = testbed.openStores();
        ExecutorService threads = Executors.newFixedThreadPool(THREADS);
        testbed.onClose(threads::shutdownNow);
        OpenLoop queries = new OpenLoop(
                number -> table.client()
                        .cut(LiveTable.NAME)
                        .thenAcceptAsync(cut -> plan(number, cut.table(), history, stores), threads),
                faults);

        Figure first = Figure.of("The process's first query", queries.run(1, 1));
        testbed.say("warming up");
        queries.run(rate, warmUpSeconds);
        testbed.say("measuring");
        LiveTable.Activity activity = table.activity();
        Figure warm = Figure.of("From asking to a list of splits", queries.run(rate, seconds));
        return report(
                "%s queries a second, over %s files of history. %s".formatted(rate, files, activity.describe()),
                List.of(first, withP99Target(warm, 20)),
                1 + (long) rate * (warmUpSeconds + seconds));
    }

    private void plan(long number, Table table, ImaginaryHistory history, Stores stores) {
        int file = new SplittableRandom(number).nextInt(files);
        if (number % 3 == 0) {
            int end = Math.min(files, file + ImaginaryHistory.FILES_PER_DAY);
            Filter day = new Filter.And(List.of(
                    compare(table, "event_time", Operator.AT_LEAST, history.startOf(file)),
                    compare(table, "event_time", Operator.LESS, history.startOf(end))));
            expectFiles(splits(table, day, stores), history, file, end);
        } else if (number % 3 == 1) {
            Filter key = compare(table, "event_id", Operator.EQUAL, history.firstIdOf(file) + 7);
            expectFiles(splits(table, key, stores), history, file, file + 1);
        } else {
            Filter live = compare(table, "event_time", Operator.AT_LEAST, history.startOf(files));
            long rows = splits(table, live, stores).stream()
                    .mapToLong(Split::mostRows)
                    .sum();
            if (rows != LiveTable.published(table)) {
                faults.add("expected splits of %s rows at version %s; found %s"
                        .formatted(LiveTable.published(table), table.changedAt(), rows));
            }
        }
    }

    private List<Split> splits(Table table, Filter filter, Stores stores) {
        TableScan scan = TableScan.of(table).where(filter);
        try (Stream<Split> splits = uncached ? scan.splits(stores) : scan.splitsThroughCache(stores)) {
            return splits.toList();
        }
    }

    /** No filter can rule out the positions that are not cached yet, so only the splits of files are compared. */
    private void expectFiles(List<Split> splits, ImaginaryHistory history, int from, int to) {
        List<String> found = splits.stream()
                .filter(split -> split instanceof Split.OfFile || split instanceof Split.OfCache)
                .map(split ->
                        split instanceof Split.OfFile ofFile ? ofFile.file().path() : split.toString())
                .sorted()
                .toList();
        if (!found.equals(
                IntStream.range(from, to).mapToObj(history::pathOf).sorted().toList())) {
            faults.add("expected the files from %s to %s; found %s others".formatted(from, to, found.size()));
        }
    }

    private static Filter compare(Table table, String column, Operator operator, Object value) {
        return Filter.compare(table.schema().column(column), operator, value);
    }
}
