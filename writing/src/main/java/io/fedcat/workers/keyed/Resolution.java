package io.fedcat.workers.keyed;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.ChangeOp;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Undecodable;
import io.fedcat.data.row.Version;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.Clock;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.key.KeyMap;
import io.fedcat.stores.core.key.Precedence;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Mark;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.turn.Activity;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what some new records of a keyed table's log do to one cut. It kills the rows that they replace or delete, and every new
 * position that holds no winning row. One thread may use it.
 */
public final class Resolution {
    private static final String PERHAPS_NO_STATEMENTS =
            "expected to tell whether a statement wrote the row that this snapshot's would replace; found a table from before format level 18,"
                    + " in which a completed record may look the same. If it is set aside, the table keeps its row: update the source's to replace that";

    private static final String PERHAPS_A_REPLAY =
            "expected an order above all that its key has had; found a null, a delete's, one below a truncation or one that a statement has lowered, so it may be a replay. If it is new, send it again with a higher order";
    private static final String NOT_BY_LSN =
            "has source.lsn, and %1$s is not ordered by that alone. No other order tells PostgreSQL's transactions apart. Unless a column has it, run"
                    + " 'fedcat schema add-column %1$s lsn long' and 'fedcat schema remap-column %1$s lsn %2$s source.lsn'."
                    + " Then run 'fedcat table upsert %1$s --order-by lsn --forget-deletes'";
    private static final String PERHAPS_OVERTAKEN =
            "expected to tell whether a later record of its key was published while its lane was damaged; found that more were than the table remembers. If it is its key's latest, send it again";
    private static final String NAMES_NO_KEY =
            "expected the key of a tombstone to have a field for the key column, or to be a row's key as text; found neither";

    /** The key and the order of a row that did not fit. */
    private record Misfit(Key key, Version record) {}

    private final ChangeRound round;
    private final ChangeRecords format;
    private final KeyIndex index;
    private final KeyReader keys;
    private final boolean isOrdered;
    private final KeyStates states;
    private final Arrivals arrivals;
    private final PassedRecords passed;
    private final Fingerprints values;
    private final Truncations truncations;
    private final HeldRows held;
    private final DisplacedRows displaced;
    private final DoubledKeys doubled;
    private final Completions completions;
    private final Repeats repeats;
    private final Supplier<Clock> clock;
    private final FormerValues formerValues;
    private final RecordsInDoubt doubts;
    private final Defaults defaults;

    /** The records that count as if they did not fit, with the reasons. */
    private final Map<Origin, String> refused;

    /** Those that are set aside in any log, since an ordinary replay must not stop it. */
    private final Map<Origin, String> inDoubt = new HashMap<>();

    private long outdated;
    private Optional<Boolean> hidesNulls = Optional.empty();

    private Resolution(
            ChangeRound round,
            KeyIndex index,
            Map<Origin, String> refused,
            Fingerprints values,
            KeyMoves moves,
            Map<Integer, Long> unreadBelow,
            boolean acceptsDoubts,
            Supplier<Clock> clock) {
        this.clock = clock;
        this.formerValues = new FormerValues(round, clock);
        Schema schema = round.table().schema();
        this.round = round;
        this.format = round.format();
        this.index = index;
        this.refused = refused;
        this.keys = new KeyReader(schema, schema.columns());
        this.isOrdered = !schema.orderColumns().isEmpty();
        this.states = new KeyStates(schema, index);
        this.arrivals = new Arrivals(schema, round.log().name());
        this.passed = new PassedRecords(round, states, unreadBelow);
        this.values = values;
        this.doubts = new RecordsInDoubt(round, states, acceptsDoubts);
        this.defaults = new Defaults(round, states);
        this.truncations = new Truncations(round, states, doubts);
        this.completions = new Completions(round, states, moves);
        this.held = new HeldRows(states, round.log().lanes().count());
        this.displaced = new DisplacedRows(round.log().name(), states, values, completions, held);
        this.doubled = new DoubledKeys(states, values, moves, displaced, held, doubts);
        this.repeats = new Repeats(round, index, states);
    }

    /**
     * It adds to the round's refusals. It begins again whenever it learns of one, or of a row's values, that an earlier decision depends on.
     *
     * @param index is brought to the round's cut, and then only read
     * @param unreadBelow as {@link StoppedLanes#unreadBelow}
     * @param clock is asked only where the table's past matters
     * @throws StoreException a {@link io.fedcat.data.error.RecordFailure}, if a record stops its lane
     */
    public static Resolution of(
            ChangeRound round, KeyIndex index, Map<Integer, Long> unreadBelow, Supplier<Clock> clock) {
        return of(round, index, unreadBelow, false, clock);
    }

