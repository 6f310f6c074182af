package io.fedcat.cli.support;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeList;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Asks nodes what they know by themselves, which they say even without a majority. */
public record NodeSurvey(FedcatClient catalog, ClientOptions options) {
    /** The first answer of any node that the user named. */
    public NodeStatus any() {
        CompletableFuture<NodeStatus> first = new CompletableFuture<>();
        CompletableFuture.allOf(options.nodes().stream()
                        .map(node -> catalog.cluster().status(node).thenAccept(first::complete))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((all, failure) -> first.completeExceptionally(
                        failure != null && Problem.of(failure).code() != ErrorCode.UNAVAILABLE
                                ? failure
                                : ErrorCode.UNAVAILABLE.exception("none of %s answered", options.nodes())));
        return first.join();
    }

    /**
     * What these read replicas say to the nodes that the user named. They are not dialled, since whoever has a node's
     * certificate can pass for one, and would be sent the user's credential.
     */
    public Map<Member, NodeStatus> ofReplicas(Collection<Member> replicas) {
        Map<Member, NodeStatus> answers = new ConcurrentHashMap<>();
        CompletableFuture<Void> enough = new CompletableFuture<>();
        if (!replicas.isEmpty()) {
            CompletableFuture.allOf(options.nodes().stream()
                            .map(node -> catalog.cluster().nodes(node).thenAccept(list -> {
                                for (NodeList.Entry entry : list.nodes()) {
                                    if (entry.status() != null && replicas.contains(entry.member())) {
                                        answers.put(entry.member(), entry.status());
                                    }
                                }
                                if (answers.keySet().containsAll(replicas)) {
                                    enough.complete(null);
                                }
                            }))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((all, someWereSilent) -> enough.complete(null));
            enough.join();
        }
        return Map.copyOf(answers);
    }

    /** The answers of those that answer. */
    public List<NodeStatus> of(Collection<URI> nodes) {
        List<NodeStatus> answers = new CopyOnWriteArrayList<>();
        CompletableFuture.allOf(nodes.stream()
                        .map(node -> catalog.cluster().status(node).thenAccept(answers::add))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionally(someWereSilent -> null)
                .join();
        return answers;
    }
}
