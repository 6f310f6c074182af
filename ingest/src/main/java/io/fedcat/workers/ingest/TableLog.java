package io.fedcat.workers.ingest;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.JsonRecords;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.Stamp;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.Patience;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Joining;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A table's log, as an ingest uses it. Each call goes to wherever the table has the log at that moment. */
final class TableLog {
    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;

    TableLog(WorkerContext context, String source) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
    }

    /** Gives the store, once it is known that rows which are appended to it can be published. */
    LogStore checked(Table table) {
        Source log = table.source(source);
        LogStore store = context.stores().log(table, log);
        Joining.join(context, table, log);
        store.check(log.lanes());
        store.retentionRisk().ifPresent(risk -> {
            throw new StoreException(risk);
        });
        return store;
    }

    /** Over how many lanes a batch may be dealt. */
    int writableLanes(Table table) {
        Source log = table.source(source);
        return context.stores().log(table, log).writableLanes(log.lanes().count());
    }

    /** Turns rows into records that are stamped with their batch. */
    Map<Integer, List<byte[]>> encode(Map<Integer, List<List<@Nullable Object>>> rowsByLane, Table table, UUID batch) {
        JsonRecords format = new JsonRecords(Projection.all(table, table.source(source)));
        Stamp stamp = Stamp.of(table, batch);
        Map<Integer, List<byte[]>> records = new TreeMap<>();
        rowsByLane.forEach((lane, rows) -> records.put(
                lane, rows.stream().map(row -> format.encode(row, stamp)).toList()));
        return records;
    }

    /**
     * Acts as one more publisher: it stands by if another is running, and takes over if that one dies.
     *
     * @param advice what to tell the user if the positions are not published in time
     * @return the table, once it has published these positions
     */
    Table awaitPublished(Map<Integer, Long> ends, String advice) {
        Patience patience = new Patience(context.patience());
        Map<Integer, Long> awaited = new HashMap<>(ends);
        String why = "the holder of its write claim does not publish them, or another producer has a transaction open";
        try (Publisher publisher =
                new Publisher(context.withSegmenting(Segmenting.NEVER), source, Publisher.DEFAULT_EVERY)) {
            do {
                publisher.round();
                Table table = catalog.table();
                Source log = table.source(source);
                LaneVector published = log.lanes().end();
                if (awaited.entrySet()
                        .removeIf(end ->
                                end.getKey() < published.size() && published.get(end.getKey()) >= end.getValue())) {
                    // A log that was just truncated gives new records positions that already count as published.
                    context.stores().log(table, log).check(log.lanes());
                }
                if (awaited.isEmpty()) {
                    return table;
                }
            } while (patience.pause());
        } catch (CatalogException | UnknownOutcomeException e) {
            why = String.valueOf(e.getMessage());
        }
        throw ErrorCode.UNAVAILABLE.exception("%s. They will show once they are published (%s)", advice, why);
    }

    /**
     * Checks that each lane has a record of the batch just before its end. Published ends do not prove whose rows they are:
     * the log may have been relocated to a copy that lacks the batch, and others may have filled its positions.
     */
    void requireBatch(Table table, UUID batch, Map<Integer, Long> ends) {
        Source log = table.source(source);
        List<LaneRange> last = ends.entrySet().stream()
                .map(end -> range(log, end.getKey(), end.getValue() - 1).upTo(end.getValue()))
                .toList();
        Function<LaneRange, RowReader> reader = stampReader(table, last);
        for (LaneRange range : last) {
            if (rangeOf(batch, range, reader).isEmpty()) {
                throw new StoreException(
                        ("expected the ingest's own record at position %d of lane %d of '%s'; found another. The log was"
                                        + " replaced by a copy that lacks some of the rows")
                                .formatted(range.from(), range.lane(), source));
            }
        }
    }

    /** Returns once every later cut shows all that the writer has appended, or ever will. */
    void fenceAndPublish(UUID writer, int lanes) {
        Table table = catalog.table();
        Source log = table.source(source);
        LogStore store = context.stores().log(table, log);
        store.check(log.lanes());
        int count = Math.max(0, Math.min(lanes, log.lanes().count()));
        LaneVector logEnds = store.fence(writer, count);
        Map<Integer, Long> ends = new HashMap<>();
        IntStream.range(0, count).forEach(lane -> ends.put(lane, logEnds.get(lane)));
        awaitPublished(ends, "an earlier ingest's rows may be in '%s'".formatted(source));
    }

    /**
     * Where the lanes that have published records of the batch have them. A lane has all of its part of a batch, or none.
     *
     * @param from where to begin looking, by lane
     * @throws MissingDataException if the log no longer has the records
     */
    List<LaneRange> rangesOf(UUID batch, Map<Integer, Long> from) {
        Table table = catalog.table();
        Source log = table.source(source);
        Function<LaneRange, RowReader> reader = stampReader(table, List.of());
        return new TreeMap<>(from)
                .entrySet().stream()
                        .flatMap(start -> rangeOf(batch, range(log, start.getKey(), start.getValue()), reader).stream())
                        .toList();
    }

    private Function<LaneRange, RowReader> stampReader(Table table, List<LaneRange> prefetched) {
        Source log = table.source(source);
        return context.stores()
                .log(table, log)
                .prefetch(prefetched, Projection.ofStamp(table, log))
                .andThen(BatchReader::rows);
    }

    /** All that a lane has published from a position on, whether or not it has been handed off. */
    private static LaneRange range(Source log, int lane, long from) {
        if (lane < 0
                || lane >= log.lanes().count()
                || from < 0
                || from > log.lanes().end().get(lane)) {
            throw new MissingDataException("'%s' has not published lane %d up to %d".formatted(log.name(), lane, from));
        }
        return new LaneRange(
                lane, from, log.lanes().end().get(lane), log.lanes().revisionOf(lane));
    }

    private static Optional<LaneRange> rangeOf(UUID batch, LaneRange range, Function<LaneRange, RowReader> reader) {
        LongSummaryStatistics found = new LongSummaryStatistics();
        for (LaneRange rest = range; rest.length() > 0; ) {
            try (RowReader records = reader.apply(rest)) {
                for (Row record = records.next(); record != null; record = records.next()) {
                    if (record.get(0) instanceof String text && new Stamp(text).isOf(batch)) {
                        found.accept(record.position());
                    }
                }
                break;
            } catch (MisfitException anotherProducers) {
                rest = rest.onFrom(anotherProducers.position() + 1);
            }
        }
        return found.getCount() == 0
                ? Optional.empty()
                : Optional.of(LaneRange.of(range.lane(), found.getMin(), found.getMax() + 1));
    }
}
