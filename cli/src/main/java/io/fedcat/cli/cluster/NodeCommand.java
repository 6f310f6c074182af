package io.fedcat.cli.cluster;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.Connection;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.NodeSurvey;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.ClusterAdmin;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.error.ErrorCode;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Look at one node, or tell it something. None of this needs a majority.")
public final class NodeCommand extends CatalogCommand {
    private static final String NODE = "A node's name, or any node's URL.";

    @Command(description = "Show what a node knows by itself.")
    void status(@Parameters(paramLabel = "NODE", description = NODE) String node) {
        if (node.contains(":")) {
            ask(node, ClusterAdmin::status);
            return;
        }
        NodeSurvey survey = new NodeSurvey(catalog(), clientOptions());
        NodeStatus any = survey.any();
        Optional<Member> replica = named(node, any.replicas());
        if (replica.isEmpty() || named(node, any.voters()).isPresent()) {
            ask(node, ClusterAdmin::status);
            return;
        }
        NodeStatus status = survey.ofReplicas(List.of(replica.get())).get(replica.get());
        if (status == null) {
            throw ErrorCode.UNAVAILABLE.exception("the read replica %s did not answer", node);
        }
        print(status, text(status));
    }

    @Command(
            description =
                    "Let a waiting node go on without the voters that it cannot reach. Read docs/operating.md first.")
    void vouch(
            @Parameters(paramLabel = "NODE", description = NODE) String node,
            @Option(names = "--yes", description = "Yes, the disks that it can reach hold all that was ever saved.")
                    boolean sure) {
        if (!sure) {
            throw ExitCode.USAGE.failure("vouching loses saved commits for good, unless the disks that " + node
                    + " can reach hold them all. If you know that they do, add --yes");
        }
        ask(node, ClusterAdmin::vouch);
    }

    @Command(description = "Make a node write a snapshot now, so that its log can be truncated.")
    void snapshot(@Parameters(paramLabel = "NODE", description = NODE) String node) {
        ask(node, ClusterAdmin::snapshot);
    }

    private void ask(String node, BiFunction<ClusterAdmin, URI, CompletableFuture<NodeStatus>> question) {
        ClientOptions only = node.contains(":") ? Connection.parse(node) : ClientOptions.of(List.of(urlOf(node)));
        try (FedcatClient client =
                FedcatClient.connect(only.withTimeout(timeout()).withCredentials(credentials()))) {
            NodeStatus status =
                    question.apply(client.cluster(), only.nodes().get(0)).join();
            print(status, text(status));
        }
    }

    /** A read replica is never dialled by its name, since whoever announces that name would get the user's credential. */
    private URI urlOf(String name) {
        NodeStatus any = new NodeSurvey(catalog(), clientOptions()).any();
        List<Member> nodes =
                Stream.concat(any.voters().stream(), any.replicas().stream()).toList();
        return named(name, any.voters())
                .map(clientOptions()::urlOf)
                .orElseThrow(() -> named(name, nodes).isPresent()
                        ? ErrorCode.BAD_MEMBERSHIP.exception(
                                "expected a voter; found a read replica, which has no disk")
                        : ExitCode.USAGE.failure(
                                "expected a URL, or one of the nodes " + names(nodes) + "; found " + name));
    }

    private static Optional<Member> named(String name, List<Member> nodes) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    private static Grid text(NodeStatus status) {
        return new Grid()
                .row("member", status.member())
                .row("cluster", status.cluster())
                .row("role", status.role())
                .row("term", status.term())
                .row("leader", status.leader() == null ? null : status.leader().name())
                .row("voters", String.join(", ", names(status.voters())))
                .row("replicas", status.replicas().isEmpty() ? null : String.join(", ", names(status.replicas())))
                .row("version", status.version())
                .row("log", status.firstLogIndex() + " to " + status.lastLogIndex())
                .row("waiting for", status.waitingFor());
    }

    private static List<String> names(List<Member> members) {
        return members.stream().map(Member::name).toList();
    }
}
