package io.fedcat.stores.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.ScalarType;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** DuckDB takes its time zone from the process's environment and not from the JVM, so this test needs a process. */
@Timeout(120)
class TimeZoneIT {
    /** Older writers, such as Spark with INT96, store a timestamptz without saying that it is in UTC. */
    @Test
    void aTimestampThatAFileHoldsWithoutAZoneIsReadAsUtc(@TempDir Path dir) throws Exception {
        ProcessBuilder inTokyo = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Reader.class.getName(),
                dir.resolve("epoch.parquet").toString());
        inTokyo.environment().put("TZ", "Asia/Tokyo");
        Process reader = inTokyo.redirectError(ProcessBuilder.Redirect.INHERIT).start();

        assertThat(new String(reader.getInputStream().readAllBytes(), UTF_8)).contains("microseconds: 0.");
    }

    /** Writes midnight of 1970-01-01 without a zone, and prints what a timestamptz column reads. */
    static final class Reader {
        private Reader() {}

        public static void main(String[] arguments) throws SQLException {
            List<FileField> fields = List.of(new FileField(1, "t", ScalarType.parse("timestamptz")));
            try (Connection database = Sql.connectStreaming();
                    Statement sql = database.createStatement()) {
                sql.execute("COPY (SELECT TIMESTAMP '1970-01-01' AS t) TO '%s' (FORMAT parquet, FIELD_IDS {t: 1})"
                        .formatted(arguments[0]));
                try (ResultSet row =
                        sql.executeQuery("SELECT epoch_us(t) FROM " + Sql.readParquet(List.of(arguments[0]), fields))) {
                    row.next();
                    System.out.println("microseconds: " + row.getLong(1) + ".");
                }
            }
        }
    }
}
