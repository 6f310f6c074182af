import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;

/** A Flink batch job that answers each line of SQL with a line of rows, or with an error. The tests start it from this source. */
public class FlinkSqlLines {
    public static void main(String[] arguments) throws Exception {
        PrintStream out = System.out;
        System.setOut(System.err);
        TableEnvironment flink = TableEnvironment.create(EnvironmentSettings.inBatchMode());
        flink.getConfig()
                .set("parallelism.default", "2")
                .set("table.exec.iceberg.infer-source-parallelism", "false")
                .set("classloader.check-leaked-classloader", "false")
                .set("rest.bind-address", "127.0.0.1")
                .set("jobmanager.bind-host", "127.0.0.1")
                .set("taskmanager.bind-host", "127.0.0.1");
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        for (String sql = in.readLine(); sql != null; sql = in.readLine()) {
            StringJoiner answer = new StringJoiner(";");
            try (CloseableIterator<Row> rows = flink.executeSql(sql).collect()) {
                rows.forEachRemaining(row -> answer.add(IntStream.range(0, row.getArity())
                        .mapToObj(i -> String.valueOf(row.getField(i)))
                        .collect(Collectors.joining(","))));
            } catch (Exception e) {
                e.printStackTrace();
                out.println("error: " + (e + "; " + e.getCause()).replace('\n', ' '));
                continue;
            }
            out.println(answer);
        }
    }
}
