package io.fedcat.harness.engines;

import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Spark 4.1 with Iceberg's own connector and nothing of fedcat's. The front plans its scans. */
public final class StockSpark implements Engine {
    private static final Path HARNESS = Path.of("..").toAbsolutePath().normalize();

    private final Process process;
    private final SparkJob job;

    /** @param s3 the bucket's settings, under Iceberg's names */
    public StockSpark(LocalCluster cluster, String frontUrl, Map<String, String> s3, Path home) throws IOException {
        Map<String, String> catalog = new HashMap<>(s3);
        catalog.putAll(
                Map.of("type", "rest", "uri", frontUrl, "cache-enabled", "false", "header.fedcat-planning", "front"));
        List<String> command = new ArrayList<>(List.of(
                Jvm.JAVA.toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-XX:ReservedCodeCacheSize=256m",
                "-XX:+DisplayVMOutputToStderr",
                "-Dspark.sql.codegen.wholeStage=false",
                "-Dspark.sql.adaptive.enabled=false",
                "-Dspark.log.level=WARN",
                "-Djava.io.tmpdir=" + Files.createDirectories(home),
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-Dspark.master=local[2]",
                "-Dspark.app.name=reader",
                "-Dspark.ui.enabled=false",
                "-Dspark.sql.shuffle.partitions=2",
                "-Dspark.sql.catalog.front=org.apache.iceberg.spark.SparkCatalog"));
        catalog.forEach((key, value) -> command.add("-Dspark.sql.catalog.front.%s=%s".formatted(key, value)));
        command.addAll(List.of(
                "-cp",
                Files.readString(HARNESS.resolve("iceberg-spark/target/class-path.txt"))
                        + File.pathSeparator
                        + HARNESS.resolve("spark/target/sql-lines.jar"),
                "io.fedcat.harness.spark.SqlLines",
                "2"));
        Path log = home.resolve("spark.log");
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(home.toFile()).redirectError(log.toFile());
        builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        this.process = builder.start();
        cluster.own(process.toHandle());
        this.job = new SparkJob(process, log);
    }

    @Override
    public List<List<@Nullable String>> query(String sql) {
        return job.run(TABLE.matcher(sql).replaceAll("front.$1"));
    }

    @Override
    public List<List<@Nullable String>> queryAt(long version, String sql) {
        return job.run(TABLE.matcher(sql)
                .replaceAll(table -> "front.%s-at-%s`".formatted(table.group(1).replace(".", ".`"), version)));
    }

    @Override
    public List<List<@Nullable String>> queryFiles(Path directory, String sql) {
        return job.run(TABLE.matcher(sql).replaceAll("parquet.`%s`".formatted(directory)));
    }

    @Override
    public void close() {
        Exits.kill(process);
    }
}
