import java.io.FileInputStream;
import java.util.HashMap;
import java.util.Map;
import org.apache.arrow.adbc.core.AdbcConnection;
import org.apache.arrow.adbc.core.AdbcDatabase;
import org.apache.arrow.adbc.core.AdbcDriver;
import org.apache.arrow.adbc.core.AdbcStatement;
import org.apache.arrow.adbc.driver.flightsql.FlightSqlConnectionProperties;
import org.apache.arrow.adbc.driver.flightsql.FlightSqlDriver;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;

/** Uses a SQL server through ADBC. Its arguments are the server's URL, the authority's file, a credential, and queries. */
public class AdbcSession {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = new HashMap<>();
        AdbcDriver.PARAM_URI.set(settings, arguments[0]);
        FlightSqlConnectionProperties.TLS_ROOT_CERTS.set(settings, new FileInputStream(arguments[1]));
        AdbcDriver.PARAM_USERNAME.set(settings, "anyone");
        AdbcDriver.PARAM_PASSWORD.set(settings, arguments[2]);
        try (AdbcDatabase database = new FlightSqlDriver(new RootAllocator()).open(settings);
                AdbcConnection connection = database.connect()) {
            print(connection.getObjects(AdbcConnection.GetObjectsDepth.ALL, null, null, null, null, null));
            for (int query = 3; query < arguments.length; query++) {
                try (AdbcStatement statement = connection.createStatement()) {
                    statement.setSqlQuery(arguments[query]);
                    print(statement.executeQuery().getReader());
                } catch (Exception e) {
                    System.out.println("error: " + e.getMessage());
                }
            }
        }
        System.exit(0);
    }

    private static void print(ArrowReader reader) throws Exception {
        try (reader) {
            while (reader.loadNextBatch()) {
                System.out.print(reader.getVectorSchemaRoot().contentToTSVString());
            }
        }
    }
}
