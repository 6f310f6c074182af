package io.fedcat.workers.keyed;

import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Precedence;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.ChangeOp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes the records that one key had while its table was plain through {@link Precedence}, to find those that a publisher would have set aside. */
final class Retrial {
    /** @param row null for a delete */
    private record Arrival(
            int lane, long position, Order order, @Nullable Version row) {}

    private final List<Arrival> arrivals = new ArrayList<>();
    private @Nullable Version first;

    /** For the row that the key had when the table was made plain. */
    void beginWith(Version row) {
        first = row;
    }

    void put(Version row) {
        arrivals.add(new Arrival(row.origin().lane(), row.origin().position(), row.order(), row));
    }

    void delete(int lane, long position, Order order) {
        arrivals.add(new Arrival(lane, position, order, null));
    }

    /** The lanes with deletes go first, since a row in another lane that came before them is deleted anyway. */
    Set<Version> inDoubt() {
        Set<Integer> withDeletes = arrivals.stream()
                .filter(each -> each.row == null)
                .map(Arrival::lane)
                .collect(Collectors.toSet());
        arrivals.sort(Comparator.comparing((Arrival each) -> !withDeletes.contains(each.lane))
                .thenComparingInt(Arrival::lane)
                .thenComparingLong(Arrival::position));
        Set<Version> inDoubt = new HashSet<>();
        Version live = first;
        Grave grave = null;
        Order taken = Order.NONE;
        for (Arrival next : arrivals) {
            Precedence.Change change = new Precedence.Change(
                    next.row == null ? ChangeOp.DELETE : ChangeOp.PUT, next.order, Order.NONE, next.lane);
            Precedence.Verdict verdict = Precedence.of(change, live, grave);
            if (verdict == Precedence.Verdict.IN_DOUBT && next.row != null && grave != null) {
                inDoubt.add(next.row);
            } else if (verdict == Precedence.Verdict.WINS) {
                if (next.row == null) {
                    taken = live != null
                                    && !next.order.isKnown()
                                    && live.order().isAbove(taken)
                            ? live.order()
                            : taken;
                    grave = Optional.ofNullable(Precedence.graveOf(change, live, taken, grave))
                            .orElse(grave);
                }
                live = next.row;
            }
        }
        return inDoubt;
    }
}
