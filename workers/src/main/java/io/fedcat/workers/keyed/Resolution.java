package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.change.Edit;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyMap;
import io.fedcat.stores.key.KeyReader;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.ChangeRecords;
import io.fedcat.stores.row.Origin;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.turn.Activity;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what some new records of a keyed table's log do to one cut. It kills the rows that they replace or delete, and every new
 * position that holds no winning row. One thread may use it.
 */
public final class Resolution {
    private final StagedEdit staged;
    private final Table table;
    private final Source log;
    private final KeyIndex index;
    private final ChangeRecords format;
    private final KeyReader keys;
    private final Completions completions;

    private final List<LaneRange> published = new ArrayList<>();
    private final DeadSet.Builder killed = new DeadSet.Builder();
    private final KeyMap rows;
    private final KeyMap gravesByKey;
    private final Graves graves;

    private long outdated;

    /**
     * @param index is brought to the edit's cut, and then only read
     */
    public Resolution(StagedEdit edit, Source log, ChangeRecords format, KeyIndex index) {
        this.staged = edit.by(Author.RECORD);
        this.table = edit.table();
        int orderColumns = table.schema().orderColumns().size();
        this.log = log;
        this.index = index;
        this.format = format;
        this.keys = new KeyReader(table.schema(), table.schema().columns());
        this.completions = new Completions(table, staged.originOf(0));
        this.rows = new KeyMap(orderColumns);
        this.gravesByKey = new KeyMap(orderColumns);
        this.graves = new Graves(orderColumns);
        index.follow(table);
    }

    /** @param records all those of the range that are to count, as {@link ChangeRecords#decoded} reads them. It closes them. */
    public void add(LaneRange range, BatchReader records) {
        // A log that was attached again brings its deaths along.
        boolean hasDead = index.dead().countIn(log.name(), range) > 0;
        long next = range.from();
        try (records) {
            for (Batch decoded = records.next(); decoded != null; decoded = records.next()) {
                Batch batch = format.normalized(decoded);
                int[] counting = new int[batch.size()];
                List<Key> ofCounting = new ArrayList<>(batch.size());
                for (int row = 0; row < batch.size(); row++) {
                    if (format.op(decoded, row) != ChangeRecords.Op.MESSAGE
                            && !(hasDead && index.dead().contains(batch.origin(row)))) {
                        counting[ofCounting.size()] = row;
                        ofCounting.add(keys.key(batch, row));
                    }
                }
                index.prefetch(ofCounting);
                rows.prefetch(ofCounting);
                for (int i = 0; i < ofCounting.size(); i++) {
                    int row = counting[i];
                    if (apply(ofCounting.get(i), decoded, batch, row)) {
                        killPositions(range.lane(), next, batch.position(row));
                        next = batch.position(row) + 1;
                    }
                }
                Activity.ofThisThread().step();
            }
        }
        killPositions(range.lane(), next, range.to());
        published.add(range);
    }

    /**
     * Writes the files of the edit that must come before the publish, in its commit.
     *
     * @param setAside the new positions that another edit of that commit kills
     */
    public Edit stage(Stores stores, DeadSet setAside) {
        Optional<BatchReader> completed = completions.rows(stores, withRecords());
        return staged.of(killed.build().minus(index.dead()).minus(setAside), completed, 0, graves);
    }

    /** How many records were older than their key's row or grave, as in a replay. */
    public long outdated() {
        return outdated;
    }

    /** How many records lacked a value that was unchanged, and had no row to take it from. */
    public long incomplete() {
        return completions.withoutBase();
    }

    KeyMap rows() {
        return rows;
    }

    Graves graves() {
        return graves;
    }

    /** The table with the origins that it will have issued. */
    Table tableAfter() {
        Source home = table.editStore().orElseThrow();
        Edits before = table.edits();
        Edits after =
                new Edits(before.count() + 1, before.resetAt(), before.written() + completions.size(), before.dead());
        return withRecords().with(home.with(home.files().with(after)));
    }

    /** Returns whether the record itself is its key's row now. */
    private boolean apply(Key key, Batch decoded, Batch batch, int row) {
        ChangeRecords.Op op = format.op(decoded, row);
        boolean deletes = op == ChangeRecords.Op.DELETE;
        Version record = keys.version(batch, row);
        Version live = liveRow(key);
        if (loses(key, record.order(), deletes, live)
                && !(op == ChangeRecords.Op.CREATE
                        && live == null
                        && waitedForDelete(key, record.order(), format.committedAfter(decoded, row)))) {
            outdated++;
            return false;
        }
        if (live != null) {
            killed.add(live.origin());
        }
        if (deletes) {
            Version gone = Version.deleted(record.order());
            rows.put(key, gone);
            gravesByKey.merge(key, gone, Version::orLater);
            graves.add(key, gone.order());
            return false;
        }
        Origin completed = completions.addIfPartial(batch, row, live == null ? null : live.origin());
        rows.put(key, completed == null ? record : new Version(completed, record.order()));
        return completed == null;
    }

    /** On a tie the later record wins, but a replay must not undo a statement's update. */
    private boolean loses(Key key, Order order, boolean deletes, @Nullable Version live) {
        if (!order.isKnown()) {
            return false;
        }
        // A replay may have brought a record without an order back, which the later ones must then replace and delete
        // again.
        boolean isBack = live != null && (deletes || !live.order().isKnown()) && !live.isOfAStatement();
        if (!isBack && (isBuried(order, index.grave(key)) || isBuried(order, gravesByKey.get(key)))) {
            return true;
        }
        int comparison = live == null ? 1 : order.compareTo(live.order());
        return comparison < 0
                || (comparison == 0 && !deletes && requireNonNull(live).isOfAStatement());
    }

    /** PostgreSQL logs an insert before it waits for the transaction that deletes its key. */
    private boolean waitedForDelete(Key key, Order order, Order committedAfter) {
        return Stream.of(index.grave(key), gravesByKey.get(key))
                .filter(Objects::nonNull)
                .allMatch(grave -> order.compareTo(grave.order()) != 0 && committedAfter.compareTo(grave.order()) > 0);
    }

    private static boolean isBuried(Order order, @Nullable Version grave) {
        return grave != null && order.compareTo(grave.order()) <= 0;
    }

    private @Nullable Version liveRow(Key key) {
        Version own = rows.get(key);
        if (own == null) {
            return index.liveRow(key);
        }
        return own.isDeleted() ? null : own;
    }

    private void killPositions(int lane, long from, long to) {
        if (from < to) {
            killed.add(log.name(), LaneRange.of(lane, from, to));
        }
    }

    private Table withRecords() {
        return table.with(log.with(LaneRange.appended(log.lanes(), published)));
    }
}
