package io.fedcat.server.query;

import io.fedcat.model.error.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * The heap that walks through history may gather, all together. History lies on disk and is in no budget of the heap, so one
 * table's retained versions can be many times larger than the heap.
 */
final class WalkMemory {
    /** An ordinary walk gathers less, and is not refused for what others hold. */
    private static final long SMALL_BYTES = 1 << 20;

    private final long capacity;
    private final AtomicLong gatheredByAll = new AtomicLong();

    WalkMemory(long capacity) {
        this.capacity = capacity;
    }

    /** @param walk reports the bytes that it gathers as it goes, and is ended by an exception once there is no room for them */
    <T> T during(Function<LongConsumer, T> walk) {
        AtomicLong gathered = new AtomicLong();
        try {
            return walk.apply(bytes -> require(gathered.addAndGet(bytes), gatheredByAll.addAndGet(bytes)));
        } finally {
            gatheredByAll.addAndGet(-gathered.get());
        }
    }

    private void require(long own, long all) {
        if (own > capacity) {
            throw ErrorCode.TOO_LARGE.exception(
                    "expected the table's retained versions to take at most %d bytes of this node's heap; found more."
                            + " Wait until the horizon has passed them, end the pins that hold it back, or give the node a larger heap",
                    capacity);
        }
        if (own > SMALL_BYTES && all > capacity) {
            throw ErrorCode.OVERLOADED.exception(
                    "this node has no room for another long walk through history at present");
        }
    }
}
