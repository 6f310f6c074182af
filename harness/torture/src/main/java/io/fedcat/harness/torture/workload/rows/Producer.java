package io.fedcat.harness.torture.workload.rows;

import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Event.Appended;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.SchemaEditor;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of the real log, so it knows each record's position beforehand. Like a real producer it goes on
 * while the catalog is down, under a schema that may be old, and writes keys that no column has yet.
 */
public final class Producer {
    private record Lane(String location, int number) {}

    private static final int MAX_RECORDS = 12;

    private final Wire wire;
    private final Stores stores;
    private final TableName name;
    private final Map<Lane, Long> ends = new ConcurrentHashMap<>();
    private CompletableFuture<Optional<Cut>> next = CompletableFuture.completedFuture(Optional.empty());
    private @Nullable Table table;

    public Producer(Wire wire, Stores stores, TableName name) {
        this.wire = wire;
        this.stores = stores;
        this.name = name;
    }

    public void append(Random random) {
        if (next.isDone()) {
            next.join().ifPresent(cut -> table = cut.table());
            next = wire.reads().cut("producer", wire.anyNode(random), List.of(name));
        }
        if (table != null) {
            append(table, random.nextInt(table.source(Tables.LOG).lanes().count()), 1 + random.nextInt(MAX_RECORDS));
        }
    }

    public void append(Table seen, int lane, int count) {
        Source log = seen.source(Tables.LOG);
        Map<String, Integer> salts = new TreeMap<>();
        SchemaEditor.NAMES.forEach(unmapped -> salts.put(unmapped, -unmapped.hashCode()));
        log.mapping().forEach(field -> salts.put(field.name(), field.column()));
        long to = ends.merge(new Lane(log.location(), lane), (long) count, Long::sum);
        wire.recorder().record(new Appended(log.location(), lane, to - count, to, salts));
        List<byte[]> records = LongStream.range(to - count, to)
                .mapToObj(position -> record(Cargo.id(lane, position), salts))
                .toList();
        long end = stores.log(seen, log).append(lane, records);
        if (end != to) {
            throw new IllegalStateException("Expected lane " + lane + " to end at " + to + "; found " + end);
        }
    }

    public boolean isAllInFiles(Table seen) {
        Source log = seen.source(Tables.LOG);
        LaneBounds rows = seen.source(Tables.ROWS).lanes();
        return rows.start().equals(rows.end()) && hasReached(log, log.lanes().start());
    }

    /** Whether these bounds of the log are at the end of all that was appended. */
    public boolean hasReached(Source log, LaneVector bounds) {
        return IntStream.range(0, bounds.size())
                .allMatch(lane -> bounds.get(lane) == ends.getOrDefault(new Lane(log.location(), lane), 0L));
    }

    private static byte[] record(long id, Map<String, Integer> salts) {
        Map<String, Long> values = new TreeMap<>();
        salts.forEach((key, salt) -> values.put(key, key.equals(Cargo.KEY) ? id : Cargo.value(id, salt)));
        return Json.write(values);
    }
}
