package io.fedcat.harness.queries.company;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.SideBySide;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Ordinary Kafka producers, one for each broker's topics, so that a dead broker holds up no others. Events come at random times. */
final class Producers implements AutoCloseable {
    static final String LATENESS = "The producers were late by";

    private static final int ROUNDS_A_SECOND = 200;
    private static final int LOOKUPS = 200;
    private static final int PATIENCE_MS = 600_000;

    private final Workload workload;
    private final List<Topic> topics;
    private final Logbook logbook;
    private final boolean plantsAnError;
    private final List<Producer<byte[], byte[]>> producers;
    private final LongAdder acknowledged = new LongAdder();
    private final AtomicBoolean astray = new AtomicBoolean();

    /** The topics of one group on one broker. Only their producer's thread uses it. */
    private final class Arrivals {
        private final List<Topic> members;
        private final Workload.Group group;
        private final double[] rates;
        private final double[] upTo;
        private final RandomGenerator random;
        private double eventsUntilNext;
        private long heatMoves;

        /** How many places the rates have moved on. */
        private int shift;

        Arrivals(List<Topic> members) {
            this.members = members;
            this.group = members.get(0).group;
            this.rates = members.stream().mapToDouble(topic -> topic.rate).toArray();
            this.upTo = rates.clone();
            Arrays.parallelPrefix(upTo, Double::sum);
            this.random = new SplittableRandom(workload.seed + members.get(0).number);
            this.eventsUntilNext = random.nextExponential();
        }

        void playRound(long intoMeasurementMs) {
            if (group.heatMovesEveryS > 0 && intoMeasurementMs / 1000 / group.heatMovesEveryS > heatMoves) {
                heatMoves++;
                shift = random.nextInt(members.size());
                IntStream.range(0, rates.length).forEach(rank -> ranked(rank).rate = rates[rank]);
            }
            double all = upTo[upTo.length - 1];
            eventsUntilNext -= all * workload.pace(group, intoMeasurementMs) / ROUNDS_A_SECOND;
            while (eventsUntilNext < 0) {
                int found = Arrays.binarySearch(upTo, random.nextDouble(all));
                send(ranked(found < 0 ? -found - 1 : found), event -> {});
                eventsUntilNext += random.nextExponential();
            }
        }

        private Topic ranked(int rank) {
            return members.get((rank + shift) % members.size());
        }
    }

    /** @param plantsAnError whether the first topic's rows get other amounts than its answers are checked against */
    Producers(String addresses, Workload workload, List<Topic> topics, Logbook logbook, boolean plantsAnError) {
        this.workload = workload;
        this.topics = topics;
        this.logbook = logbook;
        this.plantsAnError = plantsAnError;
        this.producers = Stream.generate(() -> connect(addresses))
                .limit(workload.brokers)
                .toList();
    }

    static Producer<byte[], byte[]> connect(String addresses) {
        return new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        addresses,
                        "linger.ms",
                        10,
                        "buffer.memory",
                        256 << 20,
                        "max.request.size",
                        16 << 20,
                        "metadata.max.idle.ms",
                        86_400_000,
                        "delivery.timeout.ms",
                        PATIENCE_MS,
                        "max.block.ms",
                        PATIENCE_MS,
                        "metric.reporters",
                        ""),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }

    /** Sends what the topics have before fedcat starts. A producer waits for each new topic's metadata, so many ask at once. */
    void prepare() throws InterruptedException {
        List<Topic> written = topics.stream()
                .filter(topic -> !topic.group.isIdle() || topic.group.firstEvents > 0)
                .toList();
        SideBySide.each(written, LOOKUPS, topic -> {
            producerOf(topic).partitionsFor(topic.name());
            IntStream.range(0, topic.group.firstEvents).forEach(any -> send(topic, event -> {}));
        });
        producers.forEach(Producer::flush);
    }

    void start(Crew crew, Clock clock) {
        Map<Integer, List<Topic>> byBroker = topics.stream()
                .filter(topic -> !topic.group.isIdle())
                .collect(Collectors.groupingBy(topic -> Founding.brokerOf(topic, workload)));
        for (List<Topic> own : byBroker.values()) {
            List<Arrivals> groups =
                    own.stream().collect(Collectors.groupingBy(topic -> topic.group.name)).values().stream()
                            .map(Arrivals::new)
                            .toList();
            crew.pace("produce", ROUNDS_A_SECOND, (round, due) -> {
                long dueMs = clock.intoMeasurementMs() - Crew.since(due).toMillis();
                groups.forEach(group -> group.playRound(dueMs));
                logbook.note(LATENESS, clock.nowMs(), Crew.since(due));
            });
        }
    }

    /** Sends a topic's next event, unless the topic is deleted. Its number is given on the producer's thread, once the broker has it. */
    void send(Topic topic, LongConsumer onAcknowledged) {
        synchronized (topic) {
            if (topic.isDeleted) {
                return;
            }
            long event = topic.next();
            long amount = topic.amountOf(event) + (plantsAnError && topic.number == 0 ? 1 : 0);
            ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                    topic.name(),
                    topic.laneOf(event),
                    Records.keyOf(topic, event),
                    Records.valueOf(topic, event, amount));
            var unused = producerOf(topic).send(record, (sent, failure) -> {
                if (failure == null && sent.offset() == topic.offsetOf(event)) {
                    topic.acknowledge(event);
                    acknowledged.increment();
                    onAcknowledged.accept(event);
                } else if (!topic.isDeleted) {
                    astray.set(true);
                    logbook.failed(
                            "produce",
                            failure != null ? failure : new IllegalStateException("an event got another offset"));
                }
            });
        }
    }

    long acknowledged() {
        return acknowledged.sum();
    }

    /** Whether a topic no longer holds what was planned, so that right answers may be called wrong. */
    boolean wentAstray() {
        return astray.get();
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
    }

    private Producer<byte[], byte[]> producerOf(Topic topic) {
        return producers.get(Founding.brokerOf(topic, workload));
    }
}
