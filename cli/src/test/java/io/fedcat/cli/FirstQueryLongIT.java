package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.CatalogUtil;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs docs/first-query.md in a shell, on stores that were filled without fedcat. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FirstQueryLongIT {
    private static final String TOPIC = "port_calls";

    private final Path dir;
    private final Guide guide;
    private final KafkaBroker kafka;
    private final PostgresServer postgres;
    private final S3Server s3;

    /** What the guide's first step leaves to its reader. */
    private final Map<String, String> variables = new HashMap<>();

    FirstQueryLongIT(@TempDir Path dir) {
        this.dir = dir;
        this.guide = new Guide("first-query.md", dir, variables);
        this.kafka = new KafkaBroker(dir.resolve("kafka"));
        this.postgres = new PostgresServer(dir.resolve("postgres"));
        this.s3 = new S3Server(dir.resolve("s3"));
    }

    @Test
    void everyCommandWorksAndPrintsWhatTheGuideSays() throws Exception {
        try (StoreServers servers = StoreServers.of(kafka, postgres, s3);
                LocalCluster cluster =
                        LocalCluster.in(dir.resolve("cluster")).nodes(1).start()) {
            servers.start();
            variables.put("FEDCAT_URL", cluster.catalogUrl());
            fillTopic();
            fillDatabase();
            fillBucket();
            guide.installCommand();

            List<String> commands = guide.blocks("sh");
            String output = guide.run(String.join("", commands.subList(1, commands.size())));

            assertThat(output)
                    .containsSubsequence(guide.blocks("csv"))
                    .contains("retention.ms=604800000", "No gap")
                    .doesNotContain(" WARN ");
            assertThat(guide.run("bin/fedcat cut tidewater.port_calls --json"))
                    .contains(postgres.location())
                    .doesNotContain(variables.get("DB_PASSWORD"));
            aPartitionThatIsAddedBecomesALane();
        }
    }

    private void aPartitionThatIsAddedBecomesALane() throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.address()))) {
            admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(3)))
                    .all()
                    .get();
        }
        produce(2, 6, "Valencia");

        assertThat(guide.run("""
                        export FEDCAT_STORES_FILE=$PWD/stores.json
                        bin/fedcat publisher tidewater.port_calls --once
                        bin/fedcat sql --csv "SELECT * FROM tidewater.port_calls WHERE id > 4 ORDER BY id"
                        """)).contains("5,Piraeus,due\n6,Valencia,due\n");
    }

    private void fillTopic() {
        variables.put("TOPIC", kafka.createTopic(TOPIC, 2, Map.of("retention.ms", "604800000")) + "?retention=accept");
        produce(0, 4, "Callao");
        produce(1, 5, "Piraeus");
    }

    /** Aborted records leave gaps on both sides. The last is taken only once the commit before it shows. */
    private void produce(int partition, int id, String port) {
        String value = "{\"id\": %d, \"port\": \"%s\", \"status\": \"due\"}".formatted(id, port);
        Map<String, Object> config = Map.of("bootstrap.servers", kafka.address(), "transactional.id", "guide");
        try (Producer<String, String> producer =
                new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            for (Runnable end : List.<Runnable>of(
                    producer::abortTransaction, producer::commitTransaction, producer::abortTransaction)) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(TOPIC, partition, null, value));
                producer.flush();
                end.run();
            }
        }
    }

    /** The server comes without psql, so the guide's query goes through JDBC. */
    private void fillDatabase() throws SQLException, IOException {
        String database = postgres.location() + "/postgres";
        Map<String, String> login = postgres.settings();
        variables.putAll(
                Map.of("DATABASE", database, "DB_USER", login.get("user"), "DB_PASSWORD", login.get("password")));
        try (Connection connection =
                        DriverManager.getConnection("jdbc:" + database, login.get("user"), login.get("password"));
                Statement sql = connection.createStatement()) {
            sql.execute("CREATE TABLE calls AS SELECT 3 AS id, 'Busan' AS port, 'berthed' AS status");
            try (ResultSet row = sql.executeQuery("SELECT row_to_json(calls) FROM calls")) {
                row.next();
                Files.writeString(dir.resolve("today.jsonl"), row.getString(1) + "\n");
            }
        }
    }

    private void fillBucket() throws SQLException, IOException {
        Map<String, String> settings = new HashMap<>(s3.settings());
        String history = IcebergTables.partitionedByPort(
                dir, s3.location(), CatalogUtil.loadFileIO("org.apache.iceberg.aws.s3.S3FileIO", settings, null));
        variables.putAll(Map.of(
                "BUCKET", s3.location(),
                "HISTORY", history,
                "S3_ENDPOINT", settings.get("s3.endpoint"),
                "AWS_REGION", settings.get("client.region"),
                "AWS_ACCESS_KEY_ID", settings.get("s3.access-key-id"),
                "AWS_SECRET_ACCESS_KEY", settings.get("s3.secret-access-key")));
    }
}
