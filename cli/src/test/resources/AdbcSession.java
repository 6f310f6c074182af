import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.InputStreamReader;
import java.util.Base64;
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

/** Uses a SQL server through ADBC. Its arguments are the server's URL, the authority's file, a credential, and queries. Without any query, it runs a statement for each line of its input: the SQL in Base64, and then the word "prepared" if it is to be. */
public class AdbcSession {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = new HashMap<>();
        AdbcDriver.PARAM_URI.set(settings, arguments[0]);
        FlightSqlConnectionProperties.TLS_ROOT_CERTS.set(settings, new FileInputStream(arguments[1]));
        AdbcDriver.PARAM_USERNAME.set(settings, "anyone");
        AdbcDriver.PARAM_PASSWORD.set(settings, arguments[2]);
        settings.put(FlightSqlConnectionProperties.RPC_CALL_HEADER_PREFIX + "fedcat-autocommit", "always");
        try (AdbcDatabase database = new FlightSqlDriver(new RootAllocator()).open(settings);
                AdbcConnection connection = database.connect()) {
            print(connection.getObjects(AdbcConnection.GetObjectsDepth.ALL, null, null, null, null, null));
            if (arguments.length == 3) {
                new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> System.out.println("outcome: " + update(connection, line.split(" "))));
            }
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

    private static String update(AdbcConnection connection, String[] words) {
        try (AdbcStatement statement = connection.createStatement()) {
            statement.setSqlQuery(new String(Base64.getDecoder().decode(words[0]), "UTF-8"));
            if (words.length > 1) {
                statement.prepare();
            }
            return String.valueOf(statement.executeUpdate().getAffectedRows());
        } catch (Exception e) {
            return "refused: " + String.valueOf(e.getMessage()).replaceAll("\\R", " ");
        }
    }

    private static void print(ArrowReader reader) throws Exception {
        try (reader) {
            while (reader.loadNextBatch()) {
                System.out.print(reader.getVectorSchemaRoot().contentToTSVString());
            }
        }
    }
}
