package io.fedcat.stores.kafka;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.hold.Holds;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A log that is a Kafka topic: a lane is a partition, and a position an offset. */
final class KafkaLog implements LogStore {
    private final Tenancy tenancy;
    private final boolean trims;
    private final Clients clients;
    private final Topic topic;
    private final Holds holds;
    private final AvroSchemas schemas;

    KafkaLog(Tenancy tenancy, String topicName, boolean trims, Clients clients) {
        this.tenancy = tenancy;
        this.trims = trims;
        this.clients = clients;
        this.topic = new Topic(clients, topicName);
        this.holds = new Holds(new TopicBoard(topic), tenancy.catalogId());
        this.schemas = new AvroSchemas(clients.settings());
    }

    @Override
    public LaneVector join(long schemaId, int lanes) {
        topic.partitionsFor(lanes);
        TopicPolicy.of(topic);
        LaneVector floor = holds.take(tenancy.table(), schemaId, lanes);
        LaneVector starts = topic.starts(lanes);
        return LaneVector.of(IntStream.range(0, lanes)
                .mapToLong(lane -> Math.max(floor.get(lane), starts.get(lane)))
                .toArray());
    }

    @Override
    public long append(int lane, List<byte[]> records) {
        return records.isEmpty()
                ? topic.offset(lane, OffsetSpec.latest())
                : clients.send(records.stream()
                        .map(value -> new ProducerRecord<byte[], byte[]>(topic.name(), lane, null, value))
                        .toList());
    }

    @Override
    public LaneVector ends(int lanes) {
        return topic.ends(topic.partitionsFor(lanes));
    }

    /** Transactions take offsets for their markers, and for what they abort. */
    @Override
    public boolean skipsPositions() {
        return true;
    }

    @Override
    public RowReader read(LaneRange range, Projection columns) {
        return new RecordReader(new Cursor(topic, range.lane(), range.from(), range.to()), columns, schemas);
    }

    @Override
    public long positionAt(LaneRange range, Instant time) {
        long first = topic.offset(range.lane(), OffsetSpec.forTimestamp(Math.max(0, time.toEpochMilli())));
        return first < 0 ? range.to() : Math.max(range.from(), Math.min(first, range.to()));
    }

    @Override
    public long collect(Retention retention) {
        LaneVector start = tenancy.lowest(retention, Retention.Store::start);
        if (start.size() == 0) {
            return 0;
        }
        holds.move(tenancy.table(), retention.version(), start);
        return trims ? trim(holds.trimmable(start)) : 0;
    }

    @Override
    public long vacate(Retention.Departed source) {
        holds.release(tenancy.table(), source.version() - 1);
        return 0;
    }

    @Override
    public void close() {
        clients.close();
    }

    /** Kafka does not say what a deletion frees, so that is judged by the first record to go. */
    private long trim(LaneVector unheld) {
        LaneVector starts = topic.starts(Math.min(unheld.size(), topic.partitions()));
        NavigableMap<Integer, Long> due = new TreeMap<>();
        long records = 0;
        for (int lane = 0; lane < starts.size(); lane++) {
            if (unheld.get(lane) > starts.get(lane)) {
                due.put(lane, unheld.get(lane));
                records += unheld.get(lane) - starts.get(lane);
            }
        }
        if (due.isEmpty()) {
            return 0;
        }
        int lane = due.firstKey();
        long recordBytes = sizeOfFirst(lane, starts.get(lane), unheld.get(lane));
        topic.deleteBelow(due);
        return records * recordBytes;
    }

    private long sizeOfFirst(int lane, long from, long to) {
        try (Cursor cursor = new Cursor(topic, lane, from, to)) {
            ConsumerRecord<byte[], byte[]> first = cursor.next();
            return first == null ? 1 : Math.max(1, first.serializedValueSize());
        } catch (MissingDataException trimmedMeanwhile) {
            return 0;
        }
    }
}