    /** A salvage cannot wait, so it sets the {@link RecordsInDoubt} aside. */
    public static Resolution ofSalvage(ChangeRound round, KeyIndex index, Clock clock) {
        return of(round, index, Map.of(), true, () -> clock);
    }

    private static Resolution of(
            ChangeRound round,
            KeyIndex index,
            Map<Integer, Long> unreadBelow,
            boolean acceptsDoubts,
            Supplier<Clock> clock) {
        index.follow(round.table());
        boolean completes = round.table().schema().recordFormat() == Upsert.Format.DEBEZIUM;
        Map<Origin, String> refused = new HashMap<>();
        Fingerprints values = new Fingerprints(round, index);
        KeyMoves moves = new KeyMoves(round, index);
        while (true) {
            DeadSet known = completes ? round.refusals().misfits() : DeadSet.NONE;
            Map<Integer, Queue<Misfit>> misfits = keysOf(round, known);
            Resolution resolution =
                    new Resolution(round, index, refused, values, moves, unreadBelow, acceptsDoubts, clock);
            round.ranges()
                    .forEach(range -> resolution.add(range, misfits.getOrDefault(range.lane(), new ArrayDeque<>())));
            if (values.read() || (completes && round.refusals().misfits().size() > known.size())) {
                continue;
            }
            resolution.repeats.undo();
            Map<Origin, String> unknowable = resolution.completions.trace();
            unknowable.forEach(resolution::refuse);
            if (unknowable.isEmpty()) {
                resolution.displaced.finish();
                resolution.passed.finish();
                resolution.setAside();
                return resolution;
            }
        }
    }

    /**
     * Writes the files of the edit that must come before the publish, in its commit.
     *
     * @param setAside the new positions that another edit of that commit kills
     */
    public Edit stage(StagedEdit begun, DeadSet setAside) {
        StagedEdit staged = begun.by(Author.RECORD);
        completions.replaced().forEach(states::kill);
        Edit edit = staged.of(states.killed().minus(setAside), completions.rows(), 0, states.graves());
        completions.settle(staged::originOf);
        return edit;
    }

    /** How many records were older than their key's row or grave, as in a replay. */
    public long outdated() {
        return outdated;
    }

    /** What its last streamed change {@linkplain ChangeRecords#hidesNulls shows}, if it has any. */
    public Optional<Boolean> hidesNulls() {
        return hidesNulls;
    }

    KeyMap rows() {
        return states.rows();
    }

    Graves graves() {
        return states.graves();
    }

    /** The table with the origins that it will have issued. */
    Table tableAfter(Edit edit) {
        Table table = round.table();
        Source home = table.editStore().orElseThrow();
        return table.with(round.log().with(LaneRange.appended(round.log().lanes(), round.ranges())))
                .with(home.with(home.files().with(edit.appliedTo(table.edits()))));
    }

    private static Map<Integer, Queue<Misfit>> keysOf(ChangeRound round, DeadSet misfits) {
        Map<Integer, Queue<Misfit>> byLane = new HashMap<>();
        if (misfits.isEmpty()) {
            return byLane;
        }
        Schema schema = round.table().schema();
        ChangeRecords format = ChangeRecords.ofKeys(round.table(), round.log());
        KeyReader keys = new KeyReader(schema, KeyReader.columnsOf(schema));
        round.readAround(misfits::forEach, format.decoded().asking(Undecodable.PASS_OVER_MISFITS), decoded -> {
            Batch rows = format.rowsOf(decoded.filter(row -> misfits.contains(decoded.origin(row))));
            for (int row = 0; row < rows.size(); row++) {
                byLane.computeIfAbsent(rows.originLane(row), lane -> new ArrayDeque<>())
                        .add(new Misfit(keys.key(rows, row), keys.version(rows, row)));
            }
        });
        return byLane;
    }

