package io.fedcat.workers.ingest;

import io.fedcat.client.Blocking;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.Limits;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.History;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.bad.Undecodable;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Debezium sends a column only under its name, so one that is added again gets the dropped one's field. Its mark hides only published
 * records. So a drop is followed by publishing all that may hold the old values.
 */
public final class EarlierChanges {
    /** It is longer than a dead publisher's claim usually lasts. */
    private static final Duration WITHOUT_PROGRESS = Duration.ofSeconds(15);

    /** A lane may go on with a tombstone or a transaction's marker, which are no rows. */
    private static final int FIRST_RECORDS = 16;

    private EarlierChanges() {}

    /** @throws CatalogException if their publishing stands still */
    public static void publish(WorkerContext context, Table table) {
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .forEach(log -> publish(context.withPatience(WITHOUT_PROGRESS), table, log));
    }

    /**
     * Whether a log has an unpublished change whose timestamp lies before a drop.
     * A clock that is off can only make the caller publish changes sooner, as a pool would have.
     */
    public static boolean precedeADrop(Stores stores, Table table, Instant droppedAt) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .anyMatch(log -> beginBefore(stores.log(table, log), table, log, droppedAt.toEpochMilli()));
    }

    /**
     * When a column of this name was dropped, or lost its field after it was renamed. It is empty unless the history still has that.
     * The history names no fields, so any drop or remap after such a rename counts.
     */
    public static Optional<Instant> lastDropOf(FedcatClient client, Table table, String column) {
        Optional<Long> lastFreedMs = Optional.empty();
        for (long before = table.schema().id() + 1; ; ) {
            List<History.Entry> page = Blocking.await(client.history(table.name(), before, Limits.PAGE_SIZE))
                    .entries();
            if (page.isEmpty()) {
                return Optional.empty();
            }
            for (int i = page.size() - 1; i >= 0; i--) {
                History.Entry entry = page.get(i);
                if (has(entry, ("drop " + column)::equals)) {
                    return Optional.of(timeOf(client, entry.clockMs()));
                }
                if (lastFreedMs.isEmpty()
                        && has(entry, edit -> edit.startsWith("drop ") || edit.startsWith("remap "))) {
                    lastFreedMs = Optional.of(entry.clockMs());
                }
                if (has(entry, edit -> edit.startsWith("rename " + column + " to "))) {
                    return lastFreedMs.map(clockMs -> timeOf(client, clockMs));
                }
            }
            before = page.get(0).version();
        }
    }

    private static boolean has(History.Entry entry, Predicate<String> edit) {
        return entry.changes().stream()
                .filter(change -> change.type().equals("alter"))
                .flatMap(change -> Stream.of(change.summary().split(", ", -1)))
                .anyMatch(edit);
    }

    private static Instant timeOf(FedcatClient client, long clockMs) {
        return Instant.now().minusMillis(Blocking.await(client.clock()).clockMs() - clockMs);
    }

    private static boolean beginBefore(LogStore store, Table table, Source log, long timeMs) {
        LaneVector published = log.lanes().end();
        LaneVector ends = store.ends(published.size());
        List<LaneRange> first = IntStream.range(0, published.size())
                .filter(lane -> ends.get(lane) > published.get(lane))
                .mapToObj(lane -> LaneRange.of(
                        lane, published.get(lane), Math.min(ends.get(lane), published.get(lane) + FIRST_RECORDS)))
                .toList();
        Projection timestamps = Projection.ofTimestamps(table, log).asking(Undecodable.PASS_OVER_MISFITS);
        try (RowReader records = BatchReader.concat(first, range -> store.batches(range, timestamps))
                .rows()) {
            return records.toList().stream()
                    .anyMatch(record -> record.get(0) instanceof Long sentAtMs && sentAtMs <= timeMs);
        }
    }

    private static void publish(WorkerContext context, Table table, Source log) {
        LaneVector ends = context.stores().log(table, log).ends(log.lanes().count());
        Map<Integer, Long> awaited =
                IntStream.range(0, log.lanes().count()).boxed().collect(Collectors.toMap(lane -> lane, ends::get));
        for (long left = unpublished(log, awaited); left > 0; ) {
            try {
                new TableLog(context, log.name()).awaitPublished(awaited, "the log has unpublished changes");
                return;
            } catch (CatalogException e) {
                long now = unpublished(new TableClient(context).table().source(log.name()), awaited);
                if (now >= left) {
                    throw e;
                }
                left = now;
            }
        }
    }

    private static long unpublished(Source log, Map<Integer, Long> ends) {
        return IntStream.range(0, log.lanes().count())
                .mapToLong(lane -> Math.max(
                        0, ends.getOrDefault(lane, 0L) - log.lanes().end().get(lane)))
                .sum();
    }
}
