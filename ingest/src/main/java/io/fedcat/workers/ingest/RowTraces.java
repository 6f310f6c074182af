package io.fedcat.workers.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.util.Sha256;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.ColumnValues;
import io.fedcat.workers.edit.TypedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of rows at even steps through all that an ingest has written, by which another input is found to have some of them, in any order.
 * They serve releases that know no {@link Footprint}, and outlast a correction of those rows.
 *
 * @param rows how many they are spread over
 * @param hashes of the first row, and of one after each step
 * @param last the last row's
 */
record RowTraces(long rows, long step, List<Long> hashes, long last) {
    static final RowTraces NONE = new RowTraces(0, 1, List.of(), 0);

    private static final int MOST = 512;
    /** Tools that keep JSON numbers as doubles can still pass such a hash on. */
    private static final int HASH_BITS = 53;

    /** Up to the end of this batch, which replaces any that was tried in its place. */
    RowTraces with(Batch batch, Schema schema) {
        Hasher hasher = new Hasher(schema);
        int size = batch.rows().size();
        long end = batch.before() + size;
        long wider = step;
        while (wider * MOST < end) {
            wider *= 2;
        }
        List<Long> kept = new ArrayList<>();
        for (long row = 0; row < end; row += wider) {
            kept.add(
                    row < batch.before()
                            ? hashes.get((int) (row / step))
                            : Long.valueOf(hasher.hashOf(batch.rows().get((int) (row - batch.before())))));
        }
        return new RowTraces(end, wider, kept, hasher.hashOf(batch.rows().get(size - 1)));
    }

    /** Whether one of the first so many rows is among these. */
    boolean anyAmong(Set<Long> others, long written) {
        return (rows > 0 && rows <= written && others.contains(last))
                || IntStream.range(0, hashes.size())
                        .anyMatch(at -> at * step < written && others.contains(hashes.get(at)));
    }

    static Set<Long> hashesOf(Batch batch, Schema schema) {
        return batch.rows().stream().map(new Hasher(schema)::hashOf).collect(Collectors.toSet());
    }

    /** Of the values as their columns get them, so a spelling, a new name and a new column change no hash. */
    private record Hasher(List<Column> columns, ColumnValues fitting) {
        Hasher(Schema schema) {
            this(List.copyOf(schema.columns()), new ColumnValues(schema));
        }

        long hashOf(Map<String, ?> row) {
            StringBuilder line = new StringBuilder();
            try {
                List<@Nullable Object> values = fitting.row(row);
                for (int place = 0; place < values.size(); place++) {
                    Object value = values.get(place);
                    if (value != null) {
                        String text = Input.textOf(new TypedValue(value));
                        line.append(columns.get(place).id())
                                .append(':')
                                .append(text.length())
                                .append(':')
                                .append(text);
                    }
                }
            } catch (CatalogException refusedLater) {
                return -1;
            }
            return ByteBuffer.wrap(Sha256.create().digest(line.toString().getBytes(UTF_8)))
                            .getLong()
                    >>> (Long.SIZE - HASH_BITS);
        }
    }
}
