package io.fedcat.workers.collect;

import static io.fedcat.client.Blocking.await;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * From where on in each lane of a source its rows have moved under each column's present fields. The catalog keeps no marks for rows that have
 * left, so an earlier one may read differently in its source than when it was copied.
 */
final class ColumnHistory {
    /** What a sound copy's value is to its source's. */
    enum Likeness {
        /** The column may have been remapped since. */
        ANY,
        /** It may have been added or widened since, so either may be null, and they need to be equal only as floats. */
        NEAR,
        EQUAL,
        /** As {@link #NEAR}, for a value halfway between two floats. Its text may have been rounded to either. */
        BETWEEN
    }

    private record Settled(LaneVector named, LaneVector set) {}

    private final List<Settled> columns;

    private ColumnHistory(List<Settled> columns) {
        this.columns = columns;
    }

    /** For rows that have all moved under the table's present schema. */
    static ColumnHistory unchanged(Table table) {
        return new ColumnHistory(
                Collections.nCopies(table.schema().columns().size(), new Settled(LaneVector.EMPTY, LaneVector.EMPTY)));
    }

    /**
     * The catalog forgets the history of a detached source. So the rows that moved before a remap may seem altered, and are then kept.
     *
     * @param last its fields by the ids of the columns, if they are known
     */
    static ColumnHistory ofDetached(Table table, Source source, Map<Integer, Field> last) {
        LaneVector all = source.lanes().start();
        return new ColumnHistory(table.schema().columns().stream()
                .map(column ->
                        new Settled(last.isEmpty() || last.containsKey(column.id()) ? LaneVector.EMPTY : all, all))
                .toList());
    }

    static ColumnHistory of(
            WorkerContext context, Table table, Source source, List<LaneRange> moved, Retention retention) {
        int count = table.schema().columns().size();
        long[] remappedAt = new long[count];
        long[] setAt = new long[count];
        for (Source any : table.sources()) {
            long attachedAt = any.mapping().stream()
                    .mapToLong(field -> field.choice().since())
                    .min()
                    .orElse(0);
            boolean mayHaveTheRows =
                    any.kind() == SourceKind.LOG ? any.name().equals(source.name()) : !any.showsAttachedTable();
            for (int column = 0; mayHaveTheRows && column < count; column++) {
                Field field = any.mapping().get(column);
                if (field.since() > attachedAt) {
                    // A log's mark covers records that move later, and any change of the schema may drop it once they
                    // have.
                    setAt[column] = source.kind() == SourceKind.LOG
                            ? table.schema().id()
                            : Math.max(setAt[column], field.since());
                }
                if (field.since() > attachedAt
                        && field.keptFrom() != null
                        && table.schema().columns().get(column).type() instanceof NestedType) {
                    // It may have gained inner fields, which its records had all along.
                    remappedAt[column] = Math.max(remappedAt[column], field.since());
                }
                if (field.choice().since() > attachedAt && field.choice().exposed()) {
                    remappedAt[column] =
                            Math.max(remappedAt[column], field.choice().since());
                }
            }
        }
        NavigableSet<Long> changes = new TreeSet<>();
        LongStream.concat(LongStream.of(remappedAt), LongStream.of(setAt)).forEach(changes::add);
        Map<Long, LaneVector> starts = new HashMap<>();
        for (long version : changes.tailSet(0L, false).descendingSet()) {
            LaneVector start = version <= retention.horizon()
                    ? startAtHorizon(table, source, retention)
                    : startAt(context, source, version);
            if (moved.stream().noneMatch(range -> range.length() > 0 && isBelow(start, range.lane(), range.from()))) {
                break;
            }
            starts.put(version, start);
        }
        return new ColumnHistory(IntStream.range(0, count)
                .mapToObj(column -> new Settled(
                        starts.getOrDefault(remappedAt[column], LaneVector.EMPTY),
                        starts.getOrDefault(setAt[column], LaneVector.EMPTY)))
                .toList());
    }

    /** Nothing says any more whether the rows below it moved before or after an earlier change. */
    private static LaneVector startAtHorizon(Table table, Source source, Retention retention) {
        return retention.stores().stream()
                .filter(store -> store.tableId() == table.id() && store.source().equals(source.name()))
                .map(Retention.Store::start)
                .reduce(LaneVector::lowest)
                .orElse(LaneVector.EMPTY);
    }

    private static LaneVector startAt(WorkerContext context, Source source, long version) {
        try {
            return await(context.client()
                            .cutAt(version, List.of(context.table()), context.name(), Duration.ofSeconds(1)))
                    .table()
                    .find(source.name())
                    .filter(same -> same.kind() == source.kind())
                    .map(same -> same.lanes().start())
                    .orElse(LaneVector.EMPTY);
        } catch (CatalogException e) {
            if (await(context.client().clock()).horizon() >= version) {
                throw new CopyCheck.Outdated();
            }
            throw new StoreException(
                    "could not read version %s, so '%s' is not freed before the horizon has passed it"
                            .formatted(version, source.name()),
                    e);
        }
    }

    int columns() {
        return columns.size();
    }

    Likeness likeness(int column, int lane, long position) {
        Settled from = columns.get(column);
        if (isBelow(from.named(), lane, position)) {
            return Likeness.ANY;
        }
        return isBelow(from.set(), lane, position) ? Likeness.NEAR : Likeness.EQUAL;
    }

    private static boolean isBelow(LaneVector start, int lane, long position) {
        return lane < start.size() && position < start.get(lane);
    }
}
