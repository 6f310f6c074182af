package io.fedcat.harness.queries.tidewater;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.fedcat.harness.queries.PeerCatalog;
import io.fedcat.local.Jvm;
import io.fedcat.local.stores.Artifacts;
import io.fedcat.local.stores.KafkaBroker;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;

/** A Flink job that upserts an {@link UpsertFeed}'s topic into an Iceberg table, and commits each minute. */
record FlinkUpserts(PeerCatalog catalog, KafkaBroker kafka) {
    private static final TableIdentifier TABLE = TableIdentifier.of("shop", "orders");

    /** Fetches Flink, and returns the command that starts the job. */
    List<String> install(long firstOffset) throws IOException {
        Path home = Files.createDirectories(catalog.home());
        try (JdbcCatalog open = catalog.open()) {
            open.createNamespace(TABLE.namespace());
        }
        Path script = Files.writeString(home.resolve("job.sql"), """
                CREATE CATALOG %s WITH ('type' = 'iceberg', %s);
                CREATE TABLE %1$s.%s (id BIGINT, seq BIGINT, status STRING, cents BIGINT, PRIMARY KEY (id) NOT ENFORCED)
                    WITH ('format-version' = '3', 'write.upsert.enabled' = 'true');
                CREATE TEMPORARY TABLE changes (id BIGINT NOT NULL, seq BIGINT, status STRING, cents BIGINT)
                    WITH ('connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s',
                          'scan.startup.mode' = 'specific-offsets', 'scan.startup.specific-offsets' = '%s', 'format' = 'json');
                INSERT INTO %1$s.%3$s SELECT * FROM changes
                """.formatted(
                        PeerCatalog.NAME,
                        catalog.properties().entrySet().stream()
                                .map(setting -> "'%s' = '%s'".formatted(setting.getKey(), setting.getValue()))
                                .collect(joining(", ")),
                        TABLE,
                        UpsertFeed.TOPIC,
                        kafka.address(),
                        IntStream.range(0, UpsertLane.COUNT)
                                .mapToObj(lane -> "partition:%s,offset:%s".formatted(lane, firstOffset))
                                .collect(joining(";"))));
        Path main = home.resolve("FlinkScript.java");
        try (InputStream source = requireNonNull(FlinkUpserts.class.getResourceAsStream("FlinkScript.java"))) {
            Files.copy(source, main);
        }
        return List.of(
                Jvm.JAVA.toString(),
                "-Xmx6g",
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + home,
                "-cp",
                Artifacts.classPath(FlinkUpserts.class, "flink", home),
                main.toString(),
                script.toString());
    }

    /** How many its table's data files have, with the replaced ones, once there is a table. */
    OptionalLong records() {
        try (JdbcCatalog open = catalog.open()) {
            if (!open.tableExists(TABLE)) {
                return OptionalLong.empty();
            }
            Snapshot snapshot = open.loadTable(TABLE).currentSnapshot();
            return OptionalLong.of(
                    snapshot == null ? 0 : Long.parseLong(snapshot.summary().get(SnapshotSummary.TOTAL_RECORDS_PROP)));
        }
    }
}
