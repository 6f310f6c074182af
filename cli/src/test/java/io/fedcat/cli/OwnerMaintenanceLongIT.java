package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An attached table that Spark wrote, and that its owner maintains with Iceberg's own procedures. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag(LocalCluster.REAL_NODES)
class OwnerMaintenanceLongIT extends OnOneNode {
    private static final String ALL_ROWS = "id,port\n1,Santos\n2,Durban\n3,Busan\n";

    @Test
    void noRowIsLostToRemovingOrphansOrToRewritingAndExpiring() throws IOException {
        Path theirs = dir.resolve("lake/owner/db/calls");
        spark("""
                CREATE TABLE owner.db.calls (id bigint, port string) USING iceberg PARTITIONED BY (port) TBLPROPERTIES (
                'write.metadata.delete-after-commit.enabled' = 'true', 'write.metadata.previous-versions-max' = '1')""", "INSERT INTO owner.db.calls VALUES (1, 'Santos'), (2, 'Durban')");
        Path definition = Files.writeString(dir.resolve("table.yaml"), """
                table: port.calls
                columns: [{name: id, type: long, key: true}, {name: port, type: string}]
                sources: [{name: log, kind: log, lanes: 1, location: log}, {name: files, kind: files, location: files}]
                """);
        run("table create -f", definition, "--store-dir", dir.resolve("lake")).text();
        run("table attach-iceberg port.calls", theirs).text();
        run("ingest port.calls", Files.writeString(dir.resolve("row.jsonl"), "{\"id\": 3, \"port\": \"Busan\"}\n"))
                .text();
        run("mover port.calls --from log --to history --leave 0s --once")
                .assertFailed(ExitCode.REFUSED, "an attached table");
        run("mover port.calls --from log --to files --leave 0s --once").text();
        run("folder port.calls --once").text();

        // This file lies where fedcat's once did. Its deletion shows that the procedure has done its work.
        Path orphan = Files.createFile(
                Files.createDirectories(theirs.resolve("fedcat/data")).resolve("t1-a.parquet"));
        age(dir.resolve("lake"));
        spark(
                "CALL owner.system.rewrite_data_files(table => 'db.calls', options => map('rewrite-all', 'true'))",
                "ALTER TABLE owner.db.calls SET TBLPROPERTIES ('comment' = 'one more commit')",
                "CALL owner.system.remove_orphan_files(table => 'db.calls')");
        assertThat(orphan).doesNotExist();
        assertThat(run("sql --csv", "FROM port.calls ORDER BY id").text()).isEqualTo(ALL_ROWS);

        spark("CALL owner.system.expire_snapshots(table => 'db.calls', older_than => TIMESTAMP '2999-01-01')");
        run("sql", "FROM port.calls").assertFailed(ExitCode.FAILED, "may have expired");
        run("table attach-iceberg port.calls --replace", theirs).text();
        assertThat(run("sql --csv", "FROM port.calls ORDER BY id").text()).isEqualTo(ALL_ROWS);
        run("verify port.calls").text();
    }

    /** By default, only files that are three days old count as orphans. */
    private static void age(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.toList()) {
                Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(4))));
            }
        }
    }

    private static void spark(String... statements) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Jvm.JAVA.toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-Dspark.master=local[2]",
                "-Dspark.ui.enabled=false",
                "-Dspark.sql.shuffle.partitions=2",
                "-Dspark.sql.catalog.owner=org.apache.iceberg.spark.SparkCatalog",
                "-Dspark.sql.catalog.owner.type=hadoop",
                "-Dspark.sql.catalog.owner.warehouse=" + dir.resolve("lake/owner"),
                "-cp",
                Files.readString(Path.of("../harness/iceberg-spark/target/class-path.txt")),
                Path.of("src/test/resources/OwnerJob.java").toAbsolutePath().toString()));
        command.addAll(List.of(statements));
        Path log = dir.resolve("spark.log");
        ProcessBuilder job = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        job.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        assertThat(Exits.await(job.start())).as(Files.readString(log)).isZero();
    }
}
