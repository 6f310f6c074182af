package io.fedcat.server.peer;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Passes a call from one voter to another that the caller cannot reach, and passes the reply back. Each reply is the
 * callee's own, and was made after the request was sent. So to the protocols above, a relay is only a slower network.
 */
public final class Relay {
    /**
     * The verbs that a voter needs in order to serve. The others stay direct. In particular, followers still notice a leader
     * that most of them reach only through a relay, and replace it. {@code REPORT} must never be relayed, since
     * the callee would record the caller's generation under the relay's name.
     */
    static final List<MessageType> VERBS = List.of(
            MessageType.RAFT, MessageType.CONFIRM, MessageType.SUBMIT, MessageType.CHANGE_VOTERS, MessageType.AUDIT);

    private final Peers peers;
    private final Supplier<List<Member>> voters;

    public Relay(Peers peers, Supplier<List<Member>> voters) {
        this.peers = peers;
        this.voters = voters;
    }

    /** The address is part of it, since a relay that lags may know the name as that of a removed voter. */
    static byte[] wrap(String name, String host, int port, MessageType verb, byte[] request, long timeoutMs) {
        return new ByteWriter(request.length + 64)
                .text(name)
                .text(host)
                .number(port)
                .number(VERBS.indexOf(verb))
                .number(timeoutMs)
                .raw(request)
                .toArray();
    }

    /** The call goes on directly, never through a second relay, so no message can travel in a circle. */
    public CompletableFuture<byte[]> answer(Member caller, byte[] wrapped) {
        ByteReader in = new ByteReader(wrapped);
        String name = in.text();
        String host = in.text();
        long port = in.number();
        MessageType verb = in.oneOf(VERBS);
        long timeoutMs = in.number();
        List<Member> known = voters.get();
        return known.stream()
                .filter(callee -> callee.name().equals(name) && known.contains(caller))
                .filter(callee -> callee.host().equals(host) && callee.peerPort() == port)
                .findAny()
                .map(callee -> peers.linkTo(callee, verb).call(in.rest(), timeoutMs))
                .orElseGet(() -> CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception(
                        "this node relays calls only between the voters that it knows")));
    }
}
