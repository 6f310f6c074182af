package io.fedcat.server.trust;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all but voters from sending Raft's messages, with which a node could write anything into the log. A read replica's
 * certificate is no different from a voter's, so this goes by names. It runs on the peer loop.
 *
 * <p>A node that lags may not know its leader for a voter, and only that leader can tell it. So it also believes the peers in
 * its own configuration, and asks those whom it believes about anybody else. If none of them knows the node, the node's own
 * {@link Introductions} may prove it.
 */
public final class VotersOnly {
    private static final long TIMEOUT_MS = 500;
    private static final long PAUSE_MS = 100;

    /** Bounds what other nodes can make this one keep, to 8 MiB. */
    private static final int MAX_STRANGERS = 32;

    private static final int MAX_SHOWN_BYTES = 256 << 10;

    /** Who the voters are at a position of the log. */
    private record Knowledge(List<String> voters, Position position) {
        static Knowledge of(DiskState.View view) {
            return new Knowledge(view.voters().stream().map(Member::name).toList(), view.position());
        }

        /** An earlier release tells no position. It may know of a removal, so nothing may count as later. */
        static Knowledge decode(byte[] reply) {
            ByteReader in = new ByteReader(reply);
            return new Knowledge(
                    in.list(ByteReader::text),
                    in.remaining() > 0 ? Position.read(in) : new Position(Long.MAX_VALUE, Long.MAX_VALUE));
        }

        byte[] encode() {
            ByteWriter out = new ByteWriter().list(voters, ByteWriter::text);
            position.write(out);
            return out.toArray();
        }
    }

    private final NodeConfig config;
    private final Supplier<List<Member>> configured;
    private final Network peers;
    private final DiskState disk;
    private final @Nullable Introductions introductions;
    private final Supplier<List<Member>> beingAdded;

    /** The voters that others have named since this node's own list was {@link #knownWhenNamed}. */
    private final Set<String> namedByOthers = new HashSet<>();

    /** What those who are not known as voters have shown last. It is checked only in an inquiry. */
    private final Map<String, byte[]> shownBy = new HashMap<>();

    private List<Member> knownWhenNamed = List.of();
    private boolean asking;

    /**
     * @param configured the peers that its file has now
     * @param beingAdded those whom this node is adding as voters, and who may have to download its snapshot first
     * @param introductions absent without security
     */
    public VotersOnly(
            NodeConfig config,
            Supplier<List<Member>> configured,
            Network peers,
            DiskState disk,
            Supplier<List<Member>> beingAdded,
            @Nullable Introductions introductions) {
        this.beingAdded = beingAdded;
        this.config = config;
        this.configured = configured;
        this.peers = peers;
        this.disk = disk;
        this.introductions = introductions;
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

    public CompletableFuture<byte[]> answer(Member asker, byte[] shown) {
        byte[] reply = Knowledge.of(disk.view()).encode();
        if (introductions != null && shown.length > 0 && shown.length <= MAX_SHOWN_BYTES) {
            if (isVoter(asker)) {
                return introductions.keep(shown).thenApply(unused -> reply);
            }
            if (shownBy.size() >= MAX_STRANGERS) {
                shownBy.clear();
            }
            shownBy.put(asker.name(), shown);
        }
        return CompletableFuture.completedFuture(reply);
    }

    private boolean isVoter(Member node) {
        List<Member> known = disk.voters();
        if (!known.equals(knownWhenNamed)) {
            knownWhenNamed = known;
            namedByOthers.clear();
        }
        return namedByOthers.contains(node.name())
                || believed().anyMatch(voter -> voter.name().equals(node.name()));
    }

    private Stream<Member> believed() {
        return Stream.of(disk.voters(), configured.get(), beingAdded.get()).flatMap(List::stream);
    }

    /** Completes on the peer loop, once one has named the node, or all have answered or failed. */
    private CompletableFuture<Void> askAbout(Member node) {
        asking = true;
        CompletableFuture<Void> settled = new CompletableFuture<>();
        List<Knowledge> heard = new ArrayList<>();
        CompletableFuture<?>[] answers = believed()
                .filter(voter -> !voter.equals(config.member()))
                .distinct()
                .map(voter -> peers.call(voter, MessageType.VOTERS, new byte[0], TIMEOUT_MS)
                        .thenAcceptAsync(
                                reply -> {
                                    Knowledge told = Knowledge.decode(reply);
                                    heard.add(told);
                                    namedByOthers.addAll(told.voters);
                                    if (isVoter(node)) {
                                        settled.complete(null);
                                    }
                                },
                                peers.loop()))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(answers)
                .exceptionally(someAreDown -> null)
                .thenComposeAsync(unused -> checkIntroductionsOf(node, heard), peers.loop())
                .whenCompleteAsync(
                        (unused, failure) -> {
                            settled.complete(null);
                            peers.loop().schedule(() -> asking = false, PAUSE_MS, MILLISECONDS);
                        },
                        peers.loop());
        return settled;
    }

    /** They must lead on from the latest that this node or one that answered knows. An empty disk knows too little to judge. */
    private CompletableFuture<Void> checkIntroductionsOf(Member node, List<Knowledge> heard) {
        byte[] shown = shownBy.remove(node.name());
        DiskState.View own = disk.view();
        if (introductions == null
                || shown == null
                || isVoter(node)
                || own.voters().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        heard.add(0, Knowledge.of(own));
        Knowledge latest = Collections.max(heard, Comparator.comparing(Knowledge::position));
        return CompletableFuture.supplyAsync(
                        () -> introductions.prove(node.name(), shown, latest.voters, latest.position))
                .thenAcceptAsync(
                        proved -> {
                            if (proved && disk.voters().equals(own.voters())) {
                                namedByOthers.add(node.name());
                            }
                        },
                        peers.loop());
    }

    private CompletableFuture<byte[]> refuse(Member node) {
        return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception(
                "expected a voter; found %s, whom no voter or peer that %s can reach knows as one. If it is one, add it to that"
                        + " node's peers",
                node.name(), config.member().name()));
    }
}
