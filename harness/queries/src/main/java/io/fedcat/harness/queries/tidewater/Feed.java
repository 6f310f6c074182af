package io.fedcat.harness.queries.tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Ordinary Kafka producers, which send each event when it is due. */
final class Feed implements AutoCloseable {
    static final String LATENESS = "The producers were late by";

    private static final int EVENTS_FOR_A_PRODUCER = 150_000;
    private static final int ROUNDS_A_SECOND = 200;

    /** An event that the broker has acknowledged, and the {@link System#nanoTime} at which it did. */
    record Acknowledged(long position, long atNanos) {}

    private final Ledger ledger;
    private final Logbook logbook;
    private final List<Producer<byte[], byte[]>> producers = new ArrayList<>();
    private final AtomicReferenceArray<@Nullable Acknowledged> newest =
            new AtomicReferenceArray<>(Timetable.PARTITIONS);
    private final LongAdder acknowledged = new LongAdder();
    private volatile boolean wentAstray;

    Feed(Ledger ledger, Logbook logbook) {
        this.ledger = ledger;
        this.logbook = logbook;
    }

    void start(Crew crew, String broker, Traffic traffic) {
        int count = 1 + traffic.events / EVENTS_FOR_A_PRODUCER;
        long[] next = new long[Timetable.PARTITIONS];
        for (int each = 0; each < count; each++) {
            int firstLane = each;
            Producer<byte[], byte[]> producer = new KafkaProducer<>(
                    Map.of(
                            "bootstrap.servers",
                            broker,
                            "linger.ms",
                            20,
                            "batch.size",
                            128 << 10,
                            "buffer.memory",
                            256 << 20,
                            "max.request.size",
                            16 << 20,
                            "send.buffer.bytes",
                            -1),
                    new ByteArraySerializer(),
                    new ByteArraySerializer());
            producers.add(producer);
            producer.partitionsFor(Deployment.TOPIC);
            RecordEncoder encoder = RecordEncoder.of(traffic);
            crew.pace("produce", ROUNDS_A_SECOND, (round, due) -> {
                long nowMs = ledger.timetable().nowMs();
                for (int lane = firstLane; lane < Timetable.PARTITIONS; lane += count) {
                    while (ledger.timetable().dueAtMs(lane, next[lane]) <= nowMs) {
                        send(producer, encoder, lane, next[lane]++);
                    }
                }
                logbook.note(LATENESS, nowMs, Crew.since(due));
            });
        }
    }

    Optional<Acknowledged> newest(int lane) {
        return Optional.ofNullable(newest.get(lane));
    }

    long acknowledged() {
        return acknowledged.sum();
    }

    boolean wentAstray() {
        return wentAstray;
    }

    /** Waits until all that was sent is acknowledged. */
    void flush() {
        producers.forEach(Producer::flush);
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
    }

    private void send(Producer<byte[], byte[]> producer, RecordEncoder encoder, int lane, long position) {
        Event event = ledger.event(lane, position);
        byte[] key = Long.toString(event.shipment()).getBytes(UTF_8);
        byte[] whole = encoder.encode(event);
        byte[] value = ledger.isBad(lane, position) ? Arrays.copyOf(whole, whole.length / 2) : whole;
        producer.send(new ProducerRecord<>(Deployment.TOPIC, lane, key, value), (sent, failure) -> {
            if (failure != null || sent.offset() != position) {
                // The topic no longer follows the ledger, so right answers will be called wrong. This says why.
                wentAstray = true;
                logbook.failed(
                        "produce",
                        failure != null ? failure : new IllegalStateException("an event got another offset"));
                return;
            }
            newest.lazySet(lane, new Acknowledged(position, System.nanoTime()));
            acknowledged.increment();
        });
    }
}
