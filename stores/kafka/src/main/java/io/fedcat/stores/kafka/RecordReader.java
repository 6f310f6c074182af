package io.fedcat.stores.kafka;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of some records. */
final class RecordReader implements BatchReader.Filler {
    private static final int MOST_AHEAD = 100_000;
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int POLL_MS = 250;

    private final Supplier<@Nullable KafkaRecord> records;
    private final Consumer<RecordDecoder> onClose;
    private @Nullable RecordDecoder decoder;

    /** Kept until it has been decoded, so that one that does not fit cannot be skipped by asking again. */
    private @Nullable KafkaRecord record;

    /** Set once the records behind it have been used up. */
    private @Nullable StoreException awaited;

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
        if (awaited != null) {
            throw awaited;
        }
        if (record == null) {
            record = records.get();
        }
        if (record == null) {
            return false;
        }
        decode(decoder, record, batch);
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

    /** It waits a little for a registry that lags, unless the record is passed over anyway, as one that was set aside is. */
    private void decode(RecordDecoder open, KafkaRecord next, Batch.Builder batch) {
        while (true) {
            try {
                open.undecodable().admit(next.lane(), next.offset());
                open.decode(next, batch);
                return;
            } catch (MisfitException | UnreadableRecordException e) {
                if (open.undecodable().passesOver(next.lane(), next.offset(), e, next::raw)) {
                    return;
                }
                if (!(e.getCause() instanceof SchemaAwaitedException schema)) {
                    throw e;
                }
                if (schema.waited().compareTo(PATIENCE) >= 0) {
                    awaited = e;
                    lookAhead(open);
                    throw e;
                }
                RegistryClient.pause(POLL_MS);
            }
        }
    }

    /** A run of garbage may seem to name thousands of schemas, which would otherwise be awaited one after the other. */
    private void lookAhead(RecordDecoder open) {
        for (int i = 0; i < MOST_AHEAD; i++) {
            KafkaRecord later = records.get();
            if (later == null || !open.lookAhead(later)) {
                return;
            }
        }
    }
}
