package io.fedcat.engines.spark.read;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.Wire;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.connector.read.InputPartition;

/** What one of Spark's tasks reads. */
public record Task(List<Slice> slices) implements InputPartition {
    /** A split. Of a file, only the row groups that start within the bytes {@code [from, to)}. */
    @SuppressWarnings("ArrayRecordComponent") // It is only sent, and never compared.
    public record Slice(byte[] encoded, long from, long to) implements Serializable {
        public static Slice of(Split split, long from, long to) {
            return new Slice(Wire.encode(split), from, to);
        }

        Split split() {
            return Wire.decodeSplit(encoded);
        }
    }

    public Task {
        slices = List.copyOf(slices);
    }
}
