package io.fedcat.stores.jdbc.sqlite;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.StoreException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * The source that a lane's database belongs to. SQLite opens a file by its name, so a link that a tenant has just put in place may
 * lead it to another's lane. A database therefore says whose it is, by the name of its source's directory.
 */
final class LaneOwner {
    private LaneOwner() {}

    /** Only an empty database gets an owner, since a link could otherwise have one put into another's lane. */
    static void record(Connection database, Path file) throws SQLException {
        if (finds(database, "SELECT 1 FROM sqlite_master")) {
            throw new StoreException("expected %s to be a new database; found tables in it".formatted(file));
        }
        try (Statement create = database.createStatement()) {
            create.execute("CREATE TABLE lane_owner (name TEXT NOT NULL)");
        }
        try (PreparedStatement insert = database.prepareStatement("INSERT INTO lane_owner VALUES (?)")) {
            insert.setString(1, ownerOf(file));
            insert.executeUpdate();
        }
    }

    /** A lane that an earlier release created has no owner, and passes. */
    static void require(Connection database, Path file) throws SQLException {
        if (!finds(database, "SELECT 1 FROM sqlite_master WHERE type = 'table' AND name = 'lane_owner'")) {
            return;
        }
        try (Statement select = database.createStatement();
                ResultSet owner = select.executeQuery("SELECT name FROM lane_owner")) {
            if (!owner.next() || !ownerOf(file).equals(owner.getString(1))) {
                throw new StoreException(
                        "expected %s to be a database of that directory's source; found another source's"
                                .formatted(file));
            }
        }
    }

    static String ofLane(Path directory) {
        return directory.getName(directory.getNameCount() - 2).toString();
    }

    /** A database is at {@code SOURCE'S DIRECTORY/lane-N/FILE}. */
    private static String ownerOf(Path file) {
        return ofLane(requireNonNull(file.getParent()));
    }

    private static boolean finds(Connection database, String query) throws SQLException {
        try (Statement select = database.createStatement();
                ResultSet rows = select.executeQuery(query)) {
            return rows.next();
        }
    }
}
