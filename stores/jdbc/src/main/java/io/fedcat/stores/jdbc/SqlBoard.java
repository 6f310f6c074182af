package io.fedcat.stores.jdbc;

import io.fedcat.stores.hold.Board;
import io.fedcat.stores.jdbc.sql.Database;
import io.fedcat.stores.jdbc.sql.Dialect;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A row store's board. It is apart from the lanes, since a store that was never written has none. */
record SqlBoard(Database database, Dialect dialect) implements Board {
    private static final String TABLE = "board";

    @Override
    public Map<String, byte[]> read() {
        if (!database.exists(Database.NOTE)) {
            return Map.of();
        }
        return database.read(Database.NOTE, connection -> notesIn(new Transaction(connection, dialect))).stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, note -> Base64.getMimeDecoder().decode(note.getValue())));
    }

    private static List<Map.Entry<String, String>> notesIn(Transaction sql) throws SQLException {
        return sql.query(row -> true, sql.dialect().findTable(), TABLE).isEmpty()
                ? List.of()
                : sql.queryNames(
                        row -> Map.entry(row.getString(1), row.getString(2)), "SELECT name, note FROM " + TABLE);
    }

    @Override
    public void post(String name, byte[] note) {
        database.write(Database.NOTE, connection -> {
            Transaction sql = new Transaction(connection, dialect);
            sql.execute("CREATE TABLE IF NOT EXISTS " + TABLE + " (name TEXT PRIMARY KEY, note TEXT NOT NULL)");
            sql.execute(
                    "INSERT INTO " + TABLE + " VALUES (?, ?) ON CONFLICT DO NOTHING",
                    name,
                    Base64.getEncoder().encodeToString(note));
        });
    }

    @Override
    public void remove(Collection<String> names) {
        database.write(Database.NOTE, connection -> {
            for (String name : names) {
                new Transaction(connection, dialect).execute("DELETE FROM " + TABLE + " WHERE name = ?", name);
            }
        });
    }
}
