package io.fedcat.workers.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.core.cache.Block;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes in a backlog of 800 MB from Kafka, as a publisher does, and prints each round. Run it with a heap of 2 GB. */
class BacklogMeasurement {
    private static final int LANES = 64;
    private static final int RECORDS_IN_A_LANE = 60_000;

    /** Stands for the time in which a round is written. */
    private static final long HELD_MS = 300;

    @Test
    void measure(@TempDir Path dir) throws InterruptedException {
        try (KafkaBroker broker = new KafkaBroker(dir);
                Stores stores = new Stores();
                Intake intake = new Intake(stores, new Block(Fixture.SOURCE, 0, LANES - 1))) {
            broker.start();
            Table table = Fixture.of(
                            SourceKind.LOG, broker.createTopic("events", LANES, Map.of("segment.bytes", "8388608")))
                    .table();
            produce(broker);
            LaneBounds published =
                    new LaneBounds(LaneVector.zeros(LANES), LaneVector.zeros(LANES), LaneVector.zeros(LANES));
            long decoded = 0;
            long began = System.nanoTime();
            intake.expect((long) LANES * RECORDS_IN_A_LANE);
            for (long left = 1; left > 0; ) {
                table = table.with(table.source(Fixture.SOURCE).with(published));
                try (NewRecords records = intake.next(table, null)) {
                    intake.readAhead(table, records);
                    Thread.sleep(HELD_MS);
                    long rows = records.decoded().stream()
                            .mapToLong(each -> each.range().length())
                            .sum();
                    System.out.printf(
                            "%d ms: %d positions of %d lanes, %d decoded%n",
                            (System.nanoTime() - began) / 1_000_000,
                            records.positions(),
                            records.grown().size(),
                            rows);
                    decoded += rows;
                    left = records.left();
                    published = LaneRange.appended(published, records.grown());
                }
            }
            assertThat(decoded).isEqualTo((long) LANES * RECORDS_IN_A_LANE);
        }
    }

    private static void produce(KafkaBroker broker) {
        byte[] value =
                "{\"id\": 7, \"note\": \"%s\"}".formatted("x".repeat(180)).getBytes(UTF_8);
        Map<String, Object> settings =
                Map.of("bootstrap.servers", broker.address(), "batch.size", 128 << 10, "linger.ms", 500);
        try (Producer<byte[], byte[]> producer =
                new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (int i = 0; i < LANES * RECORDS_IN_A_LANE; i++) {
                producer.send(new ProducerRecord<>("events", i / RECORDS_IN_A_LANE, null, value));
            }
        }
    }
}
