package io.fedcat.workers.ingest;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.JsonRecords;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.publish.Joining;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.Patience;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds a user's rows to a log or a row store, whether or not any worker is running. One thread at a time may use it. */
public final class Ingester {
    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;
    private long ingested;

    public Ingester(WorkerContext context, String source) {
        this(context, source, 0);
    }

    /** @param ingested how many rows of the input come before the first that this instance is given */
    Ingester(WorkerContext context, String source, long ingested) {
        this.ingested = ingested;
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
    }

    /**
     * Adds rows, and returns once every later cut shows them. A row store takes them in one commit. A log takes them
     * lane by lane, so a failure may leave some of them there, to be published later.
     *
     * @param rows values by column name
     * @throws CatalogException if a row does not fit the schema, and then none was written
     */
    public void write(List<? extends Map<String, ?>> rows) {
        write(rows, () -> {});
    }

    /** @param beforeAppend runs once the rows are known to fit, before any of them reaches a log */
    void write(List<? extends Map<String, ?>> rows, Runnable beforeAppend) {
        Table table = catalog.table();
        Batch batch = new Batch(rows, ingested + 1);
        switch (table.source(source).kind()) {
            case LOG -> {
                Map<Integer, Long> ends = append(batch, table, beforeAppend);
                ingested += rows.size();
                awaitPublished(ends);
            }
            case ROWS -> {
                RowWriter.untilSaved(context, () -> insert(batch, catalog.table()));
                ingested += rows.size();
            }
            case FILES ->
                throw ErrorCode.WRONG_SOURCE_KIND.exception(
                        "expected a log or a row store to ingest into; '%s' is a file store", source);
        }
    }

    /** How many rows are known to have been written, also after a failure. */
    public long ingested() {
        return ingested;
    }

    /** Returns once every later cut shows all that the log holds now. */
    void awaitAllPublished() {
        Table table = catalog.table();
        Source log = table.source(source);
        LaneVector logEnds = context.stores().log(table, log).ends(log.lanes().count());
        Map<Integer, Long> ends = new HashMap<>();
        IntStream.range(0, log.lanes().count()).forEach(lane -> ends.put(lane, logEnds.get(lane)));
        awaitPublished(ends);
    }

    /** Returns the new end of each lane that was appended to. */
    private Map<Integer, Long> append(Batch batch, Table table, Runnable beforeAppend) {
        Source log = table.source(source);
        LogStore store = context.stores().log(table, log);
        JsonRecords records = new JsonRecords(Projection.all(table, log));
        // So that no row is appended that could not be published.
        Joining.join(context, table, log);
        store.check(log.lanes());
        Map<Integer, Long> ends = new HashMap<>();
        Map<Integer, List<List<@Nullable Object>>> rowsByLane =
                batch.byLane(table.schema(), log.lanes().count());
        beforeAppend.run();
        try {
            rowsByLane.forEach((lane, rows) -> ends.put(
                    lane, store.append(lane, rows.stream().map(records::encode).toList())));
        } catch (StoreException e) {
            throw new StoreException(
                    "some of the rows %d to %d may be in '%s'"
                            .formatted(
                                    batch.firstNumber(), ingested + batch.rows().size(), source),
                    e);
        }
        return ends;
    }

    /** Acts as one more publisher: it stands by if another is running, and takes over if that one dies. */
    private void awaitPublished(Map<Integer, Long> ends) {
        Patience patience = new Patience(context.patience());
        try (Publisher publisher = new Publisher(context, source, Publisher.DEFAULT_EVERY)) {
            do {
                publisher.round();
                Table table = catalog.table();
                Source log = table.source(source);
                if (ends.entrySet().removeIf(end -> log.lanes().end().get(end.getKey()) >= end.getValue())) {
                    // A log that was just truncated gives new records positions that already count as published.
                    context.stores().log(table, log).check(log.lanes());
                }
            } while (!ends.isEmpty() && patience.pause());
        } catch (CatalogException | UnknownOutcomeException e) {
            throw unpublished(String.valueOf(e.getMessage()));
        }
        if (!ends.isEmpty()) {
            throw unpublished("the holder of its write claim does not publish them");
        }
    }

    private CatalogException unpublished(String why) {
        return ErrorCode.UNAVAILABLE.exception(
                "the rows are in '%s', so do not ingest them again. They will show once they are published (%s)",
                source, why);
    }

    private Optional<Problem> insert(Batch batch, Table table) {
        Source target = table.source(source);
        Map<Integer, List<List<@Nullable Object>>> rowsByLane =
                batch.byLane(table.schema(), target.lanes().count());
        if (rowsByLane.isEmpty()) {
            return Optional.empty();
        }
        Projection columns = Projection.all(table, target);
        try (RowWriter writer = RowWriter.await(context, table, source, rowsByLane.keySet())) {
            List<LaneRange> staged = new ArrayList<>();
            rowsByLane.forEach((lane, rows) -> staged.add(writer.append(lane, born(writer, lane, rows), columns)));
            String what = batch.rows().size() + " new rows";
            writer.turn().report(Step.STAGED, batch.rows().size(), what);
            Publish publish = new Publish(table.name(), source, writer.turn().token(), columns.schemaId(), staged);
            return writer.turn().commit(List.of(publish), batch.rows().size(), what);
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
