package io.fedcat.stores.jdbc;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Field;
import io.fedcat.stores.jdbc.sql.Kind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The SQL columns that a lane has for the table's fields. One is added by the first writer that needs it, and reads as
 * null until then. One that has been dropped is remembered, so that it fails to read instead.
 */
final class Fields {
    /** PostgreSQL allows a table 1,600 columns in its life. The rest are left for keys. */
    private static final int MOST_COLUMNS = 1500;

    /** PostgreSQL indexes no more columns. A search tests the key's others in the rows that it finds. */
    private static final int MOST_INDEXED = 32;

    /** Stands between a name and a restore in an entry of {@link #bury}. No field has it in its name. */
    private static final String BURIED_AT = "@";

    private final Transaction sql;
    private final NavigableMap<String, Entry> entries = new TreeMap<>();
    private int lastNumber;

    /**
     * @param number stands for the field in the checksums of rows. No other field of the lane ever has it.
     * @param definition of its SQL column
     * @param state the name of a {@link State}. It stays text, since a damaged one must reach the checksum.
     */
    private record Entry(int number, String definition, String state) {}

    private enum State {
        PLAIN,
        INDEXED,
        /** It is in the key's index, which has a {@link KeyDigest} in place of each text or binary value. */
        DIGESTED,
        /** It has no SQL column, and all its values are {@linkplain RowCodec packed}. */
        PACKED,
        DROPPED
    }

    /** @param lastNumber the highest that a field of the lane has had */
    Fields(Transaction sql, int lastNumber) throws SQLException {
        this.sql = sql;
        this.lastNumber = lastNumber;
        sql.queryNames(
                        row -> Map.entry(text(row, 1), new Entry(row.getInt(2), text(row, 3), text(row, 4))),
                        "SELECT name, number, definition, state FROM fields")
                .forEach(field -> entries.put(field.getKey(), field.getValue()));
    }

    static void create(Transaction sql) throws SQLException {
        sql.execute("CREATE TABLE fields (name TEXT PRIMARY KEY, number INTEGER, definition TEXT, state TEXT)");
    }

    int lastNumber() {
        return lastNumber;
    }

    /** A field that went missing would read as null, so the lane's checksum covers them all. */
    void addTo(Checksum checksum) {
        entries.forEach((name, entry) ->
                checksum.add(name).add(entry.number()).add(entry.definition()).add(entry.state()));
    }

    /** The number of each column's field, or 0 if the lane does not have the field yet. */
    int[] numbers(Projection columns) {
        return columns.fields().stream()
                .map(field -> entries.get(field.name()))
                .mapToInt(entry -> entry == null ? 0 : entry.number())
                .toArray();
    }

    /** The SQL for a field's value. */
    String expression(Field field) {
        if (is(field.name(), State.DROPPED) || wasBuried(field)) {
            throw new MissingDataException(
                    ("the field '%s' has been collected. If its column came back with a backup, restore a later backup or the"
                                    + " store too. Otherwise drop the column again (fedcat schema drop-column), and then run: fedcat salvage")
                            .formatted(field.name()));
        }
        return entries.containsKey(field.name()) && hasColumn(field) ? quote(field.name()) : "NULL";
    }

    /** Whether a field has a SQL column, or may get one. */
    boolean hasColumn(Field field) {
        return !is(field.name(), State.PACKED);
    }

    /** Whether the key's index has {@linkplain KeyDigest digests}. */
    boolean digestsKeys() {
        return !named(State.DIGESTED).isEmpty();
    }

    /** The expressions of the key's index. */
    List<String> indexedBy(Projection columns) {
        return indexedBy(columns, digestsKeys());
    }

    private List<String> indexedBy(Projection columns, boolean digested) {
        return IntStream.range(0, columns.size())
                .filter(i -> columns.columns().get(i).key()
                        && !is(columns.fields().get(i).name(), State.DROPPED))
                .limit(MOST_INDEXED)
                .mapToObj(i -> {
                    String value = keyExpression(columns.fields().get(i));
                    return digested && KeyDigest.covers(Kind.of(columns.types().get(i))) ? KeyDigest.of(value) : value;
                })
                .toList();
    }

    /** The SQL for the value of a key's field. */
    String keyExpression(Field field) {
        if (!hasColumn(field)) {
            throw new StoreException("expected the key's field '%s' to have a SQL column; found none. Remap the column"
                    .formatted(field.name()));
        }
        return expression(field);
    }

