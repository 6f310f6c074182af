package io.fedcat.engines.spark.read;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.splits.Wire;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.util.Iterator;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;

/** Travels to the executors, and reads tasks there. It has the table as the cut has it, and no way to call the catalog. */
public final class TaskReaders implements PartitionReaderFactory {
    /** They stay open for as long as this driver or executor runs. */
    public static final Stores STORES = new Stores();

    private final byte[] encodedScan;

    @SuppressWarnings("UnusedVariable") // Being referred to is what keeps it pinned.
    private final transient Object pin;

    /** @param pin what must stay reachable on the driver while tasks may run */
    public TaskReaders(TableScan scan, Object pin) {
        this.encodedScan = Wire.encode(scan);
        this.pin = pin;
    }

    @Override
    public boolean supportColumnarReads(InputPartition task) {
        return true;
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition task) {
        return new Reader(Wire.decodeScan(encodedScan), ((Task) task).slices().iterator());
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition task) {
        throw new UnsupportedOperationException("expected Spark to read batches of columns; found it asking for rows");
    }

    private static final class Reader implements PartitionReader<ColumnarBatch> {
        private final TableScan scan;
        private final Iterator<Task.Slice> waiting;
        private @Nullable Batches open;
        private @Nullable ColumnarBatch batch;

        Reader(TableScan scan, Iterator<Task.Slice> waiting) {
            this.scan = scan;
            this.waiting = waiting;
        }

        @Override
        public boolean next() throws IOException {
            batch = open == null ? null : open.next();
            while (batch == null && waiting.hasNext()) {
                close();
                Task.Slice slice = waiting.next();
                Split split = scan.asFileIfPossible(STORES, slice.split());
                open = split instanceof Split.OfFile file
                        ? FileBatches.open(scan, file, slice)
                        : new LaneBatches(scan.columns(), scan.read(STORES, split));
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
