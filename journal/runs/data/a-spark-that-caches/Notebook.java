import org.apache.spark.sql.*;

/** A notebook: one cell builds a DataFrame, and a later one runs it. Arguments: names and URLs of catalogs, in turn. */
public class Notebook {
    public static void main(String[] a) throws Exception {
        var builder = SparkSession.builder().master("local[2]").config("spark.ui.enabled", "false").config("spark.driver.host", "127.0.0.1");
        for (int i = 0; i < a.length; i += 2) {
            String key = "spark.sql.catalog." + a[i];
            builder.config(key, "org.apache.iceberg.spark.SparkCatalog").config(key + ".type", "rest").config(key + ".uri", a[i + 1])
                    .config(key + ".cache-enabled", String.valueOf(a[i].endsWith("caching")));
        }
        SparkSession spark = builder.getOrCreate();
        spark.range(1).collectAsList();
        var frames = new java.util.LinkedHashMap<String, Dataset<Row>>();
        int[] waits = {0, 25, 310};
        for (int wait : waits) for (int i = 0; i < a.length; i += 2) {
            frames.put(a[i] + " after " + wait, spark.table(a[i] + ".t.w" + wait));
            if (wait == 0) show(a[i] + " at once", frames.get(a[i] + " after 0"));
        }
        for (int w = 1; w < waits.length; w++) {
            Thread.sleep(1000L * (waits[w] - waits[w - 1]));
            for (int i = 0; i < a.length; i += 2) show(a[i] + " after " + waits[w] + " s", frames.get(a[i] + " after " + waits[w]));
        }
        System.exit(0);
    }

    static void show(String what, Dataset<Row> frame) {
        try { System.out.println("RESULT " + what + ": " + frame.collectAsList()); }
        catch (Exception e) { System.out.println("RESULT " + what + ": " + (String.valueOf(e + " " + e.getCause()).contains("fedcat refuses") ? "refused" : e)); }
    }
}
