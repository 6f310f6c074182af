package io.fedcat.stores.jdbc;

import io.fedcat.local.stores.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;

/** Runs statements as a PostgreSQL server's administrator. */
final class Psql {
    private Psql() {}

    /** Returns the first value of the result, or an empty string if there is none. */
    static String run(PostgresServer server, String database, String statement) {
        Map<String, String> login = server.settings();
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:" + server.location() + "/" + database, login.get("user"), login.get("password"));
                Statement sql = connection.createStatement()) {
            ResultSet result = sql.execute(statement) ? sql.getResultSet() : null;
            return result != null && result.next() ? result.getString(1) : "";
        } catch (SQLException e) {
            throw new IllegalStateException(statement, e);
        }
    }

    /** Runs a statement on the tables of the database's only lane. */
    static void inLane(PostgresServer server, String database, String statement) {
        String schema = run(server, database, "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'fedcat%'");
        run(server, database, "SET search_path = \"" + schema + "\"; " + statement);
    }
}
