package io.fedcat.stores.log;

import java.io.IOException;

/**
 * How many bytes one scan of a lane may read in vain. A hole in a file takes no room, and false headers can overlap. So without
 * it, whoever may write to a log could keep a thread that tables share busy for hours. A scan that is refused proves no record lost.
 */
final class ScanBudget {
    private static final String PROPERTY = "fedcat.log.maxSegmentBytes";

    /** A segment grows past its usual size only by the append that fills it, and those that lost the race. This is eight of the largest. */
    private static final long MAX_SEGMENT_BYTES = Long.getLong(PROPERTY, 2L << 30);

    /** Each byte of a sound frame allows this many more, so that no range of ordinary segments is too long. */
    private static final int EARNED_PER_BYTE = 64;

    /** A torn frame is read twice: once for its checksum, and once for the frames that follow it. */
    private long left = 2 * MAX_SEGMENT_BYTES;

    static void requireOrdinarySize(long segmentBytes) throws IOException {
        if (segmentBytes > MAX_SEGMENT_BYTES) {
            throw refusal("expected a segment of at most %d bytes; found one of %d"
                    .formatted(MAX_SEGMENT_BYTES, segmentBytes));
        }
    }

    void spend(int bytes) throws IOException {
        left -= bytes;
        if (left < 0) {
            throw refusal(
                    "expected frames in the segments; found over %d other bytes".formatted(2 * MAX_SEGMENT_BYTES));
        }
    }

    void earn(long soundBytes) {
        left += EARNED_PER_BYTE * soundBytes;
    }

    private static IOException refusal(String why) {
        return new IOException(
                "%s. Cut off what another program has added to the file, or read the log in a process with a higher -D%s"
                        .formatted(why, PROPERTY));
    }
}