    private void add(LaneRange range, Queue<Misfit> misfits) {
        String log = round.log().name();
        // A log that was attached again brings its deaths along.
        boolean hasDead = index.dead().countIn(log, range) > 0;
        long next = range.from();
        try (BatchReader records = round.records().apply(range)) {
            for (Batch read = records.next(); read != null; read = records.next()) {
                Batch decoded = hasDead ? index.dead().dropFrom(read) : read;
                Batch batch = format.normalized(decoded);
                List<Key> ofRows = IntStream.range(0, batch.size())
                        .mapToObj(row -> format.op(decoded, row).hasKey() ? keys.key(batch, row) : Mark.TABLE)
                        .toList();
                states.prefetch(ofRows);
                for (int row = 0; row < batch.size(); row++) {
                    noteMissed(misfits, batch.position(row));
                    if (apply(ofRows.get(row), decoded, batch, row)) {
                        states.kill(log, range.lane(), next, batch.position(row));
                        next = batch.position(row) + 1;
                    }
                }
                Activity.ofThisThread().step();
            }
        }
        noteMissed(misfits, range.to());
        states.kill(log, range.lane(), next, range.to());
    }

    private void noteMissed(Queue<Misfit> misfits, long below) {
        while (!misfits.isEmpty() && misfits.element().record.origin().position() < below) {
            Misfit missed = misfits.remove();
            states.mark(Mark.MISSED.of(missed.key), missed.record.order());
        }
    }

    /** Returns whether the record itself is its key's row now. */
    private boolean apply(Key named, Batch decoded, Batch batch, int row) {
        ChangeOp op = format.op(decoded, row);
        Version record = keys.version(batch, row);
        if (format.hasUnusedLsn(decoded, row)) {
            throw new LaneStop(
                    record.origin(),
                    NOT_BY_LSN.formatted(round.table().name(), round.log().name()));
        }
        Optional<String> perhapsNull = defaults.doubtOf(decoded, row);
        perhapsNull.ifPresent(reason -> doubts.add(record.origin(), reason));
        if (op == ChangeOp.CREATE || op == ChangeOp.UPDATE) {
            hidesNulls = Optional.of(format.hidesNulls(decoded, row));
        }
        if (op == ChangeOp.TRUNCATE) {
            truncations.apply(record);
        }
        Key key = op == ChangeOp.DELETE
                ? deletedKey(named, format.literalKey(decoded, row, keys), record.origin())
                : named;
        if (!op.hasKey() || refused.containsKey(record.origin()) || (op.givesRow() && perhapsNull.isPresent())) {
            if (op.givesRow()) {
                states.mark(Mark.MISSED.of(key), record.order());
            }
            return false;
        }
        Order transaction = format.isByLsn() ? format.committedAfter(decoded, row) : Order.NONE;
        held.met(record.origin().lane(), transaction);
        Precedence.Change change = new Precedence.Change(
                op,
                record.order(),
                op == ChangeOp.READ ? keys.order(decoded, row) : transaction,
                record.origin().lane());
        Version live = states.row(key);
        long sentAtMs = format.sentAtMs(decoded, row);
        Precedence.Verdict verdict = passed.judge(key, record.origin(), sentAtMs, live);
        if (truncations.outdate(change)) {
            verdict = truncations.mayFollow(change) ? Precedence.Verdict.OUTDATED : Precedence.Verdict.IN_DOUBT;
        } else if (verdict == null || !goByArrival(change, Order.NONE, live)) {
            verdict = judge(key, change, live, sentAtMs);
        } else if (verdict == Precedence.Verdict.IN_DOUBT) {
            inDoubt.put(record.origin(), PERHAPS_OVERTAKEN);
            return false;
        }
        switch (verdict) {
            case OUTDATED -> outdated++;
            case IN_DOUBT -> {
                Origin edited =
                        op == ChangeOp.READ && live != null && live.origin().author() == Author.STATEMENT
                                ? live.origin()
                                : null;
                if (edited != null && format.readsOnlyTheRow() && values.areEqual(key, edited, record.origin())) {
                    outdated++;
                } else if (edited != null && clock.get().isInherited(round.table())) {
                    doubts.add(record.origin(), PERHAPS_NO_STATEMENTS);
                } else {
                    inDoubt.put(record.origin(), PERHAPS_A_REPLAY);
                }
            }
            case WINS -> {
                if (op.givesRow() && truncations.mayHaveTaken(record)) {
                    states.mark(Mark.MISSED.of(key), record.order());
                    return false;
                }
                arrivals.won(key, record, sentAtMs);
                passed.won(key, record, sentAtMs);
                if (op == ChangeOp.DELETE) {
                    delete(key, change, record, live, format.changesAKey(decoded, row));
                    return false;
                }
                if (format.wrapsAKeyLikeJson(decoded, row)) {
                    states.mark(Mark.WRAPPED.of(key), Order.NONE);
                }
                formerValues.requireNoneIn(batch, row, record, live);
                completions.put(key, record, decoded, batch, row, live);
                repeats.put(key, record, decoded, batch, row);
                put(key, change, record, live, decoded, row);
                return true;
            }
        }
        return false;
    }

