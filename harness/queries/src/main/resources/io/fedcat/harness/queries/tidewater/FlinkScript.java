import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/** Runs a file of Flink's streaming SQL in this process, with a checkpoint each minute. It is started from this source. */
public class FlinkScript {
    public static void main(String[] arguments) throws Exception {
        TableEnvironment flink = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
        flink.getConfig()
                .set("parallelism.default", "4")
                .set("execution.checkpointing.interval", "1 min")
                // Otherwise the first checkpoint comes at a random time.
                .set("execution.checkpointing.min-pause", "55 s")
                .set("pipeline.object-reuse", "true")
                .set("restart-strategy.type", "none")
                .set("classloader.check-leaked-classloader", "false")
                .set("rest.bind-address", "127.0.0.1")
                .set("jobmanager.bind-host", "127.0.0.1")
                .set("taskmanager.bind-host", "127.0.0.1");
        for (String statement : Files.readString(Path.of(arguments[0])).split(";\n")) {
            flink.executeSql(statement).await();
        }
    }
}
