package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;

import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.ChangeRecords;
import io.fedcat.stores.row.Projection;
import org.jspecify.annotations.Nullable;

/** Decodes a keyed table's tombstones, as deletes. One thread at a time may use it. */
final class Tombstones {
    private record Form(Projection columns, Envelopes outside) {
        Form(Projection columns, WriterSchemas schemas) {
            this(columns, requireNonNull(Envelopes.of(columns, schemas)));
        }
    }

    private final ChangeRecords changes;
    private final Form withFields;
    private final Form bare;

    private Tombstones(ChangeRecords changes, WriterSchemas schemas) {
        this.changes = changes;
        this.withFields = new Form(changes.ofTombstones(true), schemas);
        this.bare = new Form(changes.ofTombstones(false), schemas);
    }

    /** It is null unless a resolver reads the log. For any other reader a tombstone is no row. */
    static @Nullable Tombstones of(Projection columns, WriterSchemas schemas) {
        ChangeRecords changes = columns.changes();
        return changes != null && changes.wantsTombstones() ? new Tombstones(changes, schemas) : null;
    }

    void decode(KafkaRecord tombstone, Batch.Builder batch) {
        Form form = withFields.outside.keyHasFields(tombstone) ? withFields : bare;
        @Nullable Object[] values = form.outside.valuesOf(tombstone);
        changes.markDeleted(values);
        form.columns.add(tombstone.lane(), tombstone.offset(), values, batch);
    }
}
