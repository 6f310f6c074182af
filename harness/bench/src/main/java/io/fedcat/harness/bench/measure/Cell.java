package io.fedcat.harness.bench.measure;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** One series' times in one second, as they travel from a generator: a compressed histogram of microseconds. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Cell(Series series, int second, byte[] times) {
    static Cell of(Series series, int second, Histogram times) {
        ByteBuffer buffer = ByteBuffer.allocate(times.getNeededByteBufferCapacity());
        int length = times.encodeIntoCompressedByteBuffer(buffer);
        return new Cell(series, second, Arrays.copyOf(buffer.array(), length));
    }

    Histogram decode() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(times), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("Expected a histogram of " + series, e);
        }
    }
}
