package io.fedcat.harness.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.AllowedLocations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A standalone Spark: a master, two workers with an executor each, and a job submitted with the packaged jar. That jar is
 * all that any of them has of fedcat. The driver and the executors have different {@link HostSettings}. Several threads may
 * run queries at once.
 */
public final class SparkEngine implements Engine {
    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    private static final Pattern MASTER = Pattern.compile("spark://127.0.0.1:\\d+");
    private static final int CONCURRENT_QUERIES = 8;

    private final LocalCluster catalog;
    private final Path storeSettings;
    private final Path home;
    private final List<Process> processes = new ArrayList<>();
    private final SparkJob job;
    private @Nullable Path viewed;

    public SparkEngine(LocalCluster catalog, Path storeSettings, Path home) throws IOException {
        this.catalog = catalog;
        this.storeSettings = storeSettings;
        this.home = Files.createDirectories(home);
        Files.createSymbolicLink(home.resolve("jars"), ROOT.resolve("harness/spark/target/home/jars"));
        Files.createFile(home.resolve("RELEASE"));

        Process started =
                start("master", HostSettings.NEW_YORK, "master.Master --host 127.0.0.1 --port 0 --webui-port 0");
        String master = await().atMost(Duration.ofMinutes(2))
                .failFast(() -> assertThat(started.isAlive()).as(log("master")).isTrue())
                .until(this::masterUrl, Optional::isPresent)
                .orElseThrow();
        for (HostSettings host : List.of(HostSettings.TURKISH_ON_LORD_HOWE, HostSettings.NO_LOCALE)) {
            String worker = "worker-" + host;
            start(
                    worker,
                    host,
                    "worker.Worker --cores 2 --memory 1g --webui-port 0 --work-dir %s %s".formatted(worker, master));
        }
        Process driver = start("driver", HostSettings.NEW_YORK, """
                SparkSubmit --master %s --jars %s
                --conf spark.sql.catalog.fedcat=io.fedcat.engines.spark.FedcatCatalog
                --conf spark.sql.catalog.fedcat.url=%s
                --conf spark.cores.max=4 --conf spark.scheduler.minRegisteredResourcesRatio=1
                --conf spark.scheduler.maxRegisteredResourcesWaitingTime=3min
                --conf spark.sql.shuffle.partitions=4 --conf spark.ui.enabled=false
                --class io.fedcat.harness.spark.SqlLines %s %d""".formatted(
                        master,
                        ROOT.resolve("engines/spark/target/fedcat-spark.jar"),
                        catalog.catalogUrl(),
                        ROOT.resolve("harness/spark/target/sql-lines.jar"),
                        CONCURRENT_QUERIES));
        this.job = new SparkJob(driver, home.resolve("driver.log"));
    }

    @Override
    public List<List<@Nullable String>> query(String sql) {
        return job.run(TABLE.matcher(sql).replaceAll("fedcat.$1"));
    }

    @Override
    public List<List<@Nullable String>> queryAt(long version, String sql) {
        return job.run(TABLE.matcher(sql).replaceAll("fedcat.$1 VERSION AS OF " + version));
    }

    @Override
    public List<List<@Nullable String>> queryFiles(Path directory, String sql) {
        // Spark runs a job to learn the files' schema, which its users would not repeat for each query.
        if (!directory.equals(viewed)) {
            job.run("CREATE OR REPLACE TEMPORARY VIEW files USING parquet OPTIONS (path '%s')".formatted(directory));
            viewed = directory;
        }
        return job.run(TABLE.matcher(sql).replaceAll("files"));
    }

    private String log(String process) {
        try {
            return Files.readString(home.resolve(process + ".log"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        List<ProcessHandle> all = processes.stream()
                .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
                .toList();
        all.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(Exits::await);
    }

    @Override
    public String toString() {
        return "Spark";
    }

    private Optional<String> masterUrl() {
        return MASTER.matcher(log("master")).results().map(MatchResult::group).findFirst();
    }

    /** As Spark's own scripts would, which Maven does not serve. */
    private Process start(String name, HostSettings host, String line) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Jvm.JAVA.toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "-Dspark.master.rest.enabled=false",
                "-cp",
                "jars/*"));
        command.addAll(List.of(("org.apache.spark.deploy." + line).split("\\s+")));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(home.toFile())
                .redirectError(home.resolve(name + ".log").toFile());
        builder.environment().put("SPARK_HOME", home.toString());
        builder.environment().put("SPARK_SCALA_VERSION", "2.13");
        builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        builder.environment().put("JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=" + home);
        builder.environment().put(StoreSettings.VARIABLE, storeSettings.toString());
        builder.environment().put(AllowedLocations.VARIABLE, "*");
        Process process = host.applyTo(builder).start();
        processes.add(process);
        catalog.own(process.toHandle());
        return process;
    }
}
