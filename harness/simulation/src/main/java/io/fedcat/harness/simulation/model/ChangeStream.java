package io.fedcat.harness.simulation.model;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.request.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All the records of a keyed table's log. Each is applied to the dictionary in the commit that publishes it. */
public final class ChangeStream implements Write {
    /** @param cells of a delete, only the id and the order count */
    public record Event(Cells cells, @Nullable Long order, boolean deletes) {}

    private final Map<Integer, List<Event>> lanes = new TreeMap<>();

    public void append(int lane, List<Event> events) {
        lanes.computeIfAbsent(lane, none -> new ArrayList<>()).addAll(events);
    }

    @Override
    public void explain(Commit commit, @Nullable Object sender, Sighting seen, State next) {
        Map<Integer, Long> givenUpBelow = new TreeMap<>();
        for (Change change : commit.changes()) {
            if (change instanceof HandOff salvage) {
                salvage.ranges().forEach(range -> givenUpBelow.put(range.lane(), range.to()));
            }
        }
        for (Change change : commit.changes()) {
            for (LaneRange range : change instanceof Publish publish ? publish.ranges() : List.<LaneRange>of()) {
                lanes.getOrDefault(range.lane(), List.of())
                        .subList(
                                (int) range.onFrom(givenUpBelow.getOrDefault(range.lane(), 0L))
                                        .from(),
                                (int) range.to())
                        .forEach(event -> apply(event, seen, next));
            }
        }
    }

    private void apply(Event event, Sighting seen, State next) {
        long id = event.cells.id();
        Long order = event.order;
        Long held = next.orderOf(id);
        Map<String, Object> row = next.byName(next.rows().getOrDefault(id, Map.of()));
        boolean isBack = held == null
                && lanes.values().stream().flatMap(List::stream).anyMatch(any -> any.cells.areShownBy(row));
        // After a restore the lanes may come in another order. A record that loses then has been taken in all the same.
        next.statuses().add(String.valueOf(event.cells.values().get(Column.STATUS)));
        if (order != null
                && ((!isBack && order <= next.graves().getOrDefault(id, 0L)) || (held != null && order < held))) {
            return;
        }
        if (event.deletes) {
            next.bury(id, order);
            next.rows().remove(id);
        } else if (order == null
                || !order.equals(held)
                || event.cells.areShownBy(next.byName(next.rows().getOrDefault(id, Map.of())))) {
            // No two events share an order. So on a tie the row is this event's already, or a statement's update of it,
            // which stays.
            next.rows().remove(id);
            next.write(event.cells, seen.rows().getOrDefault(id, Map.of()));
        }
    }
}
