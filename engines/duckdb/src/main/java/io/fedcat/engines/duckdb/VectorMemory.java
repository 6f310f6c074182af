package io.fedcat.engines.duckdb;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/**
 * The memory of DuckDB's vectors. The driver's own accessors take ten nanoseconds a value, which is as long as a whole scan takes for a
 * row. A buffer must not be used after the call that was given its vector. Any query of an edited table fails if a later driver renames these fields.
 */
final class VectorMemory {
    private static final VarHandle DATA = bufferOf(DuckDBReadableVector.class, "data");
    private static final VarHandle VALIDITY = bufferOf(DuckDBWritableVector.class, "validity");

    private VectorMemory() {}

    static LongBuffer longsOf(DuckDBReadableVector vector) {
        return ((ByteBuffer) DATA.get(vector)).asLongBuffer();
    }

    /** It has a bit for each row, which is set unless the row is null. */
    static LongBuffer validityOf(DuckDBWritableVector vector) {
        return ((ByteBuffer) VALIDITY.get(vector)).asLongBuffer();
    }

    private static VarHandle bufferOf(Class<?> vector, String field) {
        try {
            return MethodHandles.privateLookupIn(vector, MethodHandles.lookup())
                    .findVarHandle(vector, field, ByteBuffer.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of DuckDB's driver has other vectors", e);
        }
    }
}
