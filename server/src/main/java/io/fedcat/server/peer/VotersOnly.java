package io.fedcat.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps all but voters from sending Raft's messages, with which a node could write anything into the log. A read replica's
 * certificate is no different from a voter's, so this goes by names. It runs on the peer loop.
 *
 * <p>A node that lags may not know its leader for a voter, and only that leader can tell it. So it also believes the peers in
 * its own configuration, and asks those whom it believes about anybody else.
 */
public final class VotersOnly {
    private static final long TIMEOUT_MS = 500;
    private static final long PAUSE_MS = 100;

    private final NodeConfig config;
    private final Supplier<List<Member>> configured;
    private final Network peers;
    private final Supplier<List<Member>> voters;
    private final Supplier<List<Member>> beingAdded;

    /** The voters that others have named since this node's own list was {@link #knownWhenNamed}. */
    private final Set<String> namedByOthers = new HashSet<>();

    private List<Member> knownWhenNamed = List.of();
    private boolean asking;

    /**
     * @param configured the peers that its file has now
     * @param beingAdded those whom this node is adding as voters, and who may have to download its snapshot first
     */
    public VotersOnly(
            NodeConfig config,
            Supplier<List<Member>> configured,
            Network peers,
            Supplier<List<Member>> voters,
            Supplier<List<Member>> beingAdded) {
        this.beingAdded = beingAdded;
        this.config = config;
        this.configured = configured;
        this.peers = peers;
        this.voters = voters;
    }

    /** Only one message waits for an inquiry, so that an impostor's cannot pile up. Raft sends the others again. */
    public Peers.Handler guard(Peers.Handler handler) {
        if (config.security() == null) {
            return handler;
        }
        return (from, request) -> {
            if (isVoter(from)) {
                return handler.handle(from, request);
            }
            return asking
                    ? refuse(from)
                    : askAbout(from)
                            .thenCompose(unused -> isVoter(from) ? handler.handle(from, request) : refuse(from));
        };
    }

    public CompletableFuture<byte[]> answer(Member unusedAsker, byte[] unusedQuestion) {
        return CompletableFuture.completedFuture(new ByteWriter()
                .list(voters.get(), (out, voter) -> out.text(voter.name()))
                .toArray());
    }

    private boolean isVoter(Member node) {
        List<Member> known = voters.get();
        if (!known.equals(knownWhenNamed)) {
            knownWhenNamed = known;
            namedByOthers.clear();
        }
        return namedByOthers.contains(node.name())
                || believed().anyMatch(voter -> voter.name().equals(node.name()));
    }

    private Stream<Member> believed() {
        return Stream.of(voters.get(), configured.get(), beingAdded.get()).flatMap(List::stream);
    }

    /** Completes on the peer loop, once one has named the node, or all have answered or failed. */
    private CompletableFuture<Void> askAbout(Member node) {
        asking = true;
        CompletableFuture<Void> settled = new CompletableFuture<>();
        CompletableFuture<?>[] answers = believed()
                .filter(voter -> !voter.equals(config.member()))
                .distinct()
                .map(voter -> peers.call(voter, MessageType.VOTERS, new byte[0], TIMEOUT_MS)
                        .thenAcceptAsync(
                                reply -> {
                                    namedByOthers.addAll(new ByteReader(reply).list(ByteReader::text));
                                    if (isVoter(node)) {
                                        settled.complete(null);
                                    }
                                },
                                peers.loop()))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(answers)
                .whenCompleteAsync(
                        (unused, failure) -> {
                            settled.complete(null);
                            peers.loop().schedule(() -> asking = false, PAUSE_MS, MILLISECONDS);
                        },
                        peers.loop());
        return settled;
    }

    private CompletableFuture<byte[]> refuse(Member node) {
        return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception(
                "expected a voter; found %s, whom no voter or peer that %s can reach knows as one. If it is one, add it to that"
                        + " node's peers",
                node.name(), config.member().name()));
    }
}
