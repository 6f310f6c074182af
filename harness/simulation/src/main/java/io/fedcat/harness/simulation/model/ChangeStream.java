package io.fedcat.harness.simulation.model;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.request.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All the records of a keyed table's log. Each is applied to the dictionary in the commit that publishes it. */
public final class ChangeStream implements Write {
    /**
     * @param cells of a delete, only the id and the order count
     * @param isBad whether it is set aside, and changes nothing
     */
    public record Event(Cells cells, @Nullable Long order, boolean deletes, boolean isBad) {}

    private final Map<Integer, List<Event>> lanes = new TreeMap<>();

    public void append(int lane, List<Event> events) {
        lanes.computeIfAbsent(lane, none -> new ArrayList<>()).addAll(events);
    }

    @Override
    public void explain(Commit commit, @Nullable Object sender, Sighting seen, State next) {
        Map<Integer, Long> givenUpBelow = new TreeMap<>();
        for (Change change : commit.changes()) {
            if (change instanceof Edit edit
                    && edit.reset()
                    && edit.absorbs().stream().anyMatch(path -> path.endsWith(".graves"))) {
                next.perhapsForgotten().putAll(next.graves());
            }
            if (change instanceof SetUpsert set && set.upsert() == null) {
                next.graves().clear();
            }
            if (change instanceof HandOff salvage) {
                salvage.ranges().forEach(range -> givenUpBelow.put(range.lane(), range.to()));
            }
        }
        for (Change change : commit.changes()) {
            for (LaneRange range : change instanceof Publish publish ? publish.ranges() : List.<LaneRange>of()) {
                lanes
                        .getOrDefault(range.lane(), List.of())
                        .subList(
                                (int) range.onFrom(givenUpBelow.getOrDefault(range.lane(), 0L))
                                        .from(),
                                (int) range.to())
                        .stream()
                        .filter(event -> !event.isBad)
                        .forEach(event -> apply(event, seen, next));
            }
        }
    }

    private void apply(Event event, Sighting seen, State next) {
        long id = event.cells.id();
        // After a restore the lanes may come in another order. A record that loses then has been taken in all the same.
        next.statuses().add(String.valueOf(event.cells.values().get(Column.STATUS)));
        if (next.graves().containsKey(id)
                && next.graves().get(id).equals(next.perhapsForgotten().get(id))
                && event.cells.areShownBy(seen.rows().get(id))) {
            next.graves().remove(id);
        }
        if (!counts(event, next)) {
            return;
        }
        next.rows().remove(id);
        if (!event.deletes) {
            next.write(event.cells, seen.rows().getOrDefault(id, Map.of()));
        } else if (event.order != null) {
            next.bury(id, event.order);
        }
    }

    /** Promises 13.3 and 13.8. No two events share an order, so one that ties is a replay. */
    private boolean counts(Event event, State table) {
        long id = event.cells.id();
        if (event.deletes && event.order == null) {
            return true;
        }
        long order = State.rank(event.order);
        if (table.graves().containsKey(id) && order <= table.graves().get(id)) {
            return false;
        }
        if (!table.rows().containsKey(id)) {
            return true;
        }
        Map<String, Object> row = table.byName(table.rows().get(id));
        long held = State.rank(table.orderOf(id));
        return order > held
                || (order == held
                        && lanes.values().stream().flatMap(List::stream).anyMatch(any -> any.cells.areShownBy(row)));
    }
}
