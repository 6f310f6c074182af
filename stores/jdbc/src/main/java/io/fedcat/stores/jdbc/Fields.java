package io.fedcat.stores.jdbc;

import io.fedcat.model.table.Field;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.row.Projection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The SQL columns that a lane has for the table's fields. One is added by the first writer that needs it, and reads as
 * null until then. One that has been dropped is remembered, so that it fails to read instead.
 */
final class Fields {
    private final Transaction sql;
    private final Map<String, State> states = new HashMap<>();

    private enum State {
        PLAIN,
        INDEXED,
        DROPPED
    }

    Fields(Transaction sql) throws SQLException {
        this.sql = sql;
        sql.query(row -> Map.entry(row.getString(1), State.valueOf(row.getString(2))), "SELECT name, state FROM fields")
                .forEach(field -> states.put(field.getKey(), field.getValue()));
    }

    static void create(Transaction sql) throws SQLException {
        sql.execute("CREATE TABLE fields (name TEXT PRIMARY KEY, state TEXT NOT NULL)");
    }

    /** The SQL for a field's value. */
    String expression(Field field) {
        State state = states.get(field.name());
        if (state == State.DROPPED) {
            throw new MissingDataException("the field '%s' has been collected".formatted(field.name()));
        }
        return state == null ? "NULL" : quote(field.name());
    }

    /** Gives every column a place, and the key an index. */
    void provideFor(Projection columns) throws SQLException {
        List<String> key = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            String name = columns.fields().get(i).name();
            if (!states.containsKey(name)) {
                sql.execute("ALTER TABLE versions ADD COLUMN "
                        + sql.dialect()
                                .column(quote(name), columns.columns().get(i).type()));
                set(name, State.PLAIN);
            }
            if (columns.columns().get(i).key() && states.get(name) != State.DROPPED) {
                key.add(name);
            }
        }
        if (!key.isEmpty() && !Set.copyOf(key).equals(named(State.INDEXED))) {
            dropIndex();
            sql.execute("CREATE INDEX by_key ON versions (%s)"
                    .formatted(key.stream().map(Fields::quote).collect(Collectors.joining(", "))));
            for (String name : key) {
                set(name, State.INDEXED);
            }
        }
    }

    /** The fields that take up room and are not among {@code mapped}. */
    List<String> unused(Set<String> mapped) {
        return states.keySet().stream()
                .filter(name -> states.get(name) != State.DROPPED && !mapped.contains(name))
                .toList();
    }

    void drop(String name) throws SQLException {
        if (states.get(name) == State.INDEXED) {
            dropIndex();
        }
        sql.execute("ALTER TABLE versions DROP COLUMN " + quote(name));
        set(name, State.DROPPED);
    }

    /** A restored catalog does not know which fields its lost commits used, and may choose their names again. */
    void forgetAllBut(Set<String> mapped) throws SQLException {
        for (String name : unused(mapped)) {
            drop(name);
        }
        for (String name : named(State.DROPPED)) {
            if (!mapped.contains(name)) {
                sql.execute("DELETE FROM fields WHERE name = ?", name);
            }
        }
    }

    private void dropIndex() throws SQLException {
        sql.execute("DROP INDEX IF EXISTS by_key");
        for (String name : named(State.INDEXED)) {
            set(name, State.PLAIN);
        }
    }

    private Set<String> named(State state) {
        return states.keySet().stream()
                .filter(name -> states.get(name) == state)
                .collect(Collectors.toSet());
    }

    private void set(String name, State state) throws SQLException {
        sql.execute(
                "INSERT INTO fields VALUES (?, ?) ON CONFLICT (name) DO UPDATE SET state = excluded.state",
                name,
                state.name());
        states.put(name, state);
    }

    private static String quote(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
