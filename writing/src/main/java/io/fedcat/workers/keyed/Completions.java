package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.ChangeOp;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.Undecodable;
import io.fedcat.data.row.Version;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.Source;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Mark;
import io.fedcat.workers.keyed.LiteralPlaceholders.Literal;
import io.fedcat.workers.keyed.LiteralPlaceholders.Suspect;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Unless a table has a full replica identity, PostgreSQL leaves a long value out of an update that does not change it. Debezium then sends a
 * placeholder, or for some arrays a null. A record with a placeholder is published dead, and the edit adds its row with that value from the row
 * before it. Only the rows that a round leaves alive are completed.
 */
final class Completions {
    private static final String ADVICE =
            ". Run ALTER TABLE ... REPLICA IDENTITY FULL on the source, and update the row there, so that it is sent whole";
    private static final String NO_BASE =
            "expected the row before this change, for a long value that PostgreSQL left out; found that the table lacks it"
                    + ADVICE;
    private static final String PERHAPS_LEFT_OUT =
            "expected to tell whether a long array became null or was left out; found a null, which Debezium sends for both"
                    + ADVICE;

    /**
     * @param literals those of its placeholders that may be the source's own values
     * @param nulls the arrays that may have been left out
     * @param base the row before it, or null if that is unknown
     * @param isRenamed whether the row before it had another key, whose delete has its order
     */
    private record Partial(
            Key key,
            Version record,
            List<@Nullable Object> values,
            BitSet leftOut,
            List<Literal> literals,
            BitSet nulls,
            @Nullable Origin base,
            boolean isRenamed) {}

    /** A live row, with what the partial rows before it have given it. The rest of its open columns are its root's. */
    private record Traced(Partial own, List<@Nullable Object> values, BitSet open, BitSet nulls, List<Partial> chain) {}

    private record Deleted(Origin record, Origin row) {}

    private final ChangeRound round;
    private final KeyStates states;
    private final KeyMoves moves;
    private final SplitKeyChanges split;
    private final int[] arrayPlaces;
    private final Map<Origin, Suspect> perhapsLiteral = new HashMap<>();
    private final Map<Origin, Partial> partials = new LinkedHashMap<>();
    private final Map<Order, Deleted> deleted = new TreeMap<>();
    private final Map<Origin, Traced> byRoot = new HashMap<>();
    private final List<Traced> whole = new ArrayList<>();
    private final List<Partial> written = new ArrayList<>();
    private final Set<Origin> added = new HashSet<>();
    private final LongArrays nulled = new LongArrays();

    Completions(ChangeRound round, KeyStates states, KeyMoves moves) {
        List<Column> columns = round.table().schema().columns();
        this.round = round;
        this.states = states;
        this.moves = moves;
        this.split = new SplitKeyChanges(round, states);
        this.arrayPlaces = IntStream.range(0, columns.size())
                .filter(place -> columns.get(place).type() instanceof NestedType.ListOf
                        || columns.get(place).type().kind() == ColumnType.Kind.STRING)
                .toArray();
    }

    /** For a record that becomes its key's row, in place of this one. */
    void put(Key key, Version record, Batch decoded, Batch normalized, int row, @Nullable Version before) {
        BitSet leftOut = round.format().leftOut(decoded, row);
        boolean isRenamed = round.format().op(decoded, row) == ChangeOp.CREATE
                && (before == null || !before.order().tiesWith(record.order()));
        BitSet nulls = new BitSet();
        if (round.format().mayLackValues(decoded, row)) {
            IntStream.of(arrayPlaces)
                    .filter(place -> decoded.column(place).isNull(row))
                    .forEach(nulls::set);
            nulls.andNot(leftOut);
            nulls.andNot(round.format().scalars(decoded, row));
        }
        if (!nulls.isEmpty() && round.format().changesAKey(decoded, row) && !moves.has(record.order())) {
            split.insert(record, nulls);
        }
        // An insert has all its values, unless it is half of a change of key.
        if (leftOut.isEmpty() && (nulls.isEmpty() || (isRenamed && !moves.has(record.order())))) {
            return;
        }
        boolean inserts = round.format().op(decoded, row) == ChangeOp.CREATE;
        if (!leftOut.isEmpty() && (inserts || round.format().hasBefore(decoded, row))) {
            Origin delete = inserts ? moves.deleteAt(record.order()) : null;
            perhapsLiteral.put(record.origin(), new Suspect(leftOut, delete == null ? record.origin() : delete));
        }
        partials.put(
                record.origin(),
                new Partial(
                        key,
                        record,
                        normalized.row(row).values(),
                        leftOut,
                        new ArrayList<>(),
                        nulls,
                        ifLatest(key, before),
                        isRenamed));
    }

    /** For a record that becomes its key's row with other values than it has. */
    void add(Key key, Version record, List<@Nullable Object> values) {
        added.add(record.origin());
        partials.put(
                record.origin(),
                new Partial(key, record, values, new BitSet(), new ArrayList<>(), new BitSet(), null, false));
    }