    /**
     * Gives every column a place, and the key an index.
     *
     * @param mayPack whether the catalog's level allows fields without a SQL column
     * @param longKeys whether the index must take keys of any length from now on
     */
    void provideFor(Projection columns, boolean mayPack, boolean longKeys) throws SQLException {
        List<String> key = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            String name = columns.fields().get(i).name();
            String definition =
                    sql.dialect().column(quote(name), columns.columns().get(i).type());
            Entry known = entries.get(name);
            if (known == null
                    && mayPack
                    && lastNumber >= MOST_COLUMNS
                    && !columns.columns().get(i).key()) {
                put(name, new Entry(++lastNumber, definition, State.PACKED.name()));
            } else if (known == null) {
                sql.execute("ALTER TABLE versions ADD COLUMN " + definition);
                put(name, new Entry(++lastNumber, definition, State.PLAIN.name()));
            } else if (!known.definition().equals(definition)) {
                // The database would convert the values, and round doubles into a column of whole numbers.
                throw new StoreException("expected the field %s for the column '%s'; found %s. Remap the column"
                        .formatted(definition, columns.columns().get(i).name(), known.definition()));
            }
            if (columns.columns().get(i).key() && !is(name, State.DROPPED)) {
                key.add(name);
            }
        }
        State indexed = longKeys || digestsKeys() ? State.DIGESTED : State.INDEXED;
        if (!key.isEmpty() && !Set.copyOf(key).equals(named(indexed))) {
            dropIndex();
            sql.execute("CREATE INDEX by_key ON versions (%s)"
                    .formatted(String.join(", ", indexedBy(columns, indexed == State.DIGESTED))));
            for (String name : key) {
                set(name, indexed);
            }
        }
    }

    /** The fields that take up room and are not needed. */
    List<String> unused(Predicate<String> isNeeded) {
        return entries.keySet().stream()
                .filter(name -> !is(name, State.DROPPED) && !isNeeded.test(name))
                .toList();
    }

    void drop(String name) throws SQLException {
        if (is(name, State.INDEXED) || is(name, State.DIGESTED)) {
            dropIndex();
        }
        if (!is(name, State.PACKED)) {
            sql.execute("ALTER TABLE versions DROP COLUMN " + quote(name));
        }
        set(name, State.DROPPED);
    }

    /** The numbers of the fields that are not among {@code names}, whether or not they have been dropped. */
    Set<Long> numbersOfAllBut(Set<String> names) {
        return entries.entrySet().stream()
                .filter(field -> !names.contains(field.getKey()))
                .map(field -> (long) field.getValue().number())
                .collect(Collectors.toCollection(HashSet::new));
    }

    Set<Long> numbersAbove(long number) {
        return numbersOfAllBut(Set.of()).stream().filter(own -> own > number).collect(Collectors.toSet());
    }

    Set<Long> numbersOfDropped() {
        return named(State.DROPPED).stream()
                .map(name -> (long) Objects.requireNonNull(entries.get(name)).number())
                .collect(Collectors.toSet());
    }

    /** A restored catalog does not know which fields its lost commits added, and may choose their names again. */
    void forget(Set<Long> numbers) throws SQLException {
        for (Map.Entry<String, Entry> field : Map.copyOf(entries).entrySet()) {
            String name = field.getKey();
            if (!name.contains(BURIED_AT)
                    && numbers.contains((long) field.getValue().number())) {
                if (!is(name, State.DROPPED)) {
                    drop(name);
                }
                sql.execute("DELETE FROM fields WHERE name = ?", name);
                entries.remove(name);
            }
        }
    }

    /** For fields that are about to be forgotten, though rows that stay have values in them. Another backup may still map them. */
    void bury(Set<Long> numbers, long restoredAt) throws SQLException {
        for (Map.Entry<String, Entry> field : new TreeMap<>(entries).entrySet()) {
            if (numbers.contains((long) field.getValue().number())) {
                put(field.getKey() + BURIED_AT + restoredAt, new Entry(0, "", State.DROPPED.name()));
            }
        }
    }

    private boolean wasBuried(Field field) {
        String prefix = field.name() + BURIED_AT;
        return entries.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                .anyMatch(name -> Long.parseLong(name.substring(prefix.length()))
                        > field.choice().since());
    }

    private void dropIndex() throws SQLException {
        sql.execute("DROP INDEX IF EXISTS by_key");
        for (State indexed : List.of(State.INDEXED, State.DIGESTED)) {
            for (String name : named(indexed)) {
                set(name, State.PLAIN);
            }
        }
    }

    private Set<String> named(State state) {
        return entries.keySet().stream().filter(name -> is(name, state)).collect(Collectors.toSet());
    }

    private boolean is(String name, State state) {
        Entry entry = entries.get(name);
        return entry != null && entry.state().equals(state.name());
    }

    private void set(String name, State state) throws SQLException {
        Entry entry = Objects.requireNonNull(entries.get(name));
        put(name, new Entry(entry.number(), entry.definition(), state.name()));
    }

    private void put(String name, Entry entry) throws SQLException {
        sql.execute(
                "INSERT INTO fields VALUES (?, ?, ?, ?) ON CONFLICT (name) DO UPDATE SET state = excluded.state",
                name,
                entry.number(),
                entry.definition(),
                entry.state());
        entries.put(name, entry);
    }

    private static String text(ResultSet row, int column) throws SQLException {
        return String.valueOf(row.getString(column));
    }

    static String quote(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
