package io.fedcat.stores.kafka;

import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.error.UnreadableRecordException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of some records. */
final class RecordReader implements BatchReader.Filler {
    private final Supplier<@Nullable KafkaRecord> records;
    private final Consumer<RecordDecoder> onClose;
    private @Nullable RecordDecoder decoder;

    /** Kept until it has been decoded, so that one that does not fit cannot be skipped by asking again. */
    private @Nullable KafkaRecord record;

    /** @param onClose gets the decoder back, once */
    RecordReader(Supplier<@Nullable KafkaRecord> records, RecordDecoder decoder, Consumer<RecordDecoder> onClose) {
        this.records = records;
        this.decoder = decoder;
        this.onClose = onClose;
    }

    @Override
    public boolean addNext(Batch.Builder batch) {
        if (decoder == null) {
            throw new IllegalStateException("expected an open reader; found a closed one");
        }
        if (record == null) {
            record = records.get();
        }
        if (record == null) {
            return false;
        }
        try {
            decoder.undecodable().admit(record.lane(), record.offset());
            decoder.decode(record, batch);
        } catch (MisfitException | UnreadableRecordException e) {
            if (!decoder.undecodable().passesOver(record.lane(), record.offset(), e, record::raw)) {
                throw e;
            }
        }
        record = null;
        return true;
    }

    @Override
    public void close() {
        if (decoder != null) {
            onClose.accept(decoder);
            decoder = null;
        }
    }
}
