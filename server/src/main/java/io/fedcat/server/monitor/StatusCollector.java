package io.fedcat.server.monitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeList;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.Json;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Peers;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Calls the roll of the nodes, for a browser that can reach only this one. It needs no majority. */
public final class StatusCollector {
    private static final long TIMEOUT_MS = 500;

    private final NodeConfig config;
    private final Peers peers;
    private final Supplier<NodeStatus> ownStatus;

    public StatusCollector(NodeConfig config, Peers peers, Supplier<NodeStatus> ownStatus) {
        this.config = config;
        this.peers = peers;
        this.ownStatus = ownStatus;
    }

    public CompletableFuture<NodeList> call() {
        NodeStatus own = ownStatus.get();
        List<Member> others = own.voters().isEmpty() ? config.peers() : own.voters();
        List<CompletableFuture<NodeList.Entry>> answers = Stream.of(List.of(own.member()), others, own.replicas())
                .flatMap(List::stream)
                .distinct()
                .sorted(Comparator.comparing(Member::name))
                .map(member ->
                        member.equals(own.member()) ? completedFuture(new NodeList.Entry(member, own)) : ask(member))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(unused -> new NodeList(
                        answers.stream().map(CompletableFuture::join).toList()));
    }

    public CompletableFuture<byte[]> answer(Member unusedSender, byte[] unusedRequest) {
        // Not on the peer loop: a status takes the Raft library's lock, and read barriers must not wait for that.
        return CompletableFuture.supplyAsync(() -> Json.write(ownStatus.get()));
    }

    private CompletableFuture<NodeList.Entry> ask(Member member) {
        return peers.call(member, MessageType.STATUS, new byte[0], TIMEOUT_MS)
                .thenApply(json -> new NodeList.Entry(member, Json.readReply(json, NodeStatus.class)))
                .exceptionally(silent -> new NodeList.Entry(member, null));
    }
}
