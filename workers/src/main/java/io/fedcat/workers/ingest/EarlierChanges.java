package io.fedcat.workers.ingest;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Debezium sends a column only under its name, so one that is added again gets the dropped one's field. Its mark hides only published
 * records. So a drop is followed by publishing all that may hold the old values.
 */
public final class EarlierChanges {
    /** It is longer than a dead publisher's claim usually lasts. */
    private static final Duration WITHOUT_PROGRESS = Duration.ofSeconds(15);

    private EarlierChanges() {}

    /** @throws CatalogException if their publishing stands still */
    public static void publish(WorkerContext context, Table table) {
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .forEach(log -> publish(context.withPatience(WITHOUT_PROGRESS), table, log));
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
