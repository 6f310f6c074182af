package io.fedcat.server.replica;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.state.Checkpoint;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A voter's answer to a {@link Pull}.
 *
 * @param revealed the entry that the replica is to serve
 * @param leaderReply if the replica must still count the quorum, the leader's reply in that round; otherwise empty, and the
 *     voter's own barrier has confirmed {@code revealed}
 * @param leader the member that the voter follows; empty if none
 * @param forked whether the voter had another running hash at the entry that the replica had applied
 * @param tables the first of the wanted tables, in their order, as of {@code revealed}
 * @param run the changes above {@code after}, up to {@code revealed} at most; absent if the voter no longer has them
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Delivery(
        Checkpoint revealed,
        byte[] leaderReply,
        String leader,
        boolean forked,
        byte[] tables,
        long after,
        RecentChanges.@Nullable Run run) {
    static Delivery decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Delivery(
                Checkpoint.read(in),
                in.bytes(),
                in.text(),
                in.flag(),
                in.bytes(),
                in.number(),
                in.flag() ? new RecentChanges.Run(in.number(), ByteBuffer.wrap(in.rest())) : null);
    }

    @SuppressWarnings("ByteBufferBackingArray") // A run's buffer is the whole of its array.
    byte[] encode() {
        ByteWriter out = revealed.write(new ByteWriter(
                        192 + tables.length + (run == null ? 0 : run.entries().limit())))
                .bytes(leaderReply)
                .text(leader)
                .flag(forked)
                .bytes(tables)
                .number(after)
                .flag(run != null);
        return (run == null ? out : out.number(run.through()).raw(run.entries().array())).toArray();
    }
}
