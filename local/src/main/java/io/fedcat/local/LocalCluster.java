package io.fedcat.local;

import static java.util.stream.Collectors.joining;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.memory.MemoryNode;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Secret;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.request.ChangeAccess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real node processes on this machine, under one directory and on this JVM's class path.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.in(dir).nodes(3).proxied().start();
 *         FedcatClient client = cluster.connect()) {
 *     cluster.network().isolate(cluster.leader());
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
    /** The JUnit tag by which a test asks its shared fixture for real nodes, and not for a catalog in memory. */
    public static final String REAL_NODES = "real-nodes";

    static final String NODE_NAME = "n[1-9]\\d{0,5}";

    private record Sighting(LocalNode node, NodeStatus status) {}

    private final Path dir;
    private final Addresses addresses;
    private final List<Member> planned;
    private final @Nullable Network network;
    private final @Nullable Reaper reaper;
    private final Credentials credentials;
    private final @Nullable MemoryNode memory;
    private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();

    LocalCluster(Path dir, boolean owned, Addresses addresses, List<Member> planned, @Nullable Network network) {
        this.dir = dir;
        this.addresses = addresses;
        this.planned = List.copyOf(planned);
        this.network = network;
        this.memory = null;
        List<Integer> indexes = indexesIn(dir);
        this.reaper = owned ? new Reaper(witnessPrefix(home(dir, indexes.get(0)).readConfig())) : null;
        this.credentials = keyring().map(Keyring::credentials).orElse(Credentials.NONE);
        for (int index : indexes) {
            nodes.add(new LocalNode(home(dir, index), reaper, credentials));
        }
    }

    LocalCluster(Path dir, MemoryNode memory) {
        this.dir = dir;
        this.addresses = new Addresses();
        this.planned = List.of();
        this.network = null;
        this.reaper = null;
        this.credentials = Credentials.NONE;
        this.memory = memory;
    }

    /** Begins to describe a new cluster, whose files will be under that directory. */
    public static ClusterBuilder in(Path dir) {
        return new ClusterBuilder(dir);
    }

    public static boolean existsIn(Path dir) {
        return !indexesIn(dir).isEmpty() && !new FoundingMark(dir).isSet();
    }

    /** Takes up a detached cluster, whether its nodes are running or not. */
    public static LocalCluster open(Path dir) {
        if (!existsIn(dir)) {
            throw new LocalClusterException("Expected a cluster in " + dir + "; found none. 'cluster up' makes one");
        }
        indexesIn(dir).forEach(index -> home(dir, index).forgetErasedPeers());
        LocalCluster cluster = new LocalCluster(Directories.create(dir), false, new Addresses(), List.of(), null);
        for (LocalNode node : cluster.nodes) {
            // A copy of the directory would otherwise run on the original's disks.
            if (!node.dataDir().equals(Path.of(node.config().dataDir()))) {
                throw new LocalClusterException(
                        "Expected the data_dir in %s to be %s; found %s. If the cluster has moved, edit that"
                                .formatted(
                                        node.configFile(),
                                        node.dataDir(),
                                        node.config().dataDir()));
            }
        }
        return cluster;
    }

    public Path dir() {
        return dir;
    }

    /** All its nodes, running or not, voters or not, in the order in which they were made. */
    public List<LocalNode> nodes() {
        if (memory != null) {
            throw new LocalClusterException("A cluster in memory has no nodes");
        }
        return List.copyOf(nodes);
    }

    /** Its read replicas, running or not. */
    public List<LocalNode> replicas() {
        return nodes.stream().filter(LocalNode::isReplica).toList();
    }

    /** The node at that place in {@link #nodes}: n1 is at 0. */
    public LocalNode node(int index) {
        return nodes().get(index);
    }

    public LocalNode node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new LocalClusterException("Expected one of the nodes " + nodes + "; found " + name));
    }

    public List<URI> urls() {
        return memory != null
                ? List.of(memory.url())
                : nodes.stream().map(LocalNode::url).toList();
    }

    /** The URLs as {@code FEDCAT_URL} and {@code --catalog} take them. */
    public String catalogUrl() {
        return urls().stream().map(URI::toString).collect(joining(","));
    }

    /** Likewise. A new client cannot tell an outsider from a voter that waits for its majority, and would wait for it. */
    public String catalogUrlWithoutOutsiders() {
        List<URI> outsiders = nodes.stream()
                .filter(node -> node.status()
                        .filter(status -> status.role() == NodeStatus.Role.OUTSIDER)
                        .isPresent())
                .map(LocalNode::url)
                .toList();
        return urls().stream()
                .filter(url -> !outsiders.contains(url))
                .map(URI::toString)
                .collect(joining(","));
    }

    public ClientOptions clientOptions() {
        return ClientOptions.of(urls()).withCredentials(credentials);
    }

    /** Its secrets, if it is secured. */
    public Optional<Keyring> keyring() {
        return Optional.of(keyringIn(dir)).filter(keyring -> Files.exists(keyring.authority()));
    }

    /** A new client, for the caller to close. */
    public FedcatClient connect() {
        return FedcatClient.connect(clientOptions());
    }

    /** Makes a key with one grant, in a secured cluster. Gives the variables with which {@link Credentials#from} shows it. */
    public Map<String, String> addKey(Grant grant) {
        Secret secret = Secret.random();
        try (FedcatClient operator = FedcatClient.connect(clientOptions().withTimeout(Patience.LONG))) {
            operator.submit(ChangeAccess.addKey(secret.keyFor(grant.to()), grant))
                    .join()
                    .orThrow();
        }
        return Map.of(
                Credentials.CREDENTIAL,
                secret.text(),
                Credentials.AUTHORITY_FILE,
                keyringIn(dir).authority().toString());
    }

    public Network network() {
        if (network == null) {
            throw new LocalClusterException("Only a cluster that was built with proxied() has a network to disturb");
        }
        return network;
    }

    /** Starts every node that is down, and returns once the voters and read replicas serve. */
    public void start() {
        nodes.stream().filter(node -> !node.isRunning()).forEach(LocalNode::start);
        // A node that dies at once is reported at once, rather than as a cluster that never found a leader.
        if (!Patience.until(Patience.LONG, () -> anyDown() || findLeader().isPresent()) || anyDown()) {
            throw failure("every node to run, and one to lead");
        }
        awaitServing();
    }

    /** Waits for a leader, and until each voter and read replica serves, but for those that are down or frozen. */
    public void awaitServing() {
        Stream.concat(votersOf(awaitLeader()).stream(), replicas().stream())
                .filter(node -> node.isRunning() && !node.isFrozen())
                .forEach(LocalNode::awaitServing);
    }

    /** Waits for a leader that a majority confirms. */
    public LocalNode leader() {
        return awaitLeader().node();
    }

    /** Waits for a leader, and returns the other voters, running or not. */
    public List<LocalNode> followers() {
        Sighting leader = awaitLeader();
        return votersOf(leader).stream()
                .filter(node -> !node.equals(leader.node()))
                .toList();
    }

    /** Makes and starts a node with an empty disk. It is an outsider until it is added to the voters. */
    public LocalNode addNode() {
        return add(false);
    }

    /** Makes and starts a read replica. Returns once it answers, which is before it serves. It leaves by being stopped. */
    public LocalNode addReplica() {
        return add(true);
    }

    /** Has each voter write backups there, from its next start on. */
    public void backUpTo(Path directory) {
        indexesIn(dir)
                .forEach(index -> home(dir, index)
                        .change(config ->
                                config.withBackupDir(directory.toAbsolutePath().toString())));
    }

    private synchronized LocalNode add(boolean replica) {
        List<Integer> indexes = indexesIn(dir);
        int index = indexes.get(indexes.size() - 1) + 1;
        if (network != null && index == planned.size()) {
            throw new LocalClusterException("The proxied cluster has no route for another node; raise spareNodes");
        }
        Member member = index < planned.size() ? planned.get(index) : addresses.anywhere(index);
        NodeHome home = home(dir, index);
        NodeConfig first = node(0).config();
        home.createLike(
                home(dir, indexes.get(0)),
                new NodeConfig(
                        first.cluster(),
                        member,
                        home.data().toString(),
                        nodes.stream()
                                .filter(node -> !node.isReplica())
                                .map(LocalNode::member)
                                .toList(),
                        first.witnessDir(),
                        null,
                        network == null ? Map.of() : network.routesOf(member.name()),
                        first.retentionMs(),
                        first.maxPinnedHistoryMib(),
                        first.maxTenantPinMs(),
                        first.snapshotEvery(),
                        first.electionTimeoutMs(),
                        first.eventLoops(),
                        replica,
                        null,
                        first.security() == null
                                ? null
                                : first.security().withFilesOf(keyringIn(dir).certify(first.cluster(), member)),
                        false,
                        first.backupDir()));
        indexes.forEach(other ->
                home(dir, other).change(config -> replica ? config.withReplica(member) : config.withPeer(member)));
        LocalNode node = new LocalNode(home, reaper, credentials);
        nodes.add(node);
        node.start();
        if (!Patience.until(Patience.LONG, () -> node.status().isPresent())) {
            throw failure(node + " to answer");
        }
        return node;
    }

    /** Has another process killed if this JVM ends while the cluster is open, even if that process is frozen. */
    public void own(ProcessHandle process) {
        if (reaper == null) {
            throw new LocalClusterException("A detached cluster outlives this JVM, and so can own no process");
        }
        reaper.watch(process);
    }

    /** Kills the nodes, also detached ones, and erases their witnesses. The directory stays, with disks and logs. */
    @Override
    public void close() {
        nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
        for (LocalNode node : nodes) {
            node.kill();
            node.forgetWitness();
        }
        if (network != null) {
            network.close();
        }
        if (reaper != null) {
            reaper.close();
        }
        if (memory != null) {
            memory.close();
        }
        addresses.close();
    }

    private boolean anyDown() {
        return !nodes.stream().allMatch(LocalNode::isRunning);
    }

    private Sighting awaitLeader() {
        return Patience.poll(Patience.LONG, this::findLeader).orElseThrow(() -> failure("a leader"));
    }

    /** A leader that is cut off goes on calling itself one for a while, but cannot serve. */
    private Optional<Sighting> findLeader() {
        return nodes.stream()
                .flatMap(node -> node.status().map(status -> new Sighting(node, status)).stream())
                .filter(seen -> seen.status().role() == NodeStatus.Role.LEADER)
                .max(Comparator.comparingLong(seen -> seen.status().term()))
                .filter(seen -> seen.node().isServing())
                .filter(seen -> seen.node()
                        .status()
                        .filter(now -> now.role() == NodeStatus.Role.LEADER)
                        .isPresent());
    }

    private List<LocalNode> votersOf(Sighting leader) {
        return nodes.stream()
                .filter(node -> leader.status().voters().contains(node.member()))
                .toList();
    }

    private LocalClusterException failure(String expected) {
        return new LocalClusterException(nodes.stream()
                .map(LocalNode::describe)
                .collect(joining("\n  ", "Expected " + expected + ", but:\n  ", "")));
    }

    static Keyring keyringIn(Path dir) {
        return new Keyring(dir.resolve("security"));
    }

    /** The indexes of the nodes that have a directory. Any may be missing, since a removed voter is to be erased. */
    private static List<Integer> indexesIn(Path dir) {
        if (!Files.isDirectory(dir)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(dir)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> name.matches(NODE_NAME))
                    .map(name -> Integer.parseInt(name.substring(1)) - 1)
                    .filter(index -> Files.exists(home(dir, index).config()))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new LocalClusterException("Could not list " + dir, e);
        }
    }

    private static NodeHome home(Path dir, int index) {
        return new NodeHome(dir.resolve(Addresses.name(index)));
    }

    private static Path witnessPrefix(NodeConfig config) {
        return config.witnessFile().resolveSibling("fedcat-" + config.cluster() + "-");
    }
}
