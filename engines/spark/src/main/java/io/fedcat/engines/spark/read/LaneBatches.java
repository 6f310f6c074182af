package io.fedcat.engines.spark.read;

import io.fedcat.model.schema.Column;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.util.List;
import org.apache.spark.sql.execution.vectorized.OnHeapColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;

/** The rows of a log or a row store, as batches. */
final class LaneBatches implements Batches {
    private final List<Column> columns;
    private final RowReader rows;
    private final OnHeapColumnVector[] vectors;
    private boolean ended;

    LaneBatches(List<Column> columns, RowReader rows) {
        this.columns = columns;
        this.rows = rows;
        this.vectors = OnHeapColumnVector.allocateColumns(ROWS, SparkTypes.of(columns));
    }

    @Override
    public @Nullable ColumnarBatch next() {
        for (OnHeapColumnVector vector : vectors) {
            vector.reset();
        }
        int count = 0;
        while (count < ROWS && !ended) {
            Row row = rows.next();
            ended = row == null;
            if (row != null) {
                for (int i = 0; i < vectors.length; i++) {
                    SparkTypes.put(vectors[i], count, columns.get(i).type(), row.get(i));
                }
                count++;
            }
        }
        return count == 0 ? null : new ColumnarBatch(vectors, count);
    }

    @Override
    public void close() {
        rows.close();
    }
}
