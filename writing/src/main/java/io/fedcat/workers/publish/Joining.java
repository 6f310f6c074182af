package io.fedcat.workers.publish;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogErrors;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** What must come before a table publishes from a log, which other tables' collectors may be trimming. */
public final class Joining {
    private Joining() {}

    /**
     * Makes the log keep all that the table has yet to publish.
     *
     * @throws MissingDataException if it has already let some of that go
     */
    public static void join(WorkerContext context, Table table, Source log) {
        if (table.restoredAt() > 0) {
            // The catalog refuses this in quarantine, when the log may be a living catalog's. A log takes records from
            // anyone.
            new TableClient(context).retention();
            context.stores().takeOverIfRestored(table, log);
        }
        LaneVector floor = context.stores()
                .join(
                        table,
                        log,
                        table.schema().id(),
                        () -> !new TableClient(context).clock().isInherited(table));
        noteAttachment(context, table, log);
        if (laneBelow(floor, log).isEmpty()) {
            return;
        }
        // After a long pause it may be only our cut that is behind.
        Source now = new TableClient(context).table().source(log.name());
        laneBelow(floor, now).ifPresent(lane -> {
            throw new LogErrors(Tenancy.of(table, now))
                    .deleted(lane, now.lanes().end().get(lane), floor.get(lane));
        });
    }

    /**
     * Has a log joined in the background, together with others, for as long as this process watches it. Its publisher may then sleep from the start.
     *
     * @param needsPublisher is called if only {@link #join} can do it, perhaps at once. It must not block.
     */
    public static void keepJoined(Stores stores, Clock clock, Table table, Source log, Runnable needsPublisher) {
        // A restored table may be in quarantine, and must take its log over.
        if (clock.isInherited(table) || table.restoredAt() > 0) {
            needsPublisher.run();
            return;
        }
        Tenancy tenancy = Tenancy.of(table, log);
        long schemaId = table.schema().id();
        String source = log.name();
        // A publisher that is at work has joined already, perhaps on a board that has been lost since.
        Runnable rejoin = () -> {
            stores.watches().doubtHold(tenancy.table(), source);
            needsPublisher.run();
        };
        stores.watches().accompany(table.name(), source, () -> stores.keepJoined(tenancy, schemaId, rejoin));
    }

    private static void noteAttachment(WorkerContext context, Table table, Source log) {
        LaneVector start = log.lanes().start();
        if (IntStream.range(0, start.size())
                        .anyMatch(lane -> start.get(lane) > 0 && log.lanes().revisionOf(lane) == 0)
                && start.equals(Tenancy.of(table, log).attachedAt(new TableClient(context).retention()))) {
            context.stores().log(table, log).proofs().noteAttachedAt(start);
        }
    }

    private static OptionalInt laneBelow(LaneVector floor, Source log) {
        return IntStream.range(0, Math.min(floor.size(), log.lanes().count()))
                .filter(lane -> log.lanes().end().get(lane) < floor.get(lane))
                .findFirst();
    }
}
