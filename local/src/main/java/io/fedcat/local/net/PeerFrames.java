package io.fedcat.local.net;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.peer.MessageType;
import java.nio.ByteBuffer;
import java.util.List;

/** What a stranger who knows the protocol would write to a node's peer port. */
public final class PeerFrames {
    private PeerFrames() {}

    /** The payload of a connection's first frame. */
    public static byte[] hello(String cluster, Member from, String to, MessageType verb) {
        return new ByteWriter()
                .text("fedcat-peer-4")
                .text(cluster)
                .text(from.toString())
                .text(to)
                .number(List.of(MessageType.values()).indexOf(verb))
                .toArray();
    }

    public static byte[] frame(byte[] payload) {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES + 1 + payload.length)
                .putInt(payload.length)
                .putLong(1)
                .put((byte) 0)
                .put(payload)
                .array();
    }
}
