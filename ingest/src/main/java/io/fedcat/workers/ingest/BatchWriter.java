package io.fedcat.workers.ingest;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogWriter;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes the batches of one run, so that its note always says what a later run must know. */
final class BatchWriter implements AutoCloseable {
    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;
    private final TableLog log;
    private HeldNote held;
    private @Nullable Opened opened;
    private boolean changedTable;
    private boolean postedInRowStore;

    private record Opened(UUID name, LogStore store, LogWriter writer) {}

    /** @param held a note that is settled */
    BatchWriter(WorkerContext context, String source, HeldNote held) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
        this.log = new TableLog(context, source);
        this.held = held;
    }

    HeldNote held() {
        return held;
    }

    /** Whether it has saved rows, or tried to append some. */
    boolean changedTable() {
        return changedTable;
    }

    /**
     * Writes what the source lacks of the batch after those that are done, and returns once every later cut shows it.
     *
     * @param digests of the input up to its end
     * @return how many of its rows an earlier run had written
     */
    long write(Batch batch, Digests digests) {
        Table table = catalog.table();
        if (table.source(source).kind() == SourceKind.LOG) {
            return append(batch, digests, table);
        }
        insert(batch, digests, table.schema());
        return 0;
    }

    @Override
    public void close() {
        if (opened != null) {
            opened.writer().close();
            opened = null;
        }
    }

    /** The note and the rows are one commit, so nothing is ever pending. */
    private void insert(Batch batch, Digests digests, Schema schema) {
        AtomicReference<HeldNote> next = new AtomicReference<>(held);
        new Ingester(context, source).insert(batch, publish -> {
            IngestNote says = held.says();
            if (!postedInRowStore) {
                // Only here, since staging has shown that the store is the right one.
                Table table = catalog.table();
                new Copies(context, table, table.source(source)).post(UUID.randomUUID(), says.beginning());
                postedInRowStore = true;
            }
            IngestNote done = says.tracing(batch, schema)
                    .withDone(digests)
                    .withTarget(says.wroteNothing() ? says.target().firstStagedUnder(publish.token()) : says.target());
            HeldNote.Step step = held.step(done, publish.ranges());
            next.set(step.after());
            return step.changes();
        });
        changedTable = true;
        held = Objects.requireNonNull(next.get());
    }

    private long append(Batch batch, Digests digests, Table table) {
        Source target = table.source(source);
        Pending earlier = held.says().pending();
        int laneCount = earlier == null ? log.writableLanes(table) : earlier.laneCount();
        List<Integer> found = earlier == null ? List.of() : earlier.found();
        Map<Integer, List<List<@Nullable Object>>> rowsByLane = batch.byLane(table.schema(), laneCount);
        long dealing = batch.dealing(table.schema(), laneCount);
        if (earlier != null && earlier.dealing() != dealing) {
            throw Refusals.inDoubt(held.says(), "its keys have since changed their type, and go to other lanes");
        }
        found.forEach(rowsByLane::remove);
        UUID id = UUID.randomUUID();
        Map<Integer, List<byte[]>> records = log.encode(rowsByLane, table, id);

        // The writer is opened before the note names it. One that opened after its fence could still append.
        Opened before = opened;
        Opened writer = writerOf(log.checked(table));
        Map<Integer, Long> from = new TreeMap<>();
        // The published ends, because a log's own could be past the positions that the batch gets in a copy of it.
        records.keySet().forEach(lane -> from.put(lane, target.lanes().end().get(lane)));
        held = held.set(held.says()
                .tracing(batch, table.schema())
                .withPending(new Pending(digests, writer.name(), id, laneCount, dealing, from, found, false)));
        if (!writer.equals(before)) {
            new Copies(context, table, target).post(writer.name(), held.says().beginning());
        }
        long rows = records.values().stream().mapToLong(List::size).sum();
        context.report(Step.NOTED, source, rows, "batch " + id);

        changedTable = true;
        Map<Integer, Long> ends;
        try {
            ends = writer.writer().append(records);
        } catch (StoreException e) {
            throw batch.mayBeIn(source, e);
        }
        log.requireBatch(log.awaitPublished(ends, "the rows are in '%s'".formatted(source)), id, ends);
        held = held.set(
                held.says().withDone(digests),
                from.entrySet().stream()
                        .map(start -> LaneRange.of(
                                start.getKey(), start.getValue(), Objects.requireNonNull(ends.get(start.getKey()))))
                        .toList());
        return batch.rows().size() - rows;
    }

    /** The store is another one after a relocation, or a change of its credentials. */
    private Opened writerOf(LogStore store) {
        if (opened == null || !opened.store().equals(store)) {
            close();
            UUID name = UUID.randomUUID();
            opened = new Opened(name, store, store.open(name));
        }
        return opened;
    }
}
