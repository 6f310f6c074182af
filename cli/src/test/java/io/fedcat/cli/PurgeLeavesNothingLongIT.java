package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.S3Server;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A value goes through every store, beside workers that are killed. After its rows are deleted and purged, every file, SQL table and record is decoded. It is the
 * greatest of its column, so every bound has it.
 */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and each test the rest.
class PurgeLeavesNothingLongIT {
    private static final String SECRET = "zQ7xK9wJ";
    private static final TableName NAME = TableName.parse("t.t");

    @TempDir
    private Path dir;

    private LocalCluster cluster;
    private int files;

    /** Gives the decoded contents of each place, by its name. */
    private interface Search {
        Map<String, String> decodeAll() throws IOException, SQLException;
    }

    @Test
    void inTheLocalStores() throws IOException, SQLException {
        Path stores = dir.resolve("stores");
        plantAndPurge(stores + "/log", stores + "/rows", stores + "/files", () -> decodeFiles(stores));
    }

    @Test
    void inKafkaPostgresAndS3() throws IOException, SQLException {
        try (RealStores real = new RealStores(dir)) {
            real.start();
            plantAndPurge(
                    real.kafka.createTopic("t", 1, Map.of()) + "?trim=true",
                    real.postgres.location() + "/postgres",
                    real.s3.location() + "/t",
                    () -> {
                        Map<String, String> all = decodeFiles(download(real.s3));
                        all.put("the topic", decodeTopic(real.kafka));
                        all.put(
                                "the database",
                                decodeDatabase(
                                        "jdbc:" + real.postgres.location() + "/postgres", real.postgres.settings()));
                        return all;
                    });
        }
    }

    private void plantAndPurge(String log, String rows, String lake, Search search) throws IOException, SQLException {
        try (LocalCluster started = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .retention(Duration.ofSeconds(5))
                .start()) {
            cluster = started;
            run("table create -f", Files.writeString(fresh(".yaml"), """
                    table: t.t
                    columns: [{name: id, type: long, key: true}, {name: v, type: string}]
                    sources:
                      - {name: log, kind: log, lanes: 1, location: "%s"}
                      - {name: rows, kind: rows, lanes: 1, location: "%s"}
                      - {name: files, kind: files, location: "%s"}
                    """.formatted(log, rows, lake)));
            if (log.endsWith("?trim=true")) {
                run("table trim t.t --yes");
            }
            run("load t.t", withASecret(1));
            run("ingest t.t --source rows", withASecret(3));
            run("ingest t.t --source log", withASecret(5));
            try (FedcatClient client = cluster.connect();
                    Stores stores = new Stores()) {
                Table table = client.cut(NAME).join().table();
                stores.cache(table).complete(table);
            }
            killAMover("rows", "files");
            killAMover("log", "files");
            killAMover("log", "rows");
            for (String from : List.of("log", "rows")) {
                run("mover t.t --once --to files --leave 0s --from", from);
            }
            run("folder t.t --once");
            assertThat(holders(search)).hasSizeGreaterThan(8);

            run("sql", "DELETE FROM t.t WHERE v = '%s'".formatted(SECRET));
            run("purge t.t --wait");

            assertThat(holders(search)).isEmpty();
            assertThat(run("sql --csv", "SELECT id FROM t.t ORDER BY id").lines())
                    .containsExactly("id", "2", "4", "6");
        }
    }

    private Path withASecret(int id) throws IOException {
        return Files.writeString(fresh(".csv"), "id,v\n%s,%s\n%s,plain\n".formatted(id, SECRET, id + 1));
    }

    private void killAMover(String from, String to) {
        try (FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            WorkerContext dying = WorkerContext.of(client, stores, NAME, "mover")
                    .withListener(event -> {
                        if (event.step() == Step.COPIED) {
                            throw new IllegalStateException("killed");
                        }
                    });
            try (Mover mover = new Mover(dying, Route.of(from, to).every(Duration.ZERO))) {
                assertThatThrownBy(mover::round).hasMessageContaining("killed");
            }
        }
    }

    private static List<String> holders(Search search) throws IOException, SQLException {
        return search.decodeAll().entrySet().stream()
                .filter(place -> place.getValue().contains(SECRET))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Map<String, String> decodeFiles(Path root) throws IOException, SQLException {
        Map<String, String> all = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            // A database's free pages and its journal are out of a purge's reach.
            for (Path file : paths.filter(path ->
                            Files.isRegularFile(path) && !path.toString().contains(".db-"))
                    .toList()) {
                all.put(root.relativize(file).toString(), decode(file));
            }
        }
        return all;
    }

    private static String decode(Path file) throws IOException, SQLException {
        if (file.toString().endsWith(".db")) {
            return decodeDatabase("jdbc:sqlite:" + file, Map.of());
        }
        StringBuilder text = new StringBuilder(Files.readString(file, ISO_8859_1));
        if (file.toString().endsWith(".parquet")) {
            try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
                text.append(select(duckDb, "read_parquet('%s')".formatted(file)));
            }
        } else if (file.toString().endsWith(".avro")) {
            try (DataFileStream<Object> records =
                    new DataFileStream<>(Files.newInputStream(file), new GenericDatumReader<>())) {
                records.forEach(text::append);
            }
        }
        return text.toString();
    }

    private static String decodeDatabase(String url, Map<String, String> settings) throws SQLException {
        Properties properties = new Properties();
        settings.forEach(properties::setProperty);
        StringBuilder text = new StringBuilder();
        try (Connection database = DriverManager.getConnection(url, properties);
                ResultSet tables = database.getMetaData().getTables(null, null, "%", new String[] {"TABLE"})) {
            while (tables.next()) {
                text.append(select(
                        database,
                        Stream.of(tables.getString("TABLE_SCHEM"), tables.getString("TABLE_NAME"))
                                .filter(Objects::nonNull)
                                .collect(Collectors.joining("\".\"", "\"", "\""))));
            }
        }
        return text.toString();
    }

    private static String select(Connection database, String from) throws SQLException {
        StringBuilder text = new StringBuilder();
        try (Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery("SELECT * FROM " + from)) {
            while (rows.next()) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    Object value = rows.getObject(column);
                    text.append(value instanceof byte[] bytes ? new String(bytes, ISO_8859_1) : value);
                }
            }
        }
        return text.toString();
    }

    private static String decodeTopic(KafkaBroker kafka) {
        TopicPartition lane = new TopicPartition("t", 0);
        StringBuilder text = new StringBuilder();
        try (KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", kafka.address()), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(lane));
            consumer.seekToBeginning(List.of(lane));
            long end = requireNonNull(consumer.endOffsets(List.of(lane)).get(lane));
            while (consumer.position(lane) < end) {
                consumer.poll(Duration.ofSeconds(1)).forEach(text::append);
            }
        }
        return text.toString();
    }

    private Path download(S3Server s3) throws IOException {
        Path copy = Files.createDirectory(fresh(""));
        try (S3FileIO io = new S3FileIO()) {
            io.initialize(s3.settings());
            for (FileInfo object : io.listPrefix(s3.location() + "/t/")) {
                try (InputStream in = object.size() == 0
                        ? InputStream.nullInputStream()
                        : io.newInputFile(object.location()).newStream()) {
                    Files.copy(in, copy.resolve(object.location().replaceFirst(".*/([^/]*)/", "$1-")));
                }
            }
        }
        return copy;
    }

    private Path fresh(String suffix) {
        return dir.resolve("file-" + files++ + suffix);
    }

    private String run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line, more).text();
    }
}
