package io.fedcat.stores.kafka;

import io.fedcat.stores.row.JsonRecords;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Turns records' values into rows. The first byte tells Avro from JSON, so one topic may have both. */
final class RecordReader implements RowReader {
    private final Supplier<@Nullable ConsumerRecord<byte[], byte[]>> records;
    private final Runnable onClose;
    private final Projection columns;
    private final JsonRecords json;
    private final AvroRecords avro;

    /** Kept until it has been decoded, so that one that does not fit cannot be skipped by asking again. */
    private @Nullable ConsumerRecord<byte[], byte[]> record;

    RecordReader(
            Supplier<@Nullable ConsumerRecord<byte[], byte[]>> records,
            Runnable onClose,
            Projection columns,
            AvroSchemas schemas) {
        this.records = records;
        this.onClose = onClose;
        this.columns = columns;
        this.json = new JsonRecords(columns);
        this.avro = new AvroRecords(columns, schemas);
    }

    @Override
    public @Nullable Row next() {
        if (record == null) {
            record = records.get();
        }
        Row row = record == null ? null : decode(record.partition(), record.offset(), record.value());
        record = null;
        return row;
    }

    @Override
    public void close() {
        onClose.run();
    }

    private Row decode(int lane, long position, byte @Nullable [] value) {
        if (value == null) {
            throw columns.misfit(lane, position, "expected a value; found a tombstone");
        }
        return AvroRecords.isAvro(value)
                ? avro.decode(lane, position, value)
                : json.decode(lane, position, value, 0, value.length);
    }
}
