package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An engine in a process of its own, with nothing of fedcat's on its class path. Its catalog {@code fedcat} is the front. */
abstract class StockEngine {
    static final Path HARNESS = Path.of("../harness").toAbsolutePath().normalize();

    /** Through the second, Spark stands for the engines that cannot read deletion vectors. */
    private static final List<String> SPARK_CATALOGS = List.of("fedcat", "format2");

    /** Through these the front plans the scans, which only Spark 4.1 can have it do. */
    static final List<String> PLANNED_CATALOGS = List.of("planned", "planned_format2");

    private static final List<String> ALL_CATALOGS =
            Stream.concat(SPARK_CATALOGS.stream(), PLANNED_CATALOGS.stream()).toList();

    /** The engine reported an error, which is not a wrong answer. */
    static final class QueryFailed extends RuntimeException {
        QueryFailed(String message) {
            super(message);
        }
    }

    private final String name;
    private final Process process;
    final Path log;

    StockEngine(String name, LocalCluster cluster, Path home, List<String> command) throws IOException {
        this.name = name;
        this.log = Files.createDirectories(home).resolve("engine.log");
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(home.toFile()).redirectError(log.toFile());
        builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        builder.environment().put("JAVA_TOOL_OPTIONS", "-XX:ActiveProcessorCount=2 -Djava.io.tmpdir=" + home);
        this.process = builder.start();
        cluster.own(process.toHandle());
    }

    /** @param catalog Iceberg's catalog properties */
    static StockEngine spark(String module, LocalCluster cluster, Path home, Map<String, String> catalog)
            throws IOException {
        List<String> options = new ArrayList<>(List.of(
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-Dspark.master=local[2]",
                "-Dspark.ui.enabled=false",
                "-Dspark.sql.shuffle.partitions=2",
                "-Dspark.sql.catalog.format2.header.fedcat-format-version=2",
                "-Dspark.sql.catalog.planned_format2.header.fedcat-format-version=2"));
        PLANNED_CATALOGS.forEach(
                name -> options.add("-Dspark.sql.catalog.%s.header.fedcat-planning=front".formatted(name)));
        for (String name : ALL_CATALOGS) {
            String prefix = "-Dspark.sql.catalog." + name;
            options.add(prefix + "=org.apache.iceberg.spark.SparkCatalog");
            options.add(prefix + ".type=rest");
            options.add(prefix + ".cache-enabled=false");
            catalog.forEach((key, value) -> options.add(prefix + "." + key + "=" + value));
        }
        return new Job(module, cluster, home, options, "SparkSqlLines.java");
    }

    static StockEngine flink(LocalCluster cluster, Path home, Map<String, String> catalog) throws IOException {
        StockEngine flink = new Job(
                "iceberg-flink",
                cluster,
                home,
                List.of("--add-opens=java.base/java.util=ALL-UNNAMED"),
                "FlinkSqlLines.java");
        flink.run(
                "CREATE CATALOG fedcat WITH ('type' = 'iceberg', 'catalog-type' = 'rest', 'cache-enabled' = 'false', %s)"
                        .formatted(catalog.entrySet().stream()
                                .map(entry -> "'%s' = '%s'".formatted(entry.getKey(), entry.getValue()))
                                .collect(joining(", "))));
        return flink;
    }

    static String classPathOf(String module) throws IOException {
        return Files.readString(HARNESS.resolve(module).resolve("target/class-path.txt"));
    }

    /** Returns the rows between semicolons, and their values between commas. Names are quoted with backticks. */
    abstract String run(String sql);

    /** A condition in this engine's SQL. Spark shows a UUID as a string. Flink shows bytes, and fails unless they are cast. */
    final String equalsUuid(String column, String uuid) {
        return switch (name) {
            case "trino" -> "%s = UUID '%s'".formatted(column, uuid);
            case "iceberg-flink" -> "CAST(%s AS BYTES) = X'%s'".formatted(column, uuid.replace("-", ""));
            default -> "%s = '%s'".formatted(column, uuid);
        };
    }

    /** Its names for the front, one for each way in which it reads dead rows. */
    final List<String> catalogs() {
        return switch (name) {
            case "iceberg-spark" -> ALL_CATALOGS;
            case "iceberg-spark3" -> SPARK_CATALOGS;
            default -> List.of("fedcat");
        };
    }

    final Process process() {
        return process;
    }

    @Override
    public final String toString() {
        return name;
    }

    /** A job that takes each query as a line of its input. */
    private static final class Job extends StockEngine {
        private final PrintWriter queries = new PrintWriter(process().outputWriter(UTF_8), true);
        private final BufferedReader answers = process().inputReader(UTF_8);

        Job(String module, LocalCluster cluster, Path home, List<String> options, String source) throws IOException {
            super(module, cluster, home, command(module, options, source));
        }

        @Override
        String run(String sql) {
            queries.println(sql.replace('\n', ' '));
            try {
                String answer = answers.readLine();
                if (answer == null) {
                    throw new IllegalStateException(this + " has ended:\n" + Files.readString(log));
                }
                if (answer.startsWith("error: ")) {
                    throw new QueryFailed(this + ": " + answer);
                }
                return answer;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static List<String> command(String module, List<String> options, String source) throws IOException {
            List<String> command = new ArrayList<>(List.of(Jvm.JAVA.toString(), "-Xmx1g", "-XX:TieredStopAtLevel=1"));
            command.addAll(options);
            command.addAll(List.of(
                    "-cp",
                    classPathOf(module),
                    Path.of("src/test/resources", source).toAbsolutePath().toString()));
            return command;
        }
    }
}
