import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;

/** A Spark job that answers each line of SQL with a line of rows, or with an error. The tests start it from this source. */
public class SparkSqlLines {
    public static void main(String[] arguments) throws Exception {
        PrintStream out = System.out;
        System.setOut(System.err);
        SparkSession spark = SparkSession.builder().appName("reader").getOrCreate();
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        for (String sql = in.readLine(); sql != null; sql = in.readLine()) {
            try {
                out.println(spark.sql(sql).collectAsList().stream().map(row -> row.mkString(",")).collect(Collectors.joining(";")));
            } catch (Exception e) {
                e.printStackTrace();
                out.println("error: " + (e + "; " + e.getCause()).replace('\n', ' '));
            }
        }
    }
}
