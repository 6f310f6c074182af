package io.fedcat.cli;

import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Properties;

/**
 * Binds and reads times through JDBC, and prints what it finds. It needs a JVM for each time zone, since the driver keeps the first
 * zone that it sees. Its arguments are the JDBC URL, the authority's file and a credential.
 */
final class JdbcTimes {
    private static final Instant SENT = Instant.parse("2027-01-01T00:00:07Z");

    private interface Binding {
        void bind(PreparedStatement query) throws SQLException;
    }

    private interface Getter {
        Object get(ResultSet row) throws SQLException;
    }

    private JdbcTimes() {}

    public static void main(String[] arguments) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("tlsRootCerts", arguments[1]);
        properties.setProperty("token", arguments[2]);
        properties.setProperty("fedcat-jvm-zone", ZoneId.systemDefault().getId());
        try (Connection jdbc = DriverManager.getConnection(arguments[0], properties)) {
            String find = "SELECT id FROM port.moves WHERE sent = ?";
            bind(jdbc, "bound instant", find, query -> query.setTimestamp(1, Timestamp.from(SENT)));
            bind(jdbc, "bound text", find + "::varchar::timestamptz", query -> query.setString(1, SENT.toString()));
            Timestamp noon = Timestamp.valueOf("2026-06-01 12:00:00.5");
            bind(jdbc, "bound timestamp", "SELECT ?::timestamp::varchar", query -> query.setTimestamp(1, noon));
            bind(jdbc, "bound time", "SELECT ?::time::varchar", query -> query.setTime(1, Time.valueOf("12:00:00")));
            bind(jdbc, "bound date", "SELECT ?::date::varchar", query -> query.setDate(1, Date.valueOf("2026-06-01")));

            String sent = "SELECT sent FROM port.moves WHERE id = 7";
            read(jdbc, "instant", sent, row -> row.getTimestamp(1).toInstant());
            read(jdbc, "instant's text", sent, row -> row.getString(1));
            read(jdbc, "time's text", "SELECT TIME '10:00'", row -> row.getString(1));
            read(jdbc, "nested", "SELECT [TIMESTAMP '2026-06-01 10:00']", row -> row.getString(1));
            read(jdbc, "date", "SELECT DATE '2026-06-01'", row -> row.getDate(1));
            read(jdbc, "error", "SELECT error('no time')", row -> row.getString(1));
            try (ResultSet column = jdbc.getMetaData().getColumns(null, "port", "moves", "sent")) {
                System.out.println("listed: " + (column.next() ? column.getInt("DATA_TYPE") : "nothing"));
            }
        }
        System.exit(0);
    }

    private static void bind(Connection jdbc, String name, String sql, Binding binding) {
        ask(jdbc, name, sql, binding, row -> row.getString(1));
    }

    private static void read(Connection jdbc, String name, String sql, Getter getter) {
        ask(jdbc, name, sql, query -> {}, getter);
    }

    private static void ask(Connection jdbc, String name, String sql, Binding binding, Getter getter) {
        try (PreparedStatement query = jdbc.prepareStatement(sql)) {
            binding.bind(query);
            ResultSet rows = query.executeQuery();
            System.out.println(name + ": " + (rows.next() ? getter.get(rows) : "no row"));
        } catch (SQLException | RuntimeException e) {
            System.out.println(name + ": refused: " + e + " " + e.getCause());
        }
    }
}
