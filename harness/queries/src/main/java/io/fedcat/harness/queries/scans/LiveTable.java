package io.fedcat.harness.queries.scans;

import io.fedcat.data.row.JsonRecords;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.collect.Trimming;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.RowWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The table whose rows are in all three stores, and the writers that keep changing it. */
final class LiveTable {
    static final String LOG = "log";
    static final String ROWS = "rows";

    private static final int ROW_LANES = 16;
    private static final int LOADERS = 4;
    private static final long ROWS_PER_BATCH = 32_000;
    private static final ForkJoinPool APPENDERS = new ForkJoinPool(64);

    private final Testbed testbed;
    private final WorkerContext context;
    private final Events events;
    private final Arrivals inLog = new Arrivals();
    private final Arrivals inRowStore = new Arrivals();
    private long appendedPerPartition;

    LiveTable(Testbed testbed, WorkerContext context, Events events) {
        this.testbed = testbed;
        this.context = context;
        this.events = events;
    }

    void load(String logAt, String rowsAt) {
        testbed.say("Writing %s rows into files".formatted(events.fileRows()));
        Backfill.createTable(
                context,
                testbed.dir(),
                testbed.dir().resolve("files").toString(),
                List.of(SourceSpec.log(LOG, logAt, events.partitions()), SourceSpec.rows(ROWS, rowsAt, ROW_LANES)),
                events,
                events.fileRows());
        testbed.say("Writing %s rows into the row store".formatted(events.rowStoreRows()));
        for (long done = 0; done < events.rowStoreRows(); done += ROWS_PER_BATCH) {
            long from = done;
            long to = Math.min(done + ROWS_PER_BATCH, events.rowStoreRows());
            IntStream.range(0, LOADERS).parallel().forEach(loader -> insert(loader, from, to));
            inRowStore.note(to);
        }
        testbed.say("Writing %s rows into the log".formatted(events.logRows()));
        testbed.run(new Publisher(context.withName("publisher"), LOG, Publisher.DEFAULT_EVERY));
        long perPartition = events.logRows() / events.partitions();
        while (appendedPerPartition < perPartition) {
            appendUpTo(Math.min(perPartition, appendedPerPartition + 1 + ROWS_PER_BATCH / events.partitions()));
            inLog.note(appendedPerPartition * events.partitions());
        }
    }

    /** Starts the producer, a mover out of each store, and the folder. The movers keep each store at its size. */
    void startWriters() {
        long startedAt = System.nanoTime();
        long loaded = appendedPerPartition;
        testbed.run(new Periodic(context.withName("producer"), Duration.ofMillis(100), () -> {
            long ms = Duration.ofNanos(System.nanoTime() - startedAt).toMillis();
            appendUpTo(loaded + ms * events.eventsPerSecond() / 1000 / events.partitions());
        }));
        startMover(LOG, ROWS, inLog, events.logRows());
        startMover(ROWS, Backfill.FILES, inRowStore, events.rowStoreRows());
        testbed.run(new Folder(
                context.withName("folder"), Backfill.FILES, Folder.DEFAULT_EVERY, Folder.DEFAULT_TARGET_BYTES));
        Trimming.permit(context, LOG, holders -> true);
        testbed.run(new Collector(context.withName("collector"), Collector.DEFAULT_EVERY));
    }

    Table now() {
        return context.client().cut(context.table()).join().table();
    }

    static long positionsIn(Source source) {
        return sum(source.lanes().end()) - sum(source.lanes().start());
    }

    /**
     * A mover goes by the age of rows, but the first rows were loaded far faster than they would have arrived. So this mover's
     * clock stands at the arrival of the oldest row that should stay, and it hands off sixteen blocks in the usual interval.
     */
    private void startMover(String from, String to, Arrivals arrivals, long keep) {
        WorkerContext own = context.withName("mover-of-" + from);
        Mover mover = new Mover(own, Route.of(from, to).every(Duration.ZERO), () -> arrivals.timeLeaving(keep));
        testbed.run(new Periodic(own, Route.DEFAULT_EVERY.dividedBy(16), () -> {
            Source source = now().source(from);
            arrivals.note(sum(source.lanes().end()));
            mover.round();
            // One hand-off into a row store is limited, so a mover that has fallen behind needs a second.
            if (positionsIn(source) > keep + Route.DEFAULT_EVERY.toSeconds() * events.eventsPerSecond()) {
                mover.round();
            }
        }));
    }

    /** Inserts the row store's events with these numbers that belong to one loader's lanes. */
    private void insert(int loader, long from, long to) {
        List<Integer> lanes = IntStream.range(0, ROW_LANES)
                .filter(lane -> lane % LOADERS == loader)
                .boxed()
                .toList();
        RowWriter.untilSaved(context, () -> {
            try (RowWriter writer = RowWriter.await(context, now(), ROWS, lanes)) {
                Projection columns = Projection.all(writer.table(), writer.source());
                List<LaneRange> staged = new ArrayList<>();
                for (int lane : lanes) {
                    List<Row> rows = LongStream.range(from, to)
                            .filter(number -> number % ROW_LANES == lane)
                            .mapToObj(number -> new Row(
                                    new Origin(ROWS, lane, number / ROW_LANES),
                                    number / ROW_LANES,
                                    events.values(events.fileRows() + number)))
                            .toList();
                    if (!rows.isEmpty()) {
                        staged.add(writer.append(lane, rows, columns));
                    }
                }
                return staged.isEmpty()
                        ? Optional.empty()
                        : writer.turn()
                                .commit(
                                        List.of(new Publish(
                                                context.table(),
                                                ROWS,
                                                writer.turn().token(),
                                                columns.schemaId(),
                                                staged)),
                                        to - from,
                                        "new rows");
            }
        });
    }

    private void appendUpTo(long end) {
        long from = appendedPerPartition;
        if (end <= from) {
            return;
        }
        Table table = now();
        LogStore log = context.stores().log(table, table.source(LOG));
        JsonRecords records = new JsonRecords(Projection.all(table, table.source(LOG)));
        // An append waits for its acknowledgement, so many must be under way at once.
        CompletableFuture.allOf(IntStream.range(0, events.partitions())
                        .mapToObj(partition -> CompletableFuture.runAsync(
                                () -> log.append(
                                        partition,
                                        LongStream.range(from, end)
                                                .mapToObj(offset -> records.encode(
                                                        events.values(events.idInLog(partition, offset))))
                                                .toList()),
                                APPENDERS))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        appendedPerPartition = end;
    }

    private static long sum(LaneVector lanes) {
        return Arrays.stream(lanes.toArray()).sum();
    }
}
