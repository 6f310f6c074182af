package io.fedcat.harness.bench.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Has each held cut scanned on receipt, halfway through its hold and at the end. Cuts with the same content that arrive
 * within a tick share their scans, the later two of which are timed from the end of that tick.
 */
final class Holds {
    private static final long TICK_MS = 100;

    private record Content(int table, long changedAt) {}

    private final ReadingRoom room;
    private final long halfHold;
    private final Map<Content, Table> received = new ConcurrentHashMap<>();
    private final Set<Map<Content, Table>> open = Collections.newSetFromMap(new IdentityHashMap<>());

    Holds(ReadingRoom room) {
        this.room = room;
        this.halfHold = Timeline.seconds(room.settings().hold().forS() / 2);
        room.timer().scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, MILLISECONDS);
    }

    void hold(TablePlan plan, Table cut) {
        received.putIfAbsent(new Content(plan.number(), cut.changedAt()), cut);
    }

    /** Gives the holds that are still open their last scan. */
    synchronized void endAll() {
        tick();
        List.copyOf(open).forEach(this::end);
    }

    private synchronized void tick() {
        Map<Content, Table> batch = new HashMap<>();
        // A scan needs only the bounds, and a long hold of many schemas would fill the heap.
        received.keySet().forEach(content -> batch.put(content, boundsOf(requireNonNull(received.remove(content)))));
        if (!batch.isEmpty()) {
            open.add(batch);
            scan(batch);
            room.timer().schedule(() -> scan(batch), halfHold, NANOSECONDS);
            room.timer().schedule(() -> end(batch), 2 * halfHold, NANOSECONDS);
        }
    }

    private synchronized void scan(Map<Content, Table> batch) {
        if (open.contains(batch)) {
            batch.forEach((content, cut) -> room.scanner().accept(content.table, cut));
        }
    }

    private synchronized void end(Map<Content, Table> batch) {
        scan(batch);
        open.remove(batch);
    }

    private static Table boundsOf(Table cut) {
        List<Source> sources = cut.sources().stream()
                .map(source -> new Source(source.name(), source.kind(), "", 0, List.of(), source.bounds()))
                .toList();
        return new Table(
                cut.name(), cut.id(), cut.changedAt(), new Schema(cut.schema().id(), List.of()), sources);
    }
}
