package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.stores.KafkaCluster;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.pool.PoolOptions;
import io.fedcat.workers.pool.TablePattern;
import io.fedcat.workers.pool.WorkerPool;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An exit code of 0, and a status of healthy, say that a topic's end was reached. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class DoneAndHealthyLongIT extends OnALog {
    private static KafkaCluster kafka;

    private final String topic = "kafka://" + kafka.addresses() + "/" + name;

    @BeforeAll
    static void startKafka() {
        kafka = new KafkaCluster(dir.resolve("kafka"), Map.of("default.replication.factor", "1"));
        kafka.start();
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    @Test
    void onePublishTakesABacklogOfSeveralRounds() {
        kafka.topics().create(name, 2, Map.of());
        try (Producer<String, String> producer = producer(Map.of())) {
            range(0, 900_000).forEach(id -> producer.send(record((int) (id % 2), id)));
        }
        create(topic, "lanes: 2");

        run("publisher @ --once").text();

        assertThat(run("sql --csv", "SELECT count(id) FROM " + table).text().lines())
                .contains("900000");
    }

    @Test
    void anOpenTransactionIsNamedUntilItEnds() {
        kafka.topics().create(name, 2, Map.of());
        create(topic, "lanes: 2, known_fields: [pad]");
        try (Producer<String, String> crashed =
                        producer(Map.of("transactional.id", name, "transaction.timeout.ms", 600_000));
                Producer<String, String> sound = producer(Map.of())) {
            crashed.initTransactions();
            crashed.beginTransaction();
            var unused = crashed.send(record(1, -1));
            crashed.flush();
            range(0, 10).forEach(id -> sound.send(record(1, id)));
            sound.flush();

            assertThat(run("publisher @ --once --json").text()).contains("open transaction");
            withAPool(() -> {
                awaitHealth(
                        "stale",
                        health -> assertThat(health.get("problems").toString())
                                .contains("A transaction has been open", "lane 1", "position 0"));
                crashed.abortTransaction();
                awaitHealth("healthy", health -> assertThat(ids()).isEqualTo(range(0, 10)));
            });
        }
    }

    @Test
    void aWithheldTrimIsNamedUntilItsStepIsTaken() {
        kafka.topics().create(name, 1, Map.of());
        create(topic + "?trim=true", "lanes: 1");
        ingest("log", 0, 10).text();
        move().text();
        awaitHorizon();

        withAPool(() -> awaitHealth(
                "paused",
                health -> assertThat(health.get("problems").toString()).contains("table trim")));
        run("table trim @ --yes").text();
        withAPool(() -> awaitHealth(
                "healthy", health -> assertThat(health.has("problems")).isFalse()));
    }

    private void withAPool(Runnable work) {
        try (FedcatClient client = connect();
                WorkerPool unused = WorkerPool.start(
                        client,
                        StoreSettings.ofThisProcess(),
                        PoolOptions.of("pool").withTables(TablePattern.parse(table)))) {
            work.run();
        }
    }

    private void awaitHealth(String status, Consumer<JsonNode> check) {
        await().atMost(PATIENCE).untilAsserted(() -> {
            JsonNode health = run("table health --json").json().findParents("status").stream()
                    .filter(each -> each.get("name").asText().equals(table))
                    .findAny()
                    .orElseThrow();
            assertThat(health.get("status").asText()).isEqualTo(status);
            check.accept(health);
        });
    }

    private ProducerRecord<String, String> record(int lane, long id) {
        return new ProducerRecord<>(name, lane, null, "{\"id\": %s, \"pad\": \"%s\"}".formatted(id, "x".repeat(100)));
    }

    private static Producer<String, String> producer(Map<String, Object> settings) {
        Map<String, Object> config = new HashMap<>(settings);
        config.put("bootstrap.servers", kafka.addresses());
        return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    }
}
