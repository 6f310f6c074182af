import org.apache.spark.sql.SparkSession;

/** A Spark job that runs its arguments as SQL. The tests start it from this source, on Spark's class path. */
public class OwnerJob {
    public static void main(String[] statements) throws Exception {
        try (SparkSession spark = SparkSession.builder().appName("owner").getOrCreate()) {
            for (String statement : statements) {
                spark.sql(statement).show(false);
            }
        }
    }
}
