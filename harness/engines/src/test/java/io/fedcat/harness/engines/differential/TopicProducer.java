package io.fedcat.harness.engines.differential;

import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.table.Table;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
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
    private final KafkaProducer<byte[], byte[]> producer;

    TopicProducer(String brokers, String topic) {
        this.topic = topic;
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
    long write(Table table, int partition, RecordFormat format, List<Row> rows) {
        Function<Row, byte[]> values = format.encoder(table);
        Map<String, String> fields = RecordFormat.logFields(table);
        Function<Row, ProducerRecord<byte[], byte[]>> encoder =
                row -> recordOf(row, fields, partition, values.apply(row));
        producer.beginTransaction();
        send(rows.subList(0, rows.size() / 2).stream().map(encoder).toList());
        producer.abortTransaction();

        producer.beginTransaction();
        send(List.of(new ProducerRecord<>(topic, partition, null, null)));
        if (table.source("log").setsAside()) {
            send(rows.stream()
                    .limit(3)
                    .map(values)
                    .map(whole -> new ProducerRecord<byte[], byte[]>(
                            topic, partition, null, Arrays.copyOf(whole, whole.length - 1)))
                    .toList());
        }
        long end = send(rows.stream().map(encoder).toList());
        producer.commitTransaction();
        return end;
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private ProducerRecord<byte[], byte[]> recordOf(Row row, Map<String, String> fields, int partition, byte[] value) {
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                topic, partition, fields.containsValue("record_key()") ? bytesOf(row.id()) : null, value);
        row.values().forEach((column, inHeader) -> {
            if (fields.containsValue("record_header(%s)".formatted(column))) {
                record.headers().add(column, bytesOf(inHeader));
            }
        });
        return record;
    }

    private static byte[] bytesOf(Object value) {
        return value instanceof ByteBuffer
                ? SqlValues.bytes(value)
                : value.toString().getBytes(StandardCharsets.UTF_8);
    }

    private long send(List<ProducerRecord<byte[], byte[]>> records) {
        List<Future<RecordMetadata>> sent = records.stream().map(producer::send).toList();
        try {
            return sent.get(sent.size() - 1).get().offset() + 1;
        } catch (ExecutionException | InterruptedException e) {
            throw new IllegalStateException("could not write to " + topic, e);
        }
    }
}