    /** A change of key is a delete and an insert at one place in PostgreSQL's log. */
    void delete(Key key, Version record, @Nullable Version before, boolean changesAKey) {
        Order order = record.order();
        if (changesAKey && before != null && !moves.has(order)) {
            split.delete(record, before.origin());
        }
        Origin base = round.format().isByLsn() && before != null && order.isAbove(before.order())
                ? ifLatest(key, before)
                : null;
        if (base != null) {
            deleted.put(order, new Deleted(record.origin(), base));
        }
    }

    /** Call it once, after all records. It gives those whose values cannot be known, with the reasons. */
    Map<Origin, String> trace() {
        LiteralPlaceholders.among(round, perhapsLiteral)
                .forEach(found ->
                        requireNonNull(partials.get(found.record())).literals.add(found));
        Map<Origin, String> unknowable = new LinkedHashMap<>();
        split.unknowable(arrayPlaces).forEach(half -> unknowable.put(half, PERHAPS_LEFT_OUT));
        for (Partial partial : partials.values()) {
            Version live = states.row(partial.key);
            if (live != null && live.origin().equals(partial.record.origin())) {
                trace(partial, unknowable);
            }
        }
        ChangeRound.drain(roots(traced -> traced.open.intersects(traced.nulls)), batch -> {
            for (int row = 0; row < batch.size(); row++) {
                Traced traced = requireNonNull(byRoot.get(batch.origin(row)));
                judgeNulls(traced, traced.open, batch.row(row).values(), unknowable);
            }
        });
        nulled.inWideRows(round).forEach(record -> unknowable.put(record, PERHAPS_LEFT_OUT));
        return unknowable;
    }

    /** The completed rows. It holds one batch of the rows before them at a time. */
    Optional<BatchReader> rows() {
        Predicate<Traced> needsItsRoot = this::isWrittenAnew;
        List<Traced> ready = whole.stream().filter(needsItsRoot).toList();
        long count =
                ready.size() + byRoot.values().stream().filter(needsItsRoot).count();
        if (count == 0) {
            return Optional.empty();
        }
        Iterator<Traced> first = ready.iterator();
        RowReader roots = roots(needsItsRoot).rows();
        RowReader completed = new RowReader() {
            @Override
            public @Nullable Row next() {
                if (first.hasNext()) {
                    return complete(first.next(), List.of());
                }
                Row root = roots.next();
                if (root == null && written.size() < count) {
                    throw new MissingDataException(
                            "expected the rows before %s updates, whose long values they keep; found only %s"
                                    .formatted(count, written.size()));
                }
                return root == null ? null : complete(requireNonNull(byRoot.get(root.origin())), root.values());
            }

            @Override
            public void close() {
                roots.close();
            }
        };
        return Optional.of(BatchReader.of(
                Projection.all(round.table(), round.table().editStore().orElseThrow()), completed));
    }

    /** The records that {@link #rows} stand for. */
    Stream<Origin> replaced() {
        return Stream.concat(whole.stream(), byRoot.values().stream())
                .filter(this::isWrittenAnew)
                .map(traced -> traced.own.record.origin());
    }

    /** Once the {@link #rows} have been written, makes them their keys' rows. */
    void settle(LongFunction<Origin> originOfRow) {
        for (int i = 0; i < written.size(); i++) {
            Partial partial = written.get(i);
            states.replace(partial.key, null, new Version(originOfRow.apply(i), partial.record.order()));
        }
    }

    private boolean isWrittenAnew(Traced traced) {
        return !traced.own.leftOut.isEmpty() || added.contains(traced.own.record.origin());
    }

    private Row complete(Traced traced, List<@Nullable Object> root) {
        List<@Nullable Object> values = new ArrayList<>(traced.values);
        traced.open.stream()
                .filter(column -> !traced.nulls.get(column))
                .forEach(column -> values.set(column, after(traced, column, root.get(column))));
        written.add(traced.own);
        return new Row(Origin.UNKNOWN, 0, values);
    }

    /** What a left-out column holds after a row's partial ones, from what it held before them. */
    private static @Nullable Object after(Traced traced, int column, @Nullable Object earlier) {
        Object value = earlier;
        for (int i = traced.chain.size() - 1; i >= 0; i--) {
            value = after(traced.chain.get(i), column, value);
        }
        return value;
    }

    private static @Nullable Object after(Partial partial, int column, @Nullable Object earlier) {
        for (Literal literal : partial.literals) {
            if (literal.column() == column) {
                return literal.after(earlier);
            }
        }
        return earlier;
    }

