package io.fedcat.workers.correct;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.util.BitSet;

/** Rules out nearly all rows that have none of some keys, by a hash of their columns' own bits, so that a scan makes no object for them. */
final class KeySieve {
    private static final int BITS_PER_KEY = 128;
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
    private static final Origin NOWHERE = new Origin("keys", 0, 0);

    private final BitSet hashes = new BitSet();
    private final int shift;

    KeySieve(Keys keys) {
        this.shift = Long.numberOfLeadingZeros(BITS_PER_KEY * (keys.distinct().size() + 256L));
        RowReader rows = RowReader.of(keys.distinct().stream()
                .map(key -> Row.of(NOWHERE, 0, key.toArray()))
                .toList());
        try (BatchReader batches =
                BatchReader.of(keys.columns().stream().map(Column::type).toList(), rows)) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    hashes.set(hash(batch, row));
                }
            }
        }
    }

    /** @param batch with only the key columns */
    boolean passes(Batch batch, int row) {
        return hashes.get(hash(batch, row));
    }

    /** It leaves out the types whose equal values may have different bits. */
    private int hash(Batch batch, int row) {
        long hash = 0;
        for (int i = 0; i < batch.columns().size(); i++) {
            BatchColumn column = batch.column(i);
            ColumnType.Kind kind = column.type().kind();
            if (column instanceof NumberColumn numbers
                    && kind != ColumnType.Kind.FLOAT
                    && kind != ColumnType.Kind.DOUBLE) {
                hash += numbers.bits(row);
            } else if (column instanceof BytesColumn bytes && kind != ColumnType.Kind.DECIMAL && !bytes.isNull(row)) {
                for (int at = 0; at < bytes.length(row); at++) {
                    hash = 131 * hash + bytes.data()[bytes.offset(row) + at];
                }
            }
            hash *= GOLDEN_RATIO;
        }
        return (int) (hash >>> shift);
    }
}
