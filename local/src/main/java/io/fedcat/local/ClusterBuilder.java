package io.fedcat.local;

import io.fedcat.local.disk.SlowDiskAgent;
import io.fedcat.local.memory.MemoryCatalog;
import io.fedcat.local.memory.MemoryNode;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.server.raft.RestoreChoices;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Founds a {@link LocalCluster}. What is not set here has the server's default. */
public final class ClusterBuilder {
    private final Path dir;
    private final List<String> jvmFlags = new ArrayList<>();
    private int nodes = 3;
    private int replicas;
    private List<String> zones = List.of();
    private int basePort;
    private boolean basePortRequired;
    private Duration retention = Duration.ZERO;
    private long maxPinnedHistoryMib;
    private long snapshotEvery;
    private Duration electionTimeout = Duration.ZERO;
    private int eventLoops;
    private String heap = "1g";
    private boolean detached;
    private @Nullable Path backup;
    private @Nullable Path backupDir;
    private RestoreChoices restoreChoices = RestoreChoices.NONE;
    private boolean proxied;
    private boolean slowableDisks;
    private @Nullable UnaryOperator<SecurityConfig> security;
    private int spareNodes = 2;
    private FormatLevel level = FormatLevel.NEWEST;
    private boolean inMemory;

    ClusterBuilder(Path dir) {
        this.dir = dir;
    }

    /** How many voters found it; 3 if not set. */
    public ClusterBuilder nodes(int count) {
        if (count < 1 || count > 7) {
            throw new LocalClusterException("Expected 1 to 7 nodes; found " + count);
        }
        nodes = count;
        return this;
    }

    /** How many read replicas it has besides; none if not set. They come after the voters. */
    public ClusterBuilder replicas(int count) {
        if (count < 0 || count > 64) {
            throw new LocalClusterException("Expected 0 to 64 read replicas; found " + count);
        }
        replicas = count;
        return this;
    }

    /** Deals the nodes out to these zones in turn. */
    public ClusterBuilder zones(String... names) {
        zones = List.of(names);
        return this;
    }

    /** The first node's HTTP port. The other HTTP ports follow it, and then the peer ports. Any are used if not set. */
    public ClusterBuilder basePort(int port) {
        basePortRequired = true;
        return preferBasePort(port);
    }

    /** As {@link #basePort}, but other ports will do if those are taken. */
    public ClusterBuilder preferBasePort(int port) {
        if (port < 1 || port > 65_500) {
            throw new LocalClusterException("Expected a base port from 1 to 65500; found " + port);
        }
        basePort = port;
        return this;
    }

    /** How long a served cut stays pinned. */
    public ClusterBuilder retention(Duration duration) {
        retention = duration;
        return this;
    }

    /** How much history a named pin may keep beyond the retention. */
    public ClusterBuilder maxPinnedHistoryMib(long mebibytes) {
        maxPinnedHistoryMib = mebibytes;
        return this;
    }

    /** How many log entries pass between snapshots. */
    public ClusterBuilder snapshotEvery(long entries) {
        snapshotEvery = entries;
        return this;
    }

    public ClusterBuilder electionTimeout(Duration duration) {
        electionTimeout = duration;
        return this;
    }

    /** How many threads serve HTTP on each node. */
    public ClusterBuilder eventLoops(int count) {
        eventLoops = count;
        return this;
    }

    /** Each node's greatest heap, as {@code -Xmx} takes it; 1g if not set. */
    public ClusterBuilder heap(String size) {
        heap = size;
        return this;
    }

    /** Adds flags for each node's JVM. They come last, so they win. */
    public ClusterBuilder jvmFlags(String... flags) {
        jvmFlags.addAll(List.of(flags));
        return this;
    }

    /** Where the voters write backups by themselves; nowhere if not set. */
    public ClusterBuilder backupDir(Path directory) {
        backupDir = directory;
        return this;
    }

    /** Begins with the tables of a backup that has no keys and no grants. */
    public ClusterBuilder restoring(Path file) {
        return restoring(file, RestoreChoices.NONE);
    }

    /** Begins with the tables of a backup. */
    public ClusterBuilder restoring(Path file, RestoreChoices choices) {
        backup = file;
        restoreChoices = choices;
        return this;
    }

    /** Founds it as the release of that level would have; the newest if not set, and after a restore. */
    public ClusterBuilder level(FormatLevel founded) {
        level = founded;
        return this;
    }

    /** Lets the nodes outlive this JVM. Otherwise they are owned by it, and die with it. */
    public ClusterBuilder detached() {
        detached = true;
        return this;
    }

    /** Leads the traffic between nodes through this JVM, so that {@link LocalCluster#network} can disturb it. */
    public ClusterBuilder proxied() {
        proxied = true;
        return this;
    }

