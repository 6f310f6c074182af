package io.fedcat.server.peer;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import java.util.List;

/**
 * The first frame on a connection. It keeps strangers out, and nodes that were dialled by mistake.
 *
 * @param to the callee's name, or its {@link #nameAndAddress} if the caller has dialled another address than the callee's own
 * @param supported the newest level that the caller supports. It comes last, where the oldest level's release does not look
 */
record Hello(String cluster, Member from, String to, MessageType verb, FormatLevel supported) {
    private static final String PROTOCOL = "fedcat-peer-4";
    private static final List<MessageType> VERBS = List.of(MessageType.values());

    static Hello decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        String protocol = in.text();
        if (!protocol.equals(PROTOCOL)) {
            throw ErrorCode.MALFORMED.exception("expected the protocol %s; found '%.40s'", PROTOCOL, protocol);
        }
        return new Hello(
                in.text(),
                Member.parse(in.text()),
                in.text(),
                in.oneOf(VERBS),
                in.remaining() == 0 ? FormatLevel.OLDEST : FormatLevel.of(in.number()));
    }

    static String nameAndAddress(String name, String host, int peerPort) {
        return name + "@" + host + ":" + peerPort;
    }

    String calleeName() {
        return to.split("@", -1)[0];
    }

    boolean isFor(Member node) {
        return to.equals(node.name()) || to.equals(nameAndAddress(node.name(), node.host(), node.peerPort()));
    }

    byte[] encode() {
        return new ByteWriter()
                .text(PROTOCOL)
                .text(cluster)
                .text(from.toString())
                .text(to)
                .number(VERBS.indexOf(verb))
                .number(supported.number())
                .toArray();
    }
}
