package io.fedcat.workers.publish;

import io.fedcat.engines.verify.AttachedRows;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.bad.Undecodable;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.SettingAside;
import io.fedcat.workers.keyed.Refusals;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps a publisher from showing a record whose row an attached table has. That is a bad record: it stops the log, or is set aside. */
final class AttachedRepeats {
    private static final String REASON = "an attached table has this very row";

    private final WorkerContext context;
    private final String source;
    private final Runnable onProgress;
    private final AttachedRows attached;

    AttachedRepeats(WorkerContext context, String source, Runnable onProgress) {
        this.context = context;
        this.source = source;
        this.onProgress = onProgress;
        this.attached = new AttachedRows(context.stores(), context::reportFailure);
    }

    void requireNone(Table table, List<LaneRange> ranges) {
        for (LaneRange range : ranges) {
            List<Origin> found = in(table, range);
            if (!found.isEmpty()) {
                throw new StoreException(
                        ("'%s' is not published, since the record at position %s of lane %s would show twice: %s. To go on without such records:"
                                        + " fedcat bad-records %s --set-aside. If rows may repeat, attach that table again with --replace --no-check")
                                .formatted(source, found.get(0).position(), range.lane(), REASON, table.name()));
            }
        }
    }

    /** Returns whether there were any. */
    boolean setAside(Table table, List<LaneRange> ranges, SettingAside bad) {
        Source log = table.source(source);
        boolean any = false;
        for (LaneRange range : ranges) {
            List<Origin> found = in(table, range);
            if (!found.isEmpty()) {
                any = true;
                new Refusals(log, bad)
                        .add(
                                found.stream().collect(Collectors.toMap(origin -> origin, origin -> REASON)),
                                taking -> read(table, range, taking, batch -> {}));
            }
        }
        return any;
    }

    private List<Origin> in(Table table, LaneRange range) {
        List<Origin> found = new ArrayList<>();
        if (range.length() > 0 && AttachedRows.areComparedIn(table)) {
            // A record that cannot be decoded is left to those who report it.
            read(
                    table,
                    range,
                    (lane, position, why, raw) -> true,
                    batch -> attached
                            .among(
                                    table,
                                    IntStream.range(0, batch.size())
                                            .mapToObj(row -> batch.row(row).values())
                                            .toList())
                            .stream()
                            .forEach(row -> found.add(batch.origin(row))));
        }
        return found;
    }

    private void read(Table table, LaneRange range, Undecodable asked, Consumer<Batch> action) {
        Source log = table.source(source);
        try (BatchReader batches = context.stores()
                .log(table, log)
                .batches(range, Projection.all(table, log).asking(asked))) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                action.accept(batch);
                onProgress.run();
            }
        }
    }
}
