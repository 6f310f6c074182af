package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.local.Patience;
import io.fedcat.local.stores.KafkaBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Sends each key once, from its creation on. Once it is started, it sends skewed upserts at a steady rate. */
final class UpsertFeed implements AutoCloseable {
    static final String TOPIC = "orders";
    static final Duration GIVE_UP = Duration.ofMinutes(10);

    record Acknowledged(int lane, long position, long atNanos) {}

    private final List<UpsertLane> lanes;
    private final int keysPerLane;
    private final Producer<byte[], byte[]> producer;
    private volatile Acknowledged newest = new Acknowledged(0, 0, 0);
    private volatile boolean closed;
    private CompletableFuture<?> feeding;

    UpsertFeed(KafkaBroker kafka, int keys) {
        this.keysPerLane = keys / UpsertLane.COUNT;
        this.lanes = IntStream.range(0, UpsertLane.COUNT)
                .mapToObj(lane -> new UpsertLane(lane, keysPerLane))
                .toList();
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                kafka.address(),
                "linger.ms",
                20,
                "batch.size",
                128 << 10,
                "compression.type",
                "lz4");
        this.producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        this.feeding = CompletableFuture.runAsync(this::sendEachKey, task -> new Thread(task).start());
    }

    UpsertLane lane(int number) {
        return lanes.get(number);
    }

    int keysPerLane() {
        return keysPerLane;
    }

    void start(int perSecond) {
        feeding = feeding.thenRunAsync(() -> feed(perSecond), task -> new Thread(task).start());
    }

    Acknowledged nextAcknowledged() {
        long began = System.nanoTime();
        if (!Patience.until(GIVE_UP, () -> newest.atNanos - began > 0)) {
            throw new IllegalStateException("expected Kafka to acknowledge records; found that it has stopped");
        }
        return newest;
    }

    @Override
    public void close() {
        closed = true;
        try (producer) {
            feeding.join();
        }
    }

    private void sendEachKey() {
        for (int key = 0; key < keysPerLane && !closed; key++) {
            sendToEachLane();
        }
    }

    private void feed(int perSecond) {
        long began = System.nanoTime();
        for (long sent = 0; !closed; sent += UpsertLane.COUNT) {
            while (sent * 1000 > Crew.since(began).toMillis() * perSecond) {
                LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            }
            sendToEachLane();
        }
    }

    private void sendToEachLane() {
        for (int lane = 0; lane < UpsertLane.COUNT; lane++) {
            var unused = producer.send(
                    new ProducerRecord<>(TOPIC, lane, null, lanes.get(lane).nextRecord()), (saved, failure) -> {
                        if (failure == null) {
                            newest = new Acknowledged(saved.partition(), saved.offset(), System.nanoTime());
                        }
                    });
        }
    }
}
