package io.fedcat.engines.trino.handles;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.airlift.slice.SizeOf;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.Wire;
import io.trino.spi.SplitWeight;
import io.trino.spi.connector.ConnectorSplit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A split on its way to a worker. Of a file, only the row groups that start within the bytes {@code [from, to)}.
 *
 * @param share of the work of a whole slice, by which Trino gives a worker more of the small ones at once
 */
@SuppressWarnings("ArrayRecordComponent") // It is only sent, and never compared.
public record SplitHandle(
        @JsonProperty("encoded") byte[] encoded,
        @JsonProperty("from") long from,
        @JsonProperty("to") long to,
        @JsonProperty("share") double share)
        implements ConnectorSplit {
    /** These two are what Trino's own connectors use for files. */
    private static final long SLICE_BYTES = 64 << 20;

    private static final double MIN_SHARE = 0.05;

    /** Cuts up a large file, so that several threads can read it. */
    public static Stream<SplitHandle> slicesOf(Split split) {
        byte[] encoded = Wire.encode(split);
        if (!(split instanceof Split.OfFile ofFile)) {
            return Stream.of(new SplitHandle(encoded, 0, Long.MAX_VALUE, 1));
        }
        long bytes = ofFile.file().bytes();
        // The last slice has no end, so that no row is lost should a manifest understate a file's size.
        return LongStream.iterate(0, from -> from == 0 || from < bytes, from -> from + SLICE_BYTES)
                .mapToObj(from -> bytes - from > SLICE_BYTES
                        ? new SplitHandle(encoded, from, from + SLICE_BYTES, 1)
                        : new SplitHandle(encoded, from, Long.MAX_VALUE, (double) (bytes - from) / SLICE_BYTES));
    }

    public Split split() {
        return Wire.decodeSplit(encoded);
    }

    @Override
    public SplitWeight getSplitWeight() {
        return SplitWeight.fromProportion(Math.max(MIN_SHARE, share));
    }

    @Override
    public long getRetainedSizeInBytes() {
        return SizeOf.instanceSize(SplitHandle.class) + SizeOf.sizeOf(encoded);
    }

    @Override
    public String toString() {
        return split().toString();
    }
}
