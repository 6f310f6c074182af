package io.fedcat.workers.keyed;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.GraveFiles;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.NotedDelete;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.row.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a plain table has {@linkplain PlainDeletes noted}: its deletes, and marks that say how those stand to its rows once the log has
 * been trimmed. An earlier release takes such a mark for the delete of a key that no row has.
 */
final class DeleteNotes {
    /** In place of a position, for a row that copies none. */
    private static final long INSERTED = -1;

    /** The lanes' published ends before a round, which took one lane up to a position. */
    private record Round(Map<Integer, Long> ends, long upTo) {}

    private record Lane(long log, int number) {}

    private final Table table;
    private final Map<Key, List<NotedDelete>> deletes = new HashMap<>();
    private final Map<Key, List<Grave>> marks = new HashMap<>();

    /** By lane and first position. */
    private final Map<Lane, NavigableMap<Long, Round>> rounds = new HashMap<>();

    /** @param count whether they do. If not, it reads none. */
    DeleteNotes(Stores stores, Table table, boolean count) {
        this.table = table;
        if (!count) {
            return;
        }
        Map<Key, Map<Integer, Long>> endsOfRounds = new HashMap<>();
        forEach(stores, table, (key, grave) -> {
            Order order = grave.order();
            if (Mark.ROUND.has(key)) {
                Map<Integer, Long> ends = endsOfRounds.computeIfAbsent(key, unseen -> new HashMap<>());
                ends.put(grave.lane(), order.at(1));
                if (order.at(2) > order.at(1)) {
                    rounds.computeIfAbsent(new Lane(order.at(0), grave.lane()), unseen -> new TreeMap<>())
                            .put(order.at(1), new Round(ends, order.at(2)));
                }
            } else if (grave.kind() == Grave.Kind.MARK) {
                marks.computeIfAbsent(key, unseen -> new ArrayList<>(1)).add(grave);
            } else if (table.sources().stream().noneMatch(log -> isUnpublished(NotedDelete.in(grave), log))) {
                deletes.computeIfAbsent(key, unseen -> new ArrayList<>(1)).add(NotedDelete.in(grave));
            }
        });
    }

    private static void forEach(Stores stores, Table table, BiConsumer<Key, Grave> action) {
        for (DeadFile file : PlainDeletes.filesOf(table)) {
            GraveFiles.of(stores, table).store().readGraves(file, NotedDelete.ORDER_BY.size(), (key, grave) -> {
                if (grave.order().isKnown()) {
                    action.accept(key, grave);
                }
            });
        }
    }

    /** Notes where each lane ends when the table is made plain. */
    static void addBeginning(Graves notes, Table plain) {
        notes.add(Mark.TABLE, new Grave(Grave.Kind.MARK, Order.NONE));
        for (Source log : plain.sources()) {
            for (int lane = 0;
                    log.kind() == SourceKind.LOG && lane < log.lanes().count();
                    lane++) {
                add(
                        notes,
                        Mark.TABLE,
                        lane,
                        log.name().hashCode(),
                        log.lanes().end().get(lane) - 1,
                        plain.edits().written());
            }
        }
    }

    /** Notes that these ranges came after all that the log has published. */
    static void addRound(Graves notes, Source log, List<LaneRange> ranges) {
        LaneVector end = log.lanes().end();
        Map<Integer, Long> upTo = ranges.stream().collect(Collectors.toMap(LaneRange::lane, LaneRange::to, Math::max));
        long sum = IntStream.range(0, end.size()).mapToLong(end::get).sum();
        for (int lane = 0; lane < end.size(); lane++) {
            add(
                    notes,
                    Mark.ROUND.of(((long) log.name().hashCode() << Integer.SIZE) + sum),
                    lane,
                    log.name().hashCode(),
                    end.get(lane),
                    upTo.getOrDefault(lane, 0L));
        }
    }

    /** Notes that a record of another lane came before a delete of the same round. */
    static void addEarlier(Graves notes, Key key, Origin record, Origin delete) {
        add(notes, earlierOf(key, record), record.lane(), record.position(), delete.lane(), delete.position());
    }

    /** @param value what a tombstone has in that column alone */
    static void addOrder(Graves notes, Key key, Origin tombstone, Column column, Order value) {
        add(
                notes,
                orderOf(key, tombstone.lane(), tombstone.position(), column),
                0,
                value.isKnown() ? 1 : 0,
                value.first(),
                0);
    }

    /**
     * @param replaced the row that a statement has updated, or null if the key's row is new
     * @param keepsItsOrder whether both have the same in the columns by which the table remembers its deletes
     */
    static void addWritten(Graves notes, Key key, Origin row, @Nullable Origin replaced, boolean keepsItsOrder) {
        Origin from = replaced == null ? new Origin("", 0, INSERTED) : replaced;
        add(notes, writtenOf(key, row), from.lane(), from.source().hashCode(), from.position(), keepsItsOrder ? 1 : 0);
    }

    /** Those of the published records, by key. */
    Map<Key, List<NotedDelete>> deletes() {
        return deletes;
    }

    boolean isADelete(Key key, Origin row) {
        return deletes.getOrDefault(key, List.of()).stream().anyMatch(delete -> delete.isAt(row));
    }

