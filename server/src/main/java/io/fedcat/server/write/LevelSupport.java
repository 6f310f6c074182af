package io.fedcat.server.write;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Asks other nodes which format levels they support. It remembers nothing, since a node may be rolled back at any time.
 *
 * @param nodes the voters, those that are being added, and the read replicas that were heard from lately
 */
public record LevelSupport(Member self, Network peers, Supplier<Stream<Member>> nodes) {
    private static final long TIMEOUT_MS = 1000;

    /** Fails unless every node says that it supports the level. A silent one may be of any release. */
    CompletableFuture<Void> requireOfAll(FormatLevel level) {
        List<CompletableFuture<Optional<String>>> answers = Stream.concat(Stream.of(self), nodes.get())
                .distinct()
                .map(node -> ask(node).thenApply(supported -> obstacle(node, supported, level)))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    List<String> obstacles = answers.stream()
                            .flatMap(answer -> answer.join().stream())
                            .sorted()
                            .toList();
                    if (!obstacles.isEmpty()) {
                        throw ErrorCode.BAD_MEMBERSHIP.exception(
                                "expected every voter and read replica to support format level %s; found that %s. Start each with a release that does, or remove it",
                                level, String.join(", and ", obstacles));
                    }
                });
    }

    /** Gives false if the node is silent, and fails if it lacks the level: it would halt once it counted as a voter. */
    CompletableFuture<Boolean> confirmOfNewcomer(Member newcomer, FormatLevel level) {
        if (level.equals(FormatLevel.OLDEST)) {
            return CompletableFuture.completedFuture(true);
        }
        return ask(newcomer).thenApply(supported -> {
            if (supported.isPresent() && !supported.get().has(level)) {
                throw ErrorCode.BAD_MEMBERSHIP.exception(
                        "expected a new voter that supports format level %s; found that %s supports only %s. Upgrade it first",
                        level, newcomer.name(), supported.get());
            }
            return supported.isPresent();
        });
    }

    private static Optional<String> obstacle(Member node, Optional<FormatLevel> supported, FormatLevel level) {
        return supported.isEmpty()
                ? Optional.of(node.name() + " does not answer")
                : supported
                        .filter(newest -> !newest.has(level))
                        .map(newest -> node.name() + " supports only " + newest);
    }

    private CompletableFuture<Optional<FormatLevel>> ask(Member node) {
        return node.equals(self)
                ? CompletableFuture.completedFuture(Optional.of(FormatLevel.NEWEST))
                : peers.call(node, MessageType.STATUS, new byte[0], TIMEOUT_MS)
                        .thenApply(json -> Optional.of(
                                Json.readReply(json, NodeStatus.class).supportedLevel()))
                        .exceptionally(silent -> Optional.empty());
    }
}
