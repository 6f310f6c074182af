package io.fedcat.harness.torture.workload.peak;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.ClientThreads;
import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.faults.Progress;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A thousand tables that are each published to twice a second, and thousands of Java clients that read them. The load is
 * open loop: cuts are asked for on time, whatever has become of earlier ones.
 */
public final class PeakLoad implements AutoCloseable {
    private static final int TABLES = 1000;
    private static final int WRITING_CLIENTS = 8;
    private static final int READING_CLIENTS = 3000;
    private static final int CUTS_PER_SECOND = 5000;
    private static final int HELD_TABLES = 4;
    private static final int SET_UP_AT_ONCE = 50;

    private final Wire wire;
    private final Recorder recorder;
    private final PeakTally tally;
    private final Crew crew;

    /** Writers have threads of their own, so that a flood of cuts cannot delay them inside this process. */
    private final ClientThreads writerThreads = new ClientThreads(2);

    private final ClientThreads readerThreads = new ClientThreads(4);
    private final List<PeakTable> tables = new ArrayList<>();
    private final List<FedcatClient> writers = new ArrayList<>();
    private final List<FedcatClient> readers = new ArrayList<>();

    public PeakLoad(Wire wire, long seed) {
        this.wire = wire;
        this.recorder = wire.recorder();
        this.tally = new PeakTally(recorder);
        this.crew = new Crew(recorder, seed);
    }

    /** Creates the tables in a namespace of their own, connects the readers, and starts the load. */
    public void start(Tables usual) {
        Stream.generate(() -> writerThreads.connect(wire.direct()))
                .limit(WRITING_CLIENTS)
                .forEach(writers::add);
        for (int i = 0; i < TABLES; i++) {
            TableName name = new TableName(usual.namespace() + "_peak", "peak" + i);
            tables.add(new PeakTable(name, writers.get(i % WRITING_CLIENTS), tally, recorder));
        }
        inBatches(tables, table -> table.create(usual));
        ClientOptions options = wire.direct().withTimeout(PeakTally.CUT_TIMEOUT).withHeldTables(HELD_TABLES);
        Stream.generate(() -> readerThreads.connect(options))
                .limit(READING_CLIENTS)
                .forEach(readers::add);
        // A reader whose first cut fails connects with its next one.
        inBatches(readers, reader -> reader.cut(tables.get(0).name()).handle((cut, failure) -> true));

        long start = recorder.now();
        for (int i = 0; i < TABLES; i++) {
            tables.get(i).startAt(start + PeakTable.PERIOD_MICROS * i / TABLES);
        }
        crew.hire("peak publishers", Duration.ofMillis(5), random -> publish());
        AtomicLong nextCutAt = new AtomicLong(start);
        crew.hire("peak readers", Duration.ofMillis(1), random -> {
            for (long now = recorder.now(); nextCutAt.get() <= now; ) {
                Dice.any(tables, random)
                        .read(Dice.any(readers, random), nextCutAt.getAndAdd(1_000_000 / CUTS_PER_SECOND));
            }
        });
    }

    public long commitsSaved() {
        return tally.savedInAll();
    }

    /** How long the oldest unsaved publish has been due. */
    public Duration writersLag() {
        long now = recorder.now();
        return Duration.ofNanos(1000
                * tables.stream().mapToLong(table -> table.lagMicros(now)).max().orElse(0));
    }

    /** Stops the load, waits for the last cuts, and records each second's tally. */
    @Override
    public void close() {
        crew.close();
        Pace.sleep(PeakTally.CUT_TIMEOUT);
        tally.close();
        // Calls that are still retrying must end before their threads do.
        Stream.concat(writers.stream(), readers.stream()).forEach(FedcatClient::close);
        readerThreads.close();
        writerThreads.close();
    }

    private void publish() {
        tally.lagged(recorder.now(), writersLag().toNanos() / 1000);
        long now = recorder.now();
        tables.forEach(table -> table.publishIfDue(now));
    }

    private static <T> void inBatches(List<T> all, Function<T, CompletableFuture<?>> call) {
        for (int from = 0; from < all.size(); from += SET_UP_AT_ONCE) {
            CompletableFuture.allOf(all.subList(from, Math.min(all.size(), from + SET_UP_AT_ONCE)).stream()
                            .map(call)
                            .toArray(CompletableFuture[]::new))
                    .orTimeout(Progress.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .join();
        }
    }
}
