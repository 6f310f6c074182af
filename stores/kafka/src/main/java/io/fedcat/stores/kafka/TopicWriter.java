package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.LogWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;

/**
 * Appends each batch as one transaction. Its name is the transactional id, so whoever starts a producer with that id ends its
 * open transaction, and has the brokers refuse whatever of it is still on the way.
 */
final class TopicWriter implements LogWriter {
    private static final String ID_PREFIX = "fedcat-ingest-";

    /** A killed writer holds its partitions back for this long, and for up to 10 s more. Kafka's own default is a minute. */
    private static final String TRANSACTION_TIMEOUT_MS = "20000";

    /** Kafka's default of 16 KiB would spend the transaction's time waiting for replies, one at a time. */
    private static final String BATCH_BYTES = "262144";

    /** A run that is ending does not wait long for brokers that may be down. The timeout ends its transaction too. */
    private static final Map<String, String> HURRIED = Map.of("max.block.ms", "5000");

    private final Topic topic;
    private final UUID name;
    private final Producer<byte[], byte[]> producer;
    private final Thread onShutdown = new Thread(this::abort, "fedcat-ingest-abort");

    TopicWriter(Topic topic, UUID name) {
        this.topic = topic;
        this.name = name;
        this.producer = start(topic.clients(), name, Map.of());
        Runtime.getRuntime().addShutdownHook(onShutdown);
    }

    /** Returns once the writer's last transaction has been committed or aborted, and it can begin no other. */
    static void fence(Clients clients, UUID name) {
        start(clients, name, Map.of()).close(Duration.ZERO);
    }

    @Override
    public Map<Integer, Long> append(Map<Integer, List<byte[]>> records) {
        Map<Integer, Future<RecordMetadata>> last = new HashMap<>();
        try (SendGuard guard = new SendGuard(producer)) {
            producer.beginTransaction();
            records.forEach((lane, values) -> values.forEach(
                    value -> last.put(lane, producer.send(new ProducerRecord<>(topic.name(), lane, null, value)))));
            producer.commitTransaction();
        } catch (KafkaException | IllegalStateException e) {
            // The client throws the second once it has been fenced.
            abort();
            throw topic.clients()
                    .failure(
                            "append to %s in one transaction, which may take as long as transaction.timeout.ms in the store's settings,"
                                    .formatted(topic.name()),
                            e.getCause() == null ? e : e.getCause());
        }
        Map<Integer, Long> ends = new TreeMap<>();
        last.forEach((lane, record) -> ends.put(
                lane, topic.clients().await("append to " + topic.name(), record).offset() + 1));
        return ends;
    }

    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(onShutdown);
        } catch (IllegalStateException shuttingDown) {
            // The hook is running.
        }
        producer.close(Duration.ZERO);
    }

    /** By a fence, since the producer's own abort is refused after a commit has timed out, and would let it go on. */
    private void abort() {
        producer.close(Duration.ZERO);
        try {
            start(topic.clients(), name, HURRIED).close(Duration.ZERO);
        } catch (StoreException unreachable) {
            // The transaction's timeout, or the next run's fence, ends it.
        }
    }

    private static Producer<byte[], byte[]> start(Clients clients, UUID name, Map<String, String> more) {
        Map<String, String> settings = new HashMap<>(more);
        settings.put("transactional.id", ID_PREFIX + name);
        settings.put(
                "transaction.timeout.ms",
                clients.settings().getOrDefault("transaction.timeout.ms", TRANSACTION_TIMEOUT_MS));
        // A broker that has restarted remembers only a producer's last request. It would take the retry of an earlier
        // one for
        // a gap in the sequence, and fail the transaction.
        settings.put("max.in.flight.requests.per.connection", "1");
        settings.put("batch.size", clients.settings().getOrDefault("batch.size", BATCH_BYTES));
        Producer<byte[], byte[]> producer = clients.newProducer(settings);
        try {
            producer.initTransactions();
            return producer;
        } catch (KafkaException e) {
            producer.close(Duration.ZERO);
            throw clients.failure(
                    ("use transactions, which need rights on the ids %s* and as many brokers as their"
                                    + " transaction.state.log.replication.factor and transaction.state.log.min.isr,")
                            .formatted(ID_PREFIX),
                    e);
        }
    }
}
