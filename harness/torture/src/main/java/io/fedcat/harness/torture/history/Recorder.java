package io.fedcat.harness.torture.history;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Event.TableSeen;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes a history as gzipped lines of JSON, and keeps the run's clock. It is safe for any number of threads. */
public final class Recorder implements AutoCloseable {
    static final ObjectMapper JSON = Json.mapper(new JsonFactory());

    static {
        JSON.registerSubtypes(Event.class.getPermittedSubclasses());
    }

    private static final Duration POLL = Duration.ofMillis(50);

    private record Revision(TableName name, long changedAt) {}

    private final long beganAtNanos = System.nanoTime();
    private final Queue<Event> waiting = new ConcurrentLinkedQueue<>();
    private final Map<Revision, TableSeen> tables = new ConcurrentHashMap<>();
    private final AtomicInteger tableNumbers = new AtomicInteger();
    private final CompletableFuture<Void> written;
    private volatile boolean closed;

    public Recorder(Path file) {
        written = CompletableFuture.runAsync(() -> writeTo(file), task -> new Thread(task, "recorder").start());
    }

    /** Microseconds since the run began. */
    public long now() {
        return (System.nanoTime() - beganAtNanos) / 1000;
    }

    public void record(Event event) {
        waiting.add(event);
    }

    public void recordCut(Call call, @Nullable String pin, Cut cut) {
        List<Integer> numbers = cut.tables().stream().map(this::numberOf).toList();
        record(new CutRead(call, pin, cut.version(), cut.pinnedForMs(), numbers));
    }

    /** Records something that should not have happened. */
    public void recordUnmet(Promise promise, String what) {
        record(new Demand(promise, what, now(), now(), false));
    }

    /** Waits for a condition, and records whether it came to hold in time. */
    public boolean demand(Promise promise, Supplier<String> what, Duration patience, BooleanSupplier condition) {
        long from = now();
        boolean met = Pace.until(patience, condition);
        record(new Demand(promise, what.get(), from, now(), met));
        return met;
    }

    @Override
    public void close() {
        closed = true;
        written.join();
    }

    /** A value that differs in any way from the first one seen at its version gets a number of its own. */
    private int numberOf(Table table) {
        TableSeen first = tables.computeIfAbsent(new Revision(table.name(), table.changedAt()), key -> see(table));
        return (first.table().equals(table) ? first : see(table)).number();
    }

    private TableSeen see(Table table) {
        TableSeen seen = new TableSeen(tableNumbers.getAndIncrement(), table);
        record(seen);
        return seen;
    }

    private void writeTo(Path file) {
        try (OutputStream out = new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file), true))) {
            while (!closed || !waiting.isEmpty()) {
                Event event = waiting.poll();
                if (event == null) {
                    // So that the history of a run that is killed can still be read.
                    out.flush();
                    Pace.sleep(POLL);
                } else {
                    out.write(JSON.writeValueAsBytes(event));
                    out.write('\n');
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
