import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Runs a statement. It prints a query's first value, and otherwise the milliseconds that the statement alone took. */
public final class DuckDb {
    private DuckDb() {}

    public static void main(String[] arguments) throws SQLException {
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = database.createStatement()) {
            sql.execute("SET TimeZone = 'UTC'; SET threads = " + Runtime.getRuntime().availableProcessors());
            long start = System.nanoTime();
            if (sql.execute(arguments[0])) {
                ResultSet row = sql.getResultSet();
                System.out.println(row.next() ? row.getString(1) : "");
            } else {
                System.out.println((System.nanoTime() - start) / 1_000_000);
            }
        }
    }
}