    /** Starts each node with an agent, so that {@link LocalNode#slowDisk} and {@link LocalNode#hangDisk} work. */
    public ClusterBuilder slowableDisks() {
        slowableDisks = true;
        return this;
    }

    /** Gives it TLS and an operator's key, which its own clients use. They are in {@link LocalCluster#keyring}. */
    public ClusterBuilder secured() {
        return secured(UnaryOperator.identity());
    }

    /** Likewise, with changes to each node's settings. */
    public ClusterBuilder secured(UnaryOperator<SecurityConfig> settings) {
        security = settings;
        return this;
    }

    /** How many nodes can be added to a proxied cluster, whose routes must be laid beforehand; 2 if not set. */
    public ClusterBuilder spareNodes(int count) {
        spareNodes = count;
        return this;
    }

    /**
     * Has {@link #start} give a cluster without nodes, whose catalog is in this JVM. That suits a test which leaves the nodes
     * alone and gives the URL to no other process. With {@code FEDCAT_TEST_NODES} set, such a test gets real nodes all the same.
     */
    public ClusterBuilder inMemory() {
        inMemory = System.getenv("FEDCAT_TEST_NODES") == null;
        return this;
    }

    /** Founds the cluster and starts it. Returns once every node serves. */
    public LocalCluster start() {
        if (inMemory && level.equals(FormatLevel.NEWEST)) {
            Duration kept = retention.isZero() ? NodeConfig.DEFAULT_RETENTION : retention;
            MemoryCatalog catalog =
                    backup == null ? MemoryCatalog.empty(kept) : MemoryCatalog.restore(backup, restoreChoices, kept);
            return new LocalCluster(Directories.create(dir), new MemoryNode(catalog));
        }
        LocalCluster cluster = found();
        try {
            cluster.start();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Founds the cluster and starts nothing. */
    public LocalCluster found() {
        if (proxied && detached) {
            throw new LocalClusterException(
                    "A detached cluster cannot be proxied: the proxies would end with this JVM");
        }
        if (LocalCluster.existsIn(dir)) {
            throw new LocalClusterException(dir + " holds a cluster already");
        }
        Addresses addresses = new Addresses();
        List<Member> members = members(addresses);
        List<Member> founders = members.subList(0, nodes);
        List<Member> planned = new ArrayList<>(members);
        if (proxied) {
            IntStream.range(members.size(), members.size() + spareNodes)
                    .forEach(index -> planned.add(addresses.anywhere(index)));
        }
        Network network = proxied ? new Network(planned) : null;
        String id = "local-" + UUID.randomUUID().toString().substring(0, 13);
        Path root = Directories.create(dir);
        FoundingMark mark = new FoundingMark(root);
        mark.begin();
        List<String> flags = new ArrayList<>(flags());
        if (slowableDisks) {
            flags.add(SlowDiskAgent.installIn(root));
        }
        if (security != null) {
            Keyring.create(LocalCluster.keyringIn(root).dir());
        }
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            NodeHome home = new NodeHome(root.resolve(member.name()));
            NodeConfig config = new NodeConfig(
                    id,
                    member,
                    home.data().toString(),
                    founders,
                    null,
                    null,
                    network == null ? Map.of() : network.routesOf(member.name()),
                    retention.toMillis(),
                    maxPinnedHistoryMib,
                    0,
                    snapshotEvery,
                    Math.toIntExact(electionTimeout.toMillis()),
                    eventLoops,
                    index >= nodes,
                    zones.isEmpty() ? null : zones.get(index % zones.size()),
                    security == null
                            ? null
                            : security.apply(LocalCluster.keyringIn(root).certify(id, member))
                                    .withReplicas(members.subList(nodes, members.size())),
                    false,
                    backupDir == null ? null : backupDir.toAbsolutePath().toString());
            home.found(
                    config,
                    backup == null ? level : FormatLevel.NEWEST,
                    flags,
                    index == 0 ? backup : null,
                    restoreChoices);
        }
        mark.end();
        return new LocalCluster(root, !detached, addresses, planned, network);
    }

    private List<Member> members(Addresses addresses) {
        int count = nodes + replicas;
        List<Member> members = basePort == 0 ? List.of() : addresses.from(basePort, count);
        if (!members.isEmpty()) {
            return members;
        }
        if (basePortRequired) {
            throw new LocalClusterException(
                    "Expected ports %d to %d to be free, but one is in use; choose another base port"
                            .formatted(basePort, basePort + 2 * count - 1));
        }
        return IntStream.range(0, count).mapToObj(addresses::anywhere).toList();
    }

    private List<String> flags() {
        List<String> flags = new ArrayList<>(List.of("-Xmx" + heap));
        flags.addAll(jvmFlags);
        return flags;
    }
}
