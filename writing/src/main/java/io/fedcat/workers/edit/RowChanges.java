package io.fedcat.workers.edit;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.keyed.OldVersions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one statement does, as worked out on one cut.
 *
 * @param read the table as that cut has it
 * @param version the cut's
 * @param killed the rows that are deleted, and the old versions of those that are updated
 * @param added the new rows and versions, with all of the table's columns
 */
public record RowChanges(Table read, long version, DeadSet killed, List<Batch> added) {
    /** They are held in the heap, and written while corrections wait. */
    public static final int MAX_ADDED = 1_000_000;

    public long addedRows() {
        return added.stream().mapToLong(Batch::size).sum();
    }

    public boolean isEmpty() {
        return killed.isEmpty() && added.isEmpty();
    }

    /** One thread may use it, until it has built its changes. */
    public static final class Builder {
        private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

        /** Few, since rows may be long, and are counted only once they are packed. */
        private static final int PACKED_TOGETHER = 256;

        private final Table read;
        private final long version;
        private final List<ColumnType> types;
        private final ColumnValues fitting;
        private final DeadSet.Builder killed = new DeadSet.Builder();
        private final List<Batch> added = new ArrayList<>();
        private final List<Row> waiting = new ArrayList<>();
        private final OldVersions replaced = new OldVersions();
        private final boolean mayBeKeyedLater;
        private long rows;
        private long bytes;

        public Builder(Table read, long version) {
            this.read = read;
            this.version = version;
            this.mayBeKeyedLater = !read.keyed() && !read.schema().keyColumns().isEmpty();
            this.fitting = new ColumnValues(read.schema());
            this.types = read.schema().columns().stream().map(Column::type).toList();
        }

        /** Returns false if it has been killed already. */
        public boolean kill(Origin origin) {
            return killed.add(origin);
        }

        /**
         * @param values one for each column
         * @throws io.fedcat.model.error.CatalogException if they do not fit, or there are too many rows
         */
        public void add(List<? extends @Nullable Object> values) {
            Limits.atMost("rows that one statement inserts or updates", ++rows, MAX_ADDED);
            keep(fitting.row(values));
        }

        /** As {@link #add}, for the new version of a row that it has killed. */
        public void addInPlaceOf(Origin old, List<? extends @Nullable Object> values) {
            if (mayBeKeyedLater) {
                replaced.put((int) rows, old);
            }
            add(values);
        }

        public RowChanges build() {
            pack();
            int[] byAge = replaced.byAge(read, added);
            if (byAge.length > 0) {
                reorder(byAge);
            }
            return new RowChanges(read, version, killed.build(), List.copyOf(added));
        }

        private void reorder(int[] numbers) {
            NavigableMap<Integer, Batch> byFirstRow = new TreeMap<>();
            int count = 0;
            for (Batch batch : added) {
                byFirstRow.put(count, batch);
                count += batch.size();
            }
            added.clear();
            bytes = 0;
            for (int next = 0; next < numbers.length; next++) {
                Map.Entry<Integer, Batch> from = requireNonNull(byFirstRow.floorEntry(numbers[next]));
                keep(from.getValue().row(numbers[next] - from.getKey()).values());
            }
            pack();
        }

        private void keep(List<@Nullable Object> row) {
            waiting.add(new Row(Origin.UNKNOWN, 0, row));
            if (waiting.size() == PACKED_TOGETHER) {
                pack();
            }
        }

        private void pack() {
            Iterator<Row> each = waiting.iterator();
            try (BatchReader batches = BatchReader.of(types, waiting.size(), batch -> {
                boolean hasMore = each.hasNext();
                if (hasMore) {
                    batch.add(each.next());
                }
                return hasMore;
            })) {
                for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                    added.add(batch);
                    bytes += batch.heapBytes();
                }
            }
            waiting.clear();
            if (bytes > MAX_BYTES) {
                throw ErrorCode.TOO_LARGE.exception(
                        "expected the new rows of one statement to fit in a quarter of the heap, %d MiB; found more. Change fewer at once, or raise -Xmx",
                        MAX_BYTES >> 20);
            }
        }
    }
}
