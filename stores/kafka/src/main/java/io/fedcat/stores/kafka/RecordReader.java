package io.fedcat.stores.kafka;

import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of some records. */
final class RecordReader implements BatchReader.Filler {
    private final Supplier<@Nullable KafkaRecord> records;
    private final Runnable onClose;
    private final RecordDecoder decoder;

    /** Kept until it has been decoded, so that one that does not fit cannot be skipped by asking again. */
    private @Nullable KafkaRecord record;

    RecordReader(Supplier<@Nullable KafkaRecord> records, Runnable onClose, Projection columns, WriterSchemas schemas) {
        this.records = records;
        this.onClose = onClose;
        this.decoder = new RecordDecoder(columns, schemas);
    }

    @Override
    public boolean addNext(Batch.Builder batch) {
        if (record == null) {
            record = records.get();
        }
        if (record == null) {
            return false;
        }
        decoder.decode(record, batch);
        record = null;
        return true;
    }

    @Override
    public void close() {
        onClose.run();
    }
}
