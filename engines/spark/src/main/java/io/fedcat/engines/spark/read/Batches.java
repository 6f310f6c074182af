package io.fedcat.engines.spark.read;

import java.io.Closeable;
import java.io.IOException;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;

/** The rows of one slice, some thousands at a time. */
interface Batches extends Closeable {
    /** As many as Spark's own readers take. */
    int ROWS = 4096;

    /** Null after the last. A batch is good until the next call. */
    @Nullable
    ColumnarBatch next() throws IOException;
}