    /** Whether the table has noted its deletes since it was made plain. */
    boolean haveBegun() {
        return marks.containsKey(Mark.TABLE);
    }

    boolean wasThereWhenKeyed(Origin origin) {
        return keyedThrough().anyMatch(last -> last.follows(origin));
    }

    /** Whether it is known to be a record's row that no publisher has judged. */
    boolean arrivedWhilePlain(Origin row) {
        return !wasThereWhenKeyed(row)
                && keyedThrough().anyMatch(last -> last.log() == row.source().hashCode());
    }

    /** The row that statements have made this one of since its key's first delete, or itself. */
    Origin rootOf(Key key, Origin row) {
        return followed(key, row, any -> true);
    }

    private Origin followed(Key key, Origin row, Predicate<Grave> counts) {
        Origin root = row;
        for (Optional<Origin> earlier = replacedBy(key, row, counts);
                earlier.isPresent();
                earlier = replacedBy(key, root, counts)) {
            root = earlier.get();
        }
        return root;
    }

    /** Likewise, as far back as they have kept its order. */
    Origin rootOfItsOrder(Key key, Origin row) {
        return followed(key, row, mark -> mark.order().at(2) == 1);
    }

    /** Whether a statement is known to have inserted it, or its root, after one of its key's deletes. */
    boolean wasInserted(Key key, Origin row) {
        return written(key, rootOf(key, row))
                .filter(mark -> mark.order().at(1) == INSERTED)
                .isPresent();
    }

    /** It is empty if the tombstone may have had an order in the table's columns that was not noted. */
    Optional<Order> orderOf(Key key, NotedDelete tombstone) {
        List<Column> columns = table.schema().orderColumns();
        List<Order> noted = columns.stream()
                .flatMap(column -> marksOf(orderOf(key, tombstone.lane(), tombstone.position(), column))
                        .limit(1))
                .map(Grave::order)
                .toList();
        if (noted.size() < columns.size()) {
            return table.sources().stream()
                            .anyMatch(log -> log.kind() == SourceKind.LOG
                                    && PlainDeletes.columnsOfTombstones(table, log)
                                            .containsAll(columns))
                    ? Optional.empty()
                    : Optional.of(Order.NONE);
        }
        return Optional.of(
                noted.stream().allMatch(value -> value.at(0) == 1)
                        ? Order.of(
                                noted.stream().mapToLong(value -> value.at(1)).toArray())
                        : Order.NONE);
    }

    /** Whether a publisher of a keyed table would have taken a delete after a record of another lane. It is empty if nothing tells. */
    Optional<Boolean> followsAcrossLanes(Key key, NotedDelete delete, Origin record) {
        return Optional.ofNullable(rounds.get(new Lane(delete.log(), delete.lane())))
                .map(ofLane -> ofLane.floorEntry(delete.position()))
                .map(Map.Entry::getValue)
                .filter(round ->
                        delete.position() < round.upTo && record.source().hashCode() == delete.log())
                .map(round -> round.ends.get(record.lane()))
                .map(end -> record.position() < end
                        || marksOf(earlierOf(key, record))
                                .anyMatch(mark -> mark.lane() == record.lane()
                                        && mark.order()
                                                .tiesWith(Order.of(
                                                        record.position(), delete.lane(), delete.position()))));
    }

    private Optional<Origin> replacedBy(Key key, Origin row, Predicate<Grave> counts) {
        return written(key, row)
                .filter(mark -> mark.order().at(1) != INSERTED && counts.test(mark))
                .flatMap(mark -> Stream.concat(
                                Stream.of(Edits.SOURCE),
                                table.sources().stream().map(Source::name))
                        .filter(name -> name.hashCode() == mark.order().at(0))
                        .findAny()
                        .map(name -> new Origin(name, mark.lane(), mark.order().at(1))));
    }

    private Optional<Grave> written(Key key, Origin row) {
        return row.source().equals(Edits.SOURCE) ? marksOf(writtenOf(key, row)).findAny() : Optional.empty();
    }

    /** The last position of each lane from before the table was made plain. */
    private Stream<NotedDelete> keyedThrough() {
        return marksOf(Mark.TABLE).map(NotedDelete::in);
    }

    private Stream<Grave> marksOf(Key mark) {
        return marks.getOrDefault(mark, List.of()).stream();
    }

    private static void add(Graves notes, Key mark, int lane, long... numbers) {
        notes.add(mark, new Grave(Grave.Kind.MARK, Order.of(numbers), lane));
    }

    private static Key earlierOf(Key key, Origin record) {
        return Mark.BEFORE_A_DELETE.of(key.with(record.source().hashCode()));
    }

    private static Key orderOf(Key key, int lane, long position, Column column) {
        return Mark.ORDER_OF_A_TOMBSTONE.of(key.with(((long) lane << Integer.SIZE) + column.id()), Order.of(position));
    }

    private static Key writtenOf(Key key, Origin row) {
        return Mark.WRITTEN_FROM.of(key.with(row.position()));
    }

    private static boolean isUnpublished(NotedDelete delete, Source log) {
        return log.kind() == SourceKind.LOG
                && delete.lane() < log.lanes().count()
                && delete.follows(
                        new Origin(log.name(), delete.lane(), log.lanes().end().get(delete.lane())));
    }
}
