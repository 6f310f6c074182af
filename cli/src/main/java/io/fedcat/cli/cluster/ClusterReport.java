package io.fedcat.cli.cluster;

import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.NodeSurvey;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.local.LocalService;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code cluster status} prints. Scripts rely on its keys, which are there even when their values are null.
 *
 * @param services those that {@code fedcat up} has started. Only a local cluster's are known.
 * @param icebergUrl of the Iceberg REST catalog, while it runs
 * @param sqlUrl of the SQL server, while it runs
 */
record ClusterReport(
        List<Node> nodes,
        List<ServiceStatus> services,
        @Nullable URI icebergUrl,
        @Nullable URI sqlUrl) {
    /** @param pid null if the service is down */
    record ServiceStatus(
            String name, @Nullable URI url, @Nullable Long pid, String log) {}

    /**
     * @param pid known only of a running node of a local cluster
     * @param role the node's own word, or {@code down}, or {@code silent} for a process that is starting or frozen
     */
    record Node(
            String name,
            URI url,
            @Nullable Long pid,
            String role,
            @Nullable String dataDir,
            @Nullable Long term,
            @Nullable Long version,
            @Nullable FormatLevel level,
            @Nullable FormatLevel supportedLevel,
            @Nullable String waitingFor) {
        static Node of(
                Member member, URI url, @Nullable Long pid, @Nullable String dataDir, @Nullable NodeStatus status) {
            if (status == null) {
                return new Node(
                        member.name(),
                        url,
                        pid,
                        pid == null ? "down" : "silent",
                        dataDir,
                        null,
                        null,
                        null,
                        null,
                        null);
            }
            return new Node(
                    member.name(),
                    url,
                    pid,
                    status.role().toString(),
                    dataDir,
                    status.term(),
                    status.version(),
                    status.level(),
                    status.supportedLevel(),
                    status.waitingFor());
        }

        static Node of(LocalNode node) {
            Long pid = node.process().map(ProcessHandle::pid).orElse(null);
            // Whatever answers on the port of a dead node is not that node.
            NodeStatus status = pid == null ? null : node.status().orElse(null);
            return of(node.member(), node.url(), pid, node.dataDir().toString(), status);
        }
    }

    static ClusterReport of(LocalCluster cluster) {
        // A thread each, so that several frozen nodes cost one wait.
        List<CompletableFuture<Node>> nodes = cluster.nodes().stream()
                .map(node -> CompletableFuture.supplyAsync(() -> Node.of(node), task -> new Thread(task).start()))
                .toList();
        List<ServiceStatus> services = Stream.of(Service.values())
                .filter(service -> service.in(cluster).exists())
                .map(service -> statusOf(service, cluster))
                .toList();
        return new ClusterReport(
                nodes.stream().map(CompletableFuture::join).toList(),
                services,
                statusOf(Service.ICEBERG_REST, cluster).url(),
                statusOf(Service.SQL_SERVER, cluster).url());
    }

    private static ServiceStatus statusOf(Service service, LocalCluster cluster) {
        LocalService local = service.in(cluster);
        Long pid = local.process().map(ProcessHandle::pid).orElse(null);
        return new ServiceStatus(
                service.command(),
                pid == null ? null : local.url().orElse(null),
                pid,
                local.logFile().toString());
    }

    /** The nodes that the user named and that answer, and the voters and read replicas that any of those knows of. */
    static ClusterReport of(NodeSurvey survey) {
        List<URI> named = survey.options().nodes();
        Map<Member, NodeStatus> answers = new HashMap<>();
        Stream.concat(Stream.of(survey.any()), survey.of(named).stream())
                .forEach(status -> answers.put(status.member(), status));
        List<Member> members = answers.values().stream()
                .flatMap(status -> Stream.of(List.of(status.member()), status.voters(), status.replicas()))
                .flatMap(List::stream)
                .distinct()
                .sorted(Comparator.comparing(Member::name))
                .toList();
        Map<Boolean, List<Member>> unaskedByVoting = members.stream()
                .filter(member -> !answers.containsKey(member)
                        && !named.contains(survey.options().urlOf(member)))
                .collect(Collectors.partitioningBy(member -> answers.values().stream()
                        .anyMatch(status -> status.voters().contains(member))));
        survey.of(unaskedByVoting.getOrDefault(true, List.of()).stream()
                        .map(survey.options()::urlOf)
                        .toList())
                .forEach(status -> answers.put(status.member(), status));
        answers.putAll(survey.ofReplicas(unaskedByVoting.getOrDefault(false, List.of())));
        return new ClusterReport(
                members.stream()
                        .map(member -> Node.of(member, survey.options().urlOf(member), null, null, answers.get(member)))
                        .toList(),
                List.of(),
                null,
                null);
    }

    String text() {
        Grid grid = new Grid("NODE", "ROLE", "URL", "PID", "TERM", "VERSION", "LEVEL", "SUPPORTS");
        StringBuilder waits = new StringBuilder();
        for (Node node : nodes) {
            grid.row(
                    node.name(),
                    node.role(),
                    node.url(),
                    node.pid(),
                    node.term(),
                    node.version(),
                    node.level(),
                    node.supportedLevel());
            if (node.waitingFor() != null) {
                waits.append('\n').append(node.name()).append(" waits for: ").append(node.waitingFor());
            }
        }
        Grid others = new Grid("SERVICE", "STATE", "URL", "PID", "LOG");
        services.forEach(service -> others.row(
                service.name(),
                service.pid() == null ? "down" : "running",
                service.url(),
                service.pid(),
                service.log()));
        return grid + (waits.isEmpty() ? "" : "\n" + waits) + (services.isEmpty() ? "" : "\n\n" + others);
    }
}