    private Precedence.Verdict judge(Key key, Precedence.Change change, @Nullable Version live, long sentAtMs) {
        Version later = arrivals.overtaking(key, change.lane(), sentAtMs);
        if (later != null && goByArrival(change, later.order(), live)) {
            return Precedence.Verdict.OUTDATED;
        }
        if (change.op() == ChangeOp.UPDATE
                && change.after().isAbove(change.order())
                && doubled.hasPassed(key, change.order(), change.after())) {
            // It would pass for one that follows an insert which has waited.
            return Precedence.Verdict.OUTDATED;
        }
        return isOrdered
                ? Precedence.of(live == null ? sinceItsDelete(key, change) : change, live, states.grave(key))
                : Precedence.Verdict.WINS;
    }

    /** An insert of the delete's own transaction has not waited for it, however late that committed. */
    private Precedence.Change sinceItsDelete(Key key, Precedence.Change change) {
        boolean isNoLater = change.op() == ChangeOp.CREATE
                && change.after().isAbove(change.order())
                && !change.after()
                        .isAbove(states.markOf(Mark.DELETED_AFTER.of(key)).orElse(Order.NONE));
        return isNoLater ? new Precedence.Change(change.op(), change.order(), Order.NONE, change.lane()) : change;
    }

    /** Ties do, and so do tombstones and a snapshot's rows. */
    private boolean goByArrival(Precedence.Change change, Order other, @Nullable Version live) {
        if (!change.order().isKnown() && other.isKnown()) {
            return change.op() == ChangeOp.DELETE || change.op() == ChangeOp.READ;
        }
        return change.order().tiesWith(other) || (!other.isKnown() && (live == null || !format.wantsTombstones()));
    }

    private void put(
            Key key, Precedence.Change change, Version record, @Nullable Version live, Batch decoded, int row) {
        if (change.op() == ChangeOp.READ) {
            truncations.noteSnapshot(record, change.after());
        }
        if (live != null && record.order().isAbove(live.order())) {
            if (change.op() == ChangeOp.CREATE) {
                doubled.inserted(key, record, change.after(), live, format.changesAKey(decoded, row));
            } else if (change.op() == ChangeOp.UPDATE && format.hasBefore(decoded, row)) {
                doubled.updated(key, record, change.after(), live);
            }
        }
        states.replace(key, live, record);
    }

    private void delete(
            Key key, Precedence.Change change, Version record, @Nullable Version live, boolean changesAKey) {
        if (live != null && doubled.spares(key, record, change.after(), live)) {
            return;
        }
        if (live != null && live.order().isKnown() && !record.order().isKnown()) {
            states.mark(Mark.TAKEN.of(key), live.order());
        }
        Order taken = states.markOf(Mark.TAKEN.of(key)).orElse(Order.NONE);
        Grave grave = Precedence.graveOf(change, live, taken, states.grave(key));
        if (grave != null) {
            states.bury(key, grave);
            if (change.after().isAbove(record.order())) {
                states.mark(Mark.DELETED_AFTER.of(key), change.after());
            }
        }
        completions.delete(key, record, live, changesAKey);
        states.replace(key, live, Version.deleted(record.order()));
    }

    /** A tombstone's key that is JSON may also be the key column's own text. Then the table has had a row with just that key. */
    private Key deletedKey(Key inJson, @Nullable Key literal, Origin tombstone) {
        if (literal == null) {
            return inJson;
        }
        if (states.markOf(Mark.BARE.of(literal)).isPresent()
                || (states.row(literal) != null
                        && states.markOf(Mark.WRAPPED.of(literal)).isEmpty())) {
            states.mark(Mark.BARE.of(literal), Order.NONE);
            return literal;
        }
        if (literal.equals(inJson)) {
            refuse(tombstone, NAMES_NO_KEY);
        }
        return inJson;
    }

    private void refuse(Origin record, String reason) {
        if (!round.log().setsAside()) {
            throw format.decoded().misfit(record.lane(), record.position(), reason);
        }
        refused.put(record, reason);
    }

    private void setAside() {
        Map<Origin, String> reasons = new HashMap<>(refused);
        reasons.putAll(inDoubt);
        reasons.putAll(doubts.requireAccepted());
        if (!reasons.isEmpty()) {
            round.refusals().add(round, reasons);
        }
    }
}
