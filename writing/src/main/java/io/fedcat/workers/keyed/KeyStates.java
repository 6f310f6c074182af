package io.fedcat.workers.keyed;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.core.key.GraveMap;
import io.fedcat.stores.core.key.KeyMap;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Mark;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Each key's row, grave and marks, as a cut has them and some records have changed them since. */
final class KeyStates {
    private static final long BASE = 1L << 31;

    private final KeyIndex index;
    private final KeyMap rows;
    private final GraveMap gravesByKey;
    private final Graves graves;
    private final DeadSet.Builder killed = new DeadSet.Builder();
    private final DeadSet.Builder restored = new DeadSet.Builder();
    private final Set<Origin> revived = new HashSet<>();
    private DeadSet truncated = DeadSet.NONE;

    KeyStates(Schema schema, KeyIndex index) {
        this.index = index;
        this.rows = new KeyMap(schema.orderColumns().size());
        this.gravesByKey = new GraveMap(new KeyMap(schema.orderColumns().size()));
        this.graves = Graves.of(schema);
    }

    void prefetch(List<Key> keys) {
        index.prefetch(keys);
        rows.prefetch(keys);
    }

    @Nullable
    Version row(Key key) {
        Version own = rows.get(key);
        Version row = own == null ? index.liveRow(key) : own;
        return row == null || row.isDeleted() || (!truncated.isEmpty() && truncated.contains(row.origin()))
                ? null
                : row;
    }

    boolean isRowOf(Key key, Version version) {
        Version row = row(key);
        return row != null && row.origin().equals(version.origin());
    }

    /** @param row the key's {@link #row}, which dies */
    void replace(Key key, @Nullable Version row, Version next) {
        if (row != null) {
            killed.add(row.origin());
            revived.remove(row.origin());
        }
        rows.put(key, next);
    }

    /** Gives a key its published row back, in place of a record of the same order. */
    void restore(Key key, Version record, Origin published) {
        replace(key, record, new Version(published, record.order()));
        restored.add(published);
    }

    /** Gives a key back a row that was replaced in this round, in place of its present one. */
    void revive(Key key, Version row, Version earlier) {
        replace(key, row, earlier);
        revived.add(earlier.origin());
    }

    /** For a record whose row the edit adds in its place. */
    void kill(Origin record) {
        killed.add(record);
        revived.remove(record);
    }

    void kill(String log, int lane, long from, long to) {
        if (from < to) {
            killed.add(log, LaneRange.of(lane, from, to));
        }
    }

    void killAll(Predicate<Version> dies) {
        DeadSet.Builder dying = new DeadSet.Builder();
        forEachRow((key, row) -> {
            if (dies.test(row)) {
                dying.add(row.origin());
            }
        });
        truncated = truncated.plus(dying.build());
    }

    /** Some of them may be dead. */
    void forEachRow(BiConsumer<Key, Version> action) {
        BiConsumer<Key, Version> unlessDeleted = (key, row) -> {
            if (!row.isDeleted()) {
                action.accept(key, row);
            }
        };
        index.forEachRow(unlessDeleted);
        rows.forEach(unlessDeleted);
    }

    @Nullable
    Grave grave(Key key) {
        Grave earlier = index.grave(key);
        Grave own = gravesByKey.get(key);
        return own == null ? earlier : earlier == null ? own : earlier.then(own);
    }

    void bury(Key key, Grave grave) {
        gravesByKey.bury(key, grave);
        graves.add(key, grave);
    }

    /** @param marked as a {@link Mark} derives it */
    void mark(Key marked, Order order) {
        bury(marked, new Grave(Grave.Kind.MARK, order));
    }

    /** The highest order that it was marked with. */
    Optional<Order> markOf(Key marked) {
        return Optional.ofNullable(grave(marked)).map(Grave::order);
    }

    /** A table without an order has no room for one in its graves, so two marks hold the number in place of their lanes. */
    void markWithNumber(Key marked, long number) {
        asMarks(marked, number, this::bury);
    }

    static void asMarks(Key marked, long number, BiConsumer<Key, Grave> action) {
        action.accept(marked, new Grave(Grave.Kind.MARK, Order.NONE, (int) (number % BASE)));
        action.accept(Mark.UPPER_DIGITS.of(marked), new Grave(Grave.Kind.MARK, Order.NONE, (int)
                Math.min(number / BASE, BASE - 1)));
    }

    /** The last that it was {@linkplain #markWithNumber marked with}, or -1. */
    long numberOf(Key marked) {
        Grave lower = grave(marked);
        Grave upper = grave(Mark.UPPER_DIGITS.of(marked));
        return lower == null || upper == null ? -1 : upper.lane() * BASE + lower.lane();
    }

    /** The versions that the records have left. */
    KeyMap rows() {
        return rows;
    }

    /** Likewise, the graves and marks. */
    Graves graves() {
        return graves;
    }

    /** What they have killed that was not dead. Nothing can be killed afterwards. */
    DeadSet killed() {
        DeadSet.Builder alive = new DeadSet.Builder();
        revived.forEach(alive::add);
        return killed.build()
                .minus(alive.build())
                .plus(truncated)
                .minus(restored.build())
                .minus(index.dead());
    }
}
