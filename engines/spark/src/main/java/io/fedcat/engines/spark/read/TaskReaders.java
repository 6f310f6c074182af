package io.fedcat.engines.spark.read;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.splits.MaskedFile;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.splits.Wire;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.AllowedLocations;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;

/** Travels to the executors, and reads tasks there. It has the table as the cut has it, and no way to call the catalog. */
public final class TaskReaders implements PartitionReaderFactory {
    /** By their list of locations. They stay open for as long as this driver or executor runs. */
    private static final Map<List<String>, Stores> STORES = new ConcurrentHashMap<>();

    private final byte[] encodedScan;

    /** The driver's list, since an executor cannot tell whether the catalog is secured and needs one. */
    private final String[] locations;

    @SuppressWarnings("UnusedVariable") // Being referred to is what keeps it pinned.
    private final transient Object pin;

    /** @param pin what must stay reachable on the driver while tasks may run */
    public TaskReaders(TableScan scan, List<String> locations, Object pin) {
        this.encodedScan = Wire.encode(scan);
        this.locations = locations.toArray(String[]::new);
        this.pin = pin;
    }

    public static Stores storesUnder(List<String> locations) {
        return STORES.computeIfAbsent(
                locations, lines -> new Stores(StoreSettings.ofThisProcess().confinedTo(AllowedLocations.of(lines))));
    }

    @Override
    public boolean supportColumnarReads(InputPartition task) {
        return true;
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition task) {
        return new Reader(
                storesUnder(List.of(locations)),
                Wire.decodeScan(encodedScan),
                ((Task) task).slices().iterator());
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition task) {
        throw new UnsupportedOperationException("expected Spark to read batches of columns; found it asking for rows");
    }

    private static final class Reader implements PartitionReader<ColumnarBatch> {
        private final Stores stores;
        private final TableScan scan;
        private final Iterator<Task.Slice> waiting;
        private @Nullable Batches open;
        private @Nullable ColumnarBatch batch;

        Reader(Stores stores, TableScan scan, Iterator<Task.Slice> waiting) {
            this.stores = stores;
            this.scan = scan;
            this.waiting = waiting;
        }

        @Override
        public boolean next() throws IOException {
            batch = open == null ? null : open.next();
            while (batch == null && waiting.hasNext()) {
                close();
                Task.Slice slice = waiting.next();
                Optional<MaskedFile> file = scan.wholeFileOf(stores, slice.split());
                open = file.isPresent()
                        ? FileBatches.open(stores, scan, file.get(), slice)
                        : new LaneBatches(
                                scan.columns(),
                                slice.from() == 0 ? scan.batches(stores, slice.split()) : BatchReader.empty());
                batch = open.next();
            }
            return batch != null;
        }

        @Override
        public ColumnarBatch get() {
            return requireNonNull(batch);
        }

        @Override
        public void close() throws IOException {
            try (Batches finished = open) {
                open = null;
            }
        }
    }
}
