package io.fedcat.data.row;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log's record as its producer wrote it.
 *
 * @param timestampMs negative if it has none
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody compares or changes them.
public record RawRecord(byte @Nullable [] key, byte @Nullable [] value, List<Header> headers, long timestampMs) {
    public record Header(String name, byte @Nullable [] value) {}
}
