package io.fedcat.engines.spark.read;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.BatchReader;
import io.fedcat.model.schema.Column;
import java.util.List;
import org.apache.spark.sql.execution.vectorized.OnHeapColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;

/** The scan's own batches, as Spark's. */
final class LaneBatches implements Batches {
    private final List<SparkTypes.Writer> writers;
    private final BatchReader batches;
    private final OnHeapColumnVector[] vectors;

    LaneBatches(List<Column> columns, BatchReader batches) {
        this.writers = columns.stream()
                .map(column -> SparkTypes.writerOf(column.type()))
                .toList();
        this.batches = batches;
        this.vectors = OnHeapColumnVector.allocateColumns(ROWS, SparkTypes.of(columns));
    }

    @Override
    public @Nullable ColumnarBatch next() {
        for (OnHeapColumnVector vector : vectors) {
            vector.reset();
        }
        int count = 0;
        for (long bytes = 0; count + Batch.MAX_ROWS <= ROWS && bytes < BatchMemory.BATCH_BYTES; ) {
            Batch batch = batches.next();
            if (batch == null) {
                break;
            }
            for (int i = 0; i < vectors.length; i++) {
                put(batch.column(i), batch.size(), writers.get(i), vectors[i], count);
            }
            count += batch.size();
            bytes += batch.heapBytes();
        }
        return count == 0 ? null : new ColumnarBatch(vectors, count);
    }

    @Override
    public void close() {
        batches.close();
    }

    private static void put(BatchColumn from, int rows, SparkTypes.Writer writer, OnHeapColumnVector to, int at) {
        for (int row = 0; row < rows; row++) {
            NestedVectors.put(from, row, writer, to, at + row);
        }
    }
}
