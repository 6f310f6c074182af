package io.fedcat.workers.salvage;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.TableClient;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Puts a row store that has lost writes, or has damaged rows, back into service with the rows that it still has. This gives
 * data up for good, so only an operator starts it.
 */
public final class Salvager {
    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;

    public Salvager(WorkerContext context, String source) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
    }

    /** Reads the whole store, and returns the lanes that cannot be read, each with the reason. It changes nothing. */
    public SortedMap<Integer, String> findBrokenLanes() {
        SortedMap<Integer, String> broken = new TreeMap<>();
        int lanes = catalog.table().source(source).lanes().count();
        for (int lane = 0; lane < lanes; lane++) {
            try {
                scan(catalog.table(), lane);
            } catch (MissingDataException e) {
                broken.put(lane, String.valueOf(e.getMessage()));
            }
        }
        return broken;
    }

    /**
     * Commits a revision with what is left of a lane, and returns how many positions were given up.
     *
     * @param keepLastWrite see {@link RowStore#salvage}
     */
    public long salvage(int lane, boolean keepLastWrite) {
        AtomicLong givenUp = new AtomicLong();
        RowWriter.untilSaved(context, () -> {
            try (RowWriter writer = RowWriter.await(context, catalog.table(), source, List.of(lane))) {
                givenUp.set(writer.salvage(lane, keepLastWrite));
                Table table = writer.table();
                LaneRange shown = LaneRange.shownBy(writer.source(), lane);
                // A publish and not a correction, since a hand-off that was copied before the loss has the better rows.
                Publish noRows = new Publish(
                        table.name(),
                        source,
                        writer.turn().token(),
                        table.schema().id(),
                        List.of(shown.onFrom(shown.to())));
                return writer.turn().commit(List.of(noRows), givenUp.get(), "salvaged lane " + lane);
            }
        });
        return givenUp.get();
    }

    private void scan(Table table, int lane) {
        Source rows = table.source(source);
        RowStore store = context.stores().rows(table, rows);
        LaneRange rest = LaneRange.shownBy(rows, lane);
        store.requireRevision(lane, rest.revision());
        while (rest.length() > 0) {
            try (RowReader reader = store.read(rest, Projection.all(table, rows))) {
                while (reader.next() != null) {
                    // Reading a row checks it.
                }
                return;
            } catch (MisfitException soundButOfAnotherType) {
                rest = rest.onFrom(soundButOfAnotherType.position() + 1);
            }
        }
    }
}
