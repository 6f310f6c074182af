package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.ingest.ResumableIngest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** {@code fedcat ingest} gets SIGKILL as soon as its second batch begins to show in the store, and is run again. */
@Tag(LocalCluster.REAL_NODES)
class KilledIngestLongIT extends OnOneNode {
    private static final int BATCH = 50_000;
    private static final int ROWS = 3 * BATCH;
    private static final int LANES = 16;

    @Test
    void intoKafka() throws IOException {
        try (KafkaBroker kafka = new KafkaBroker(dir.resolve("kafka"))) {
            kafka.start();
            killAndRepeat("t.kafka", "log", kafka.createTopic("events", LANES, Map.of("retention.ms", "-1")));
            repeatBehindAnOpenTransaction(kafka);
        }
    }

    @Test
    void intoALocalLog() throws IOException {
        killAndRepeat("t.local", "log", dir.resolve("log").toString());
    }

    @Test
    void intoARowStore() throws IOException {
        killAndRepeat("t.rows", "rows", dir.resolve("rows").toString());
    }

    /** The first run's records are committed, but nobody can read them until another producer's transaction ends. */
    private static void repeatBehindAnOpenTransaction(KafkaBroker kafka) throws IOException {
        String location = kafka.createTopic("shared", 1, Map.of("retention.ms", "-1"));
        run("table create -f", Files.writeString(dir.resolve("shared.yaml"), """
                table: t.shared
                columns: [{name: id, type: long}]
                sources: [{name: store, kind: log, lanes: 1, location: "%s"}]
                """.formatted(location)))
                .text();
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                kafka.location().replace("kafka://", ""),
                "transactional.id",
                "another",
                "transaction.timeout.ms",
                600_000);
        try (Stores stores = new Stores();
                Producer<String, String> other =
                        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            WorkerContext context = WorkerContext.of(client, stores, TableName.parse("t.shared"), "ingest");
            other.initTransactions();
            other.beginTransaction();
            var unused = other.send(new ProducerRecord<>("shared", "{\"id\": 0}"));
            other.flush();
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> ingestOneRow(context.withPatience(Duration.ofSeconds(1))))
                        .hasMessageContaining("once they are published");
            }
            other.commitTransaction();

            ingestOneRow(context);

            assertThat(TableScan.of(table("t.shared")).rows(stores).toList())
                    .map(row -> row.get(0))
                    .containsExactly(0L, 1L);
        }
    }

    private static void ingestOneRow(WorkerContext context) {
        new ResumableIngest(context, "store", ResumableIngest.Options.NONE)
                .run(List.of(List.of(Map.of("id", 1))).iterator(), 0, done -> {}, () -> true);
    }

    private static void killAndRepeat(String name, String kind, String location) throws IOException {
        run("table create -f", Files.writeString(dir.resolve(name + ".yaml"), """
                table: %s
                columns: [{name: id, type: long}]
                sources: [{name: store, kind: %s, lanes: %s, location: "%s"}]
                """.formatted(
                                name, kind, LANES, location)))
                .text();
        // Each value comes twice, so a resumption that goes by which values exist loses rows.
        Path input = Files.writeString(
                dir.resolve(name + ".csv"),
                IntStream.range(0, ROWS).mapToObj(row -> row / 2 + "\n").collect(joining("", "id\n", "")));
        String ingest = "ingest %s %s --claim-ttl 1s".formatted(name, input);

        try (Stores stores = new Stores()) {
            try (FedcatProcess victim = new FedcatProcess(cluster, ingest)) {
                await().atMost(Duration.ofMinutes(2))
                        .pollInterval(Duration.ofMillis(1))
                        .until(() -> positions(stores, table(name)) > BATCH);
            }
            run(ingest).text();

            long[] ids = TableScan.of(table(name)).rows(stores).toList().stream()
                    .mapToLong(row -> Long.parseLong(String.valueOf(row.get(0))))
                    .sorted()
                    .toArray();
            assertThat(ids)
                    .isEqualTo(LongStream.range(0, ROWS).map(row -> row / 2).toArray());
        }
    }

    private static long positions(Stores stores, Table table) {
        Source source = table.source("store");
        return LongStream.of((source.kind() == SourceKind.LOG
                                ? stores.log(table, source).ends(LANES)
                                : source.lanes().end())
                        .toArray())
                .sum();
    }

    private static Table table(String name) {
        return client.cut(TableName.parse(name)).join().table();
    }
}
