package io.fedcat.workers.publish;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.RoundedException;
import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Floats;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Undecodable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps a record from being published if a {@code float} column would round a number of its writer's schema. Readers cannot refuse it,
 * since earlier releases have published such records, and a published value stays rounded even after its column is widened.
 */
public final class FloatScreen implements Undecodable {
    private FloatScreen() {}

    /** For whoever publishes ranges without a publisher. It fails at the first such record. */
    public static void require(LogStore store, Table table, Source log, List<LaneRange> ranges) {
        if (isNeeded(store, table)) {
            Projection floats = columns(table, log);
            ranges.forEach(range -> read(store.batches(range, floats)));
        }
    }

    /**
     * For whoever is about to read a column from another field, of records that no publisher will see again.
     *
     * @throws RoundedException for the first that the log shows
     */
    public static void requireOfField(Stores stores, Table table, Source log, Column column, String field) {
        if (Floats.areIn(column.type()) && stores.log(table, log).hasSchemas()) {
            Projection remapped = Projection.inFields(
                            table, log, List.of(column), List.of(new Field(column.id(), field, Long.MAX_VALUE, true)))
                    .asking(new FloatScreen());
            IntStream.range(0, log.lanes().count())
                    .mapToObj(lane -> LaneRange.shownBy(log, lane))
                    .filter(range -> range.length() > 0)
                    .forEach(range -> read(stores.log(table, log).batches(range, remapped)));
        }
    }

    static boolean isNeeded(LogStore store, Table table) {
        return !floatsOf(table).isEmpty() && store.hasSchemas();
    }

    static Projection columns(Table table, Source log) {
        return Projection.of(table, log, floatsOf(table)).asking(new FloatScreen());
    }

    static void read(BatchReader rows) {
        try (rows) {
            while (rows.next() != null) {
                // Only a failure is of interest.
            }
        }
    }

    @Override
    public boolean refusesRounding() {
        return true;
    }

    @Override
    public boolean passesOver(int lane, long position, StoreException why, Supplier<RawRecord> raw) {
        return why instanceof MisfitException
                && !(why instanceof RoundedException)
                && !SchemaAwaitedException.isBehind(why);
    }

    private static List<Column> floatsOf(Table table) {
        return table.schema().columns().stream()
                .filter(column -> Floats.areIn(column.type()))
                .toList();
    }
}
