package io.fedcat.workers.ingest;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.AttachedRows;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds a user's rows to a log or a row store, whether or not any worker is running. It keeps no note, so rows that are written
 * again after a failure may be doubled; see {@link ResumableIngest}. One thread at a time may use it.
 */
public final class Ingester {
    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;
    private final TableLog log;
    private long ingested;

    public Ingester(WorkerContext context, String source) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
        this.log = new TableLog(context, source);
    }

    /**
     * Adds rows, and returns once every later cut shows them. A row store takes them in one commit. A log takes them
     * lane by lane, so a failure may leave some of them there, to be published later.
     *
     * @param rows values by column name
     * @throws CatalogException if a row does not fit the schema, and then none was written
     */
    public void write(List<? extends Map<String, ?>> rows) {
        Table table = catalog.table();
        Batch batch = new Batch(rows, 0, ingested);
        batch.requireNew(AttachedRows.of(context.stores(), table), table.schema());
        switch (table.source(source).kind()) {
            case LOG -> append(batch, table);
            case ROWS -> {
                insert(batch, publish -> List.of());
                ingested += rows.size();
            }
            case FILES -> throw notForFiles(source);
        }
    }

    /** How many rows are known to have been written, also after a failure. */
    public long ingested() {
        return ingested;
    }

    static CatalogException notForFiles(String source) {
        return ErrorCode.WRONG_SOURCE_KIND.exception(
                "expected a log or a row store to ingest into; '%s' is a file store", source);
    }

    /** @param alongside gives the commit's other changes, for the one that publishes the rows */
    void insert(Batch batch, Function<Publish, List<Change>> alongside) {
        RowWriter.untilSaved(context, () -> tryInsert(batch, catalog.table(), alongside));
    }

    private void append(Batch batch, Table table) {
        Source target = table.source(source);
        UUID id = UUID.randomUUID();
        LogStore store = log.checked(table);
        Map<Integer, List<byte[]>> records =
                log.encode(batch.byLane(table.schema(), log.writableLanes(table)), table, id);
        Map<Integer, Long> ends = new HashMap<>();
        try {
            records.forEach((lane, own) -> ends.put(lane, store.append(lane, own)));
        } catch (StoreException e) {
            throw batch.mayBeIn(source, e);
        }
        ingested += batch.rows().size();
        Table after = log.awaitPublished(ends, "the rows are in '%s', so do not ingest them again".formatted(source));
        // With no note to hold the collector back, the records may be gone. So they are read only if there is cause.
        if (!after.source(source).location().equals(target.location())) {
            log.requireBatch(after, id, ends);
        }
    }

    private Optional<Problem> tryInsert(Batch batch, Table table, Function<Publish, List<Change>> alongside) {
        Source target = table.source(source);
        Map<Integer, List<List<@Nullable Object>>> rowsByLane =
                batch.byLane(table.schema(), target.lanes().count());
        if (rowsByLane.isEmpty()) {
            return Optional.empty();
        }
        Projection columns = Projection.all(table, target);
        try (RowWriter writer = RowWriter.await(context, table, source, rowsByLane.keySet())) {
            Map<Integer, List<Row>> born = new TreeMap<>();
            rowsByLane.forEach((lane, rows) -> born.put(lane, born(writer, lane, rows)));
            List<LaneRange> staged = writer.append(born, columns);
            String what = batch.rows().size() + " new rows";
            writer.turn().report(Step.STAGED, batch.rows().size(), what);
            Publish publish = new Publish(table.name(), source, writer.turn().token(), columns.schemaId(), staged);
            List<Change> changes = new ArrayList<>(List.of(publish));
            changes.addAll(alongside.apply(publish));
            return writer.turn().commit(changes, batch.rows().size(), what);
        }
    }

    /** Rows whose origins are the next positions of a lane. */
    private List<Row> born(RowWriter writer, int lane, List<List<@Nullable Object>> rows) {
        long end = writer.source().lanes().end().get(lane);
        return IntStream.range(0, rows.size())
                .mapToObj(i -> new Row(new Origin(source, lane, end + i), end + i, rows.get(i)))
                .toList();
    }
}
