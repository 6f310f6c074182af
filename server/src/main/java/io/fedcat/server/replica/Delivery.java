package io.fedcat.server.replica;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.state.Checkpoint;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A voter's answer to a {@link Pull}.
 *
 * @param confirmed the entry that the voter's barrier confirmed for the request
 * @param leader the member that it follows; empty if none
 * @param run the entries above {@code after}, which may go beyond {@code confirmed}; absent if the voter no longer has them
 */
record Delivery(Checkpoint confirmed, String leader, long after, RecentEntries.@Nullable Run run) {
    static Delivery decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Delivery(
                Checkpoint.read(in),
                in.text(),
                in.number(),
                in.flag() ? new RecentEntries.Run(in.number(), ByteBuffer.wrap(in.rest())) : null);
    }

    @SuppressWarnings("ByteBufferBackingArray") // A run's buffer is the whole of its array.
    byte[] encode() {
        ByteWriter out = confirmed
                .write(new ByteWriter(128 + (run == null ? 0 : run.entries().limit())))
                .text(leader)
                .number(after)
                .flag(run != null);
        return (run == null ? out : out.number(run.through()).raw(run.entries().array())).toArray();
    }
}
