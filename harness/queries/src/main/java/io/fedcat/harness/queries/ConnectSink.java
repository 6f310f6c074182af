package io.fedcat.harness.queries;

import static java.util.stream.Collectors.joining;

import io.fedcat.local.Jvm;
import io.fedcat.local.stores.Artifacts;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.StoreServer;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;

/**
 * Iceberg's Kafka Connect sink, which copies a topic into an Iceberg table of the same name. Its catalog is a
 * SQLite file, so that loading the table costs Trino no call to another process.
 *
 * @param columns in order, each with its type as Iceberg names it
 */
public record ConnectSink(
        Path home, KafkaBroker kafka, StoreServer s3, TableName table, List<Map.Entry<String, String>> columns) {
    public static final String READY = "Sink task finished initialization and start";

    /** For Trino's catalog. */
    public String trinoProperties() {
        return new PeerCatalog(home, s3).trinoProperties();
    }

    /** Fetches Kafka Connect and the sink, and returns the command that starts them. */
    public List<String> install(int tasks, Duration commitEvery) throws IOException {
        Files.createDirectories(home);
        createTable();
        kafka.createTopic("control-iceberg", 1, Map.of());
        Path worker = Files.writeString(
                home.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=http://127.0.0.1:0
                key.converter=org.apache.kafka.connect.converters.ByteArrayConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter.schemas.enable=false
                offset.storage.file.filename=%s
                plugin.discovery=service_load
                # Only so often does a task without new records notice that it should commit.
                offset.flush.interval.ms=5000
                """.formatted(kafka.address(), home.resolve("offsets")));
        String catalog = new PeerCatalog(home, s3)
                .properties().entrySet().stream()
                        .map(setting -> "iceberg.catalog.%s=%s\n".formatted(setting.getKey(), setting.getValue()))
                        .collect(joining());
        Path connector = Files.writeString(
                home.resolve("sink.properties"),
                catalog + """
                name=sink
                connector.class=org.apache.iceberg.connect.IcebergSinkConnector
                tasks.max=%s
                topics=%s
                iceberg.tables=%s
                iceberg.control.commit.interval-ms=%s
                iceberg.kafka.bootstrap.servers=%s
                """.formatted(tasks, table.name(), table, commitEvery.toMillis(), kafka.address()));
        return List.of(
                Jvm.JAVA.toString(),
                "-Xmx2g",
                "-cp",
                Artifacts.classPath(ConnectSink.class, "sink", home),
                "org.apache.kafka.connect.cli.ConnectStandalone",
                worker.toString(),
                connector.toString());
    }

    /** How many rows it has committed. */
    public long rows() {
        try (JdbcCatalog catalog = catalog()) {
            Snapshot snapshot =
                    catalog.loadTable(TableIdentifier.parse(table.toString())).currentSnapshot();
            return snapshot == null ? 0 : Long.parseLong(snapshot.summary().get(SnapshotSummary.TOTAL_RECORDS_PROP));
        }
    }

    private void createTable() {
        List<Types.NestedField> fields = new ArrayList<>();
        columns.forEach(column -> fields.add(Types.NestedField.optional(
                fields.size() + 1, column.getKey(), Types.fromPrimitiveString(column.getValue()))));
        try (JdbcCatalog catalog = catalog()) {
            catalog.createNamespace(Namespace.of(table.namespace()));
            catalog.createTable(TableIdentifier.parse(table.toString()), new Schema(fields));
        }
    }

    private JdbcCatalog catalog() {
        return new PeerCatalog(home, s3).open();
    }
}
