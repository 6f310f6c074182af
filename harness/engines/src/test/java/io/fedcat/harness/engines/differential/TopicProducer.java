package io.fedcat.harness.engines.differential;

import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Writes to a Kafka topic in transactions. It aborts a copy of half of each batch first, and sends a tombstone, and bad records if the table sets them aside. No query may ever show those. */
final class TopicProducer implements AutoCloseable {
    private final String topic;
    private final RecordFormat format;
    private final KafkaProducer<byte[], byte[]> producer;

    TopicProducer(String brokers, String topic, RecordFormat format) {
        this.topic = topic;
        this.format = format;
        this.producer = new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        brokers,
                        "transactional.id",
                        topic,
                        "compression.type",
                        "gzip",
                        "batch.size",
                        2048),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        producer.initTransactions();
    }

    /** Returns the offset after the last row. */
    long write(Table table, int partition, List<Row> rows) {
        Function<Row, byte[]> encoder = format.encoder(table);
        producer.beginTransaction();
        send(partition, rows.subList(0, rows.size() / 2).stream().map(encoder).toList());
        producer.abortTransaction();

        producer.beginTransaction();
        send(partition, Collections.singletonList(null));
        if (table.source("log").setsAside()) {
            send(
                    partition,
                    rows.stream()
                            .limit(3)
                            .map(encoder)
                            .map(whole -> Arrays.copyOf(whole, whole.length - 1))
                            .toList());
        }
        long end = send(partition, rows.stream().map(encoder).toList());
        producer.commitTransaction();
        return end;
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private long send(int partition, List<byte[]> values) {
        List<Future<RecordMetadata>> sent = values.stream()
                .map(value -> producer.send(new ProducerRecord<>(topic, partition, null, value)))
                .toList();
        try {
            return sent.get(sent.size() - 1).get().offset() + 1;
        } catch (ExecutionException | InterruptedException e) {
            throw new IllegalStateException("could not write to " + topic, e);
        }
    }
}
