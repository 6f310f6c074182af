package io.fedcat.harness.simulation.model;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.simulation.machine.Dice;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table as a plain map for each version. It knows nothing of sources, lanes, files or claims. */
public final class Model {
    private record Value(String firstName, Object value) {}

    private final NavigableMap<Long, State> versions = new TreeMap<>();
    private final List<Write> writes = new ArrayList<>();

    /** Every value that any write has meant to give to each row. */
    private final SortedMap<Long, Set<Value>> given = new TreeMap<>();

    private final List<Column> everDropped = new ArrayList<>();
    private int serials;
    private long numbers;

    /** @param columns beside the key and {@link Column#STATUS} */
    public Model(List<String> columns) {
        State first = State.empty();
        first.columns().add(Column.STATUS);
        columns.forEach(name -> edit(first, new SchemaEdit.Add(name, ColumnType.parse(Column.typeOf(name)))));
        versions.put(0L, first);
    }

    public State now() {
        return versions.lastEntry().getValue();
    }

    public State at(long version) {
        return requireNonNull(versions.floorEntry(version)).getValue();
    }

    /** Also those that a restore has undone. */
    public List<Column> everDropped() {
        return List.copyOf(everDropped);
    }

    /** A number that nothing else has. */
    public long nextNumber() {
        return ++numbers;
    }

    public Cells newRow(Dice dice) {
        return newValues(given.size(), dice);
    }

    /** Values for the status and for most other columns. A few are null. */
    public Cells newValues(long id, Dice dice) {
        Map<Column, @Nullable Object> values = new LinkedHashMap<>();
        Set<Value> ofRow = given.computeIfAbsent(id, unused -> new HashSet<>());
        for (Column column : now().columns()) {
            boolean needed = column.equals(Column.STATUS);
            if (needed || !dice.oneIn(3)) {
                Object value = column.valueFor(nextNumber());
                values.put(column, needed || !dice.oneIn(5) ? value : null);
                ofRow.add(new Value(column.firstName(), value));
            }
        }
        return new Cells(id, values);
    }

    public <W extends Write> W expect(W write) {
        writes.add(write);
        return write;
    }

    /** Files the state that a commit must lead to, and checks it. */
    public void saved(long version, Commit commit, @Nullable Object sender, Sighting seen) {
        State next = now().copy();
        for (Change change : commit.changes()) {
            if (change instanceof Alter alter) {
                alter.edits().forEach(edit -> edit(next, edit));
            }
        }
        writes.forEach(write -> write.explain(commit, sender, seen, next));
        versions.put(version, next);
        check(version, seen);
    }

    public void restored(long version, State backedUp) {
        versions.put(version, backedUp.copy());
    }

    /** Before a salvage. It may give up, or take back to earlier values, any row but those that can be read now. It adds none. */
    public void doubtAllBut(Sighting readable) {
        now().shown().stream().filter(id -> !readable.rows().containsKey(id)).forEach(now().doubtful()::add);
    }

    /** After a salvage. From this version on the table must stay as it is now. */
    public void settle(long version, Sighting whole) {
        check(version, whole);
        State next = now().copy();
        for (long id : next.doubtful()) {
            next.rows().remove(id);
            Map<String, Object> seen = whole.rows().get(id);
            if (seen != null) {
                Map<Integer, Object> row = new HashMap<>();
                next.columns().stream()
                        .filter(column -> seen.containsKey(column.name()))
                        .forEach(column -> row.put(column.serial(), seen.get(column.name())));
                next.rows().put(id, row);
                next.shown().add(id);
                next.statuses().add(String.valueOf(seen.get(Column.STATUS.name())));
            }
        }
        next.doubtful().clear();
        versions.put(version, next);
    }

    /** Compares every value. Rows may be missing only if a part of the query has failed. */
    public void check(long version, Sighting seen) {
        State state = at(version);
        List<String> names = Stream.concat(
                        Stream.of(Column.KEY), state.columns().stream().map(Column::name))
                .toList();
        if (!names.equals(seen.columns())) {
            throw new Violation(
                    "version %s should have the columns %s; found %s".formatted(version, names, seen.columns()));
        }
        seen.rows().forEach((id, found) -> {
            Map<Integer, Object> row = state.rows().get(id);
            if (state.doubtful().contains(id)) {
                requireOnceGiven(id, found, state.columns());
            } else if (row == null || !state.byName(row).equals(found)) {
                throw new Violation("at version %s row %s should be %s; found %s"
                        .formatted(version, id, row == null ? "absent" : state.byName(row), found));
            }
        });
        List<Long> lost = state.rows().keySet().stream()
                .filter(id -> !seen.rows().containsKey(id) && !state.doubtful().contains(id))
                .toList();
        if (seen.isWhole() && !lost.isEmpty()) {
            throw new Violation("version %s lacks the rows %s".formatted(version, lost));
        }
    }

    /** Checks that each value is one that some write has meant for this row and column. */
    public void requireOnceGiven(long id, Map<String, Object> found, List<Column> columns) {
        for (Column column : columns) {
            Object value = found.get(column.name());
            if (value == null
                    ? column.equals(Column.STATUS)
                    : !given.getOrDefault(id, Set.of()).contains(new Value(column.firstName(), value))) {
                throw new Violation("row %s has never been given %s for '%s'".formatted(id, value, column.name()));
            }
        }
    }

    private void edit(State state, SchemaEdit edit) {
        List<Column> columns = state.columns();
        if (edit instanceof SchemaEdit.Add) {
            Column added = new Column(++serials, edit.column(), edit.column());
            columns.add(added);
        } else if (edit instanceof SchemaEdit.Rename rename) {
            columns.replaceAll(column -> column.name().equals(edit.column())
                    ? new Column(column.serial(), rename.to(), column.firstName())
                    : column);
        } else if (edit instanceof SchemaEdit.Drop) {
            columns.stream()
                    .filter(column -> column.name().equals(edit.column()))
                    .forEach(everDropped::add);
            columns.removeIf(column -> column.name().equals(edit.column()));
        }
    }
}