    private void trace(Partial own, Map<Origin, String> unknowable) {
        Traced traced = new Traced(
                own,
                new ArrayList<>(own.values),
                openIn(own),
                (BitSet) own.nulls.clone(),
                new ArrayList<>(List.of(own)));
        own.literals.stream()
                .filter(Literal::isCertain)
                .forEach(literal -> traced.values.set(literal.column(), literal.value()));
        Origin base = baseOf(own);
        for (Partial earlier = partials.get(base);
                earlier != null && !traced.open.isEmpty();
                earlier = partials.get(base)) {
            BitSet given = (BitSet) traced.open.clone();
            given.andNot(openIn(earlier));
            judgeNulls(traced, given, earlier.values, unknowable);
            traced.open.andNot(given);
            given.andNot(traced.nulls);
            for (int column : given.stream().toArray()) {
                traced.values.set(column, after(traced, column, after(earlier, column, earlier.values.get(column))));
            }
            earlier.nulls.stream().filter(traced.open::get).forEach(traced.nulls::set);
            traced.chain.add(earlier);
            base = baseOf(earlier);
        }
        if (base == null
                && (traced.chain.get(traced.chain.size() - 1).isRenamed
                        || states.markOf(Mark.MISSED.of(own.key)).isEmpty())) {
            // If the key had no row, nothing suggests that a null stands for a value.
            traced.open.andNot(traced.nulls);
        }
        if (traced.open.isEmpty()) {
            whole.add(traced);
        } else if (base == null || byRoot.putIfAbsent(base, traced) != null) {
            traced.chain.forEach(partial -> unknowable.put(partial.record.origin(), NO_BASE));
        }
    }

    /** @param columns those of a traced row for which an earlier one has the last known values */
    private void judgeNulls(
            Traced traced, BitSet columns, List<@Nullable Object> earlier, Map<Origin, String> unknowable) {
        columns.stream()
                .filter(column -> traced.nulls.get(column) && LongArrays.lengthOf(column, earlier) > 0)
                .forEach(column -> traced.chain.stream()
                        .filter(partial -> partial.nulls.get(column) && !cameWhole(partial, column))
                        .forEach(partial -> {
                            if (LongArrays.mayLieApart(column, earlier)) {
                                unknowable.put(partial.record.origin(), PERHAPS_LEFT_OUT);
                            } else {
                                nulled.add(partial.record.origin(), LongArrays.lengthOf(column, earlier));
                            }
                        }));
    }

    private static BitSet openIn(Partial partial) {
        BitSet open = (BitSet) partial.leftOut.clone();
        partial.literals.stream().filter(Literal::isCertain).forEach(literal -> open.clear(literal.column()));
        open.or(partial.nulls);
        return open;
    }

    private @Nullable Origin baseOf(Partial partial) {
        Deleted old = deleted.get(partial.record.order());
        return !partial.isRenamed ? partial.base : old == null ? null : old.row;
    }

    /** An insert has no {@code before}. If its key has changed, that of the delete shows a full replica identity. */
    private boolean cameWhole(Partial partial, int column) {
        Deleted old = partial.isRenamed ? deleted.get(partial.record.order()) : null;
        AtomicBoolean hadIt = new AtomicBoolean();
        if (old != null) {
            round.readAround(
                    List.of(old.record)::forEach,
                    Projection.ofEnvelopes(
                                    round.table(),
                                    round.log(),
                                    List.of(fieldOf(column).path().replaceFirst("after", "before")))
                            .asking(Undecodable.PASS_OVER_MISFITS),
                    batch -> hadIt.set(!batch.column(0).isNull(0)));
        }
        return hadIt.get();
    }

    private LogField fieldOf(int column) {
        return round.format().decoded().logFields().get(column);
    }

    /** It is null if a later row of the key was set aside. */
    private @Nullable Origin ifLatest(Key key, @Nullable Version row) {
        return row != null
                        && states.markOf(Mark.MISSED.of(key))
                                .map(row.order()::isAbove)
                                .orElse(true)
                ? row.origin()
                : null;
    }

    /** The roots of some rows, which are the table's or among the new records. */
    private BatchReader roots(Predicate<Traced> of) {
        DeadSet.Builder published = new DeadSet.Builder();
        DeadSet.Builder unpublished = new DeadSet.Builder();
        Source log = round.log();
        byRoot.forEach((root, traced) -> {
            if (of.test(traced)) {
                boolean isNew = root.source().equals(log.name())
                        && root.position() >= log.lanes().end().get(root.lane());
                (isNew ? unpublished : published).add(root);
            }
        });
        DeadSet fresh = unpublished.build();
        List<LaneRange> ranges = round.ranges().stream()
                .filter(range -> fresh.countIn(log.name(), range) > 0)
                .toList();
        return BatchReader.concat(
                List.<Supplier<BatchReader>>of(
                        () -> BatchReader.concat(ranges, round.records())
                                .map(batch -> round.format()
                                        .normalized(batch)
                                        .filter(row -> fresh.contains(batch.origin(row)))),
                        () -> new LiveRows(round.stores(), TableScan.of(round.table())).those(published.build())),
                Supplier::get);
    }
}
