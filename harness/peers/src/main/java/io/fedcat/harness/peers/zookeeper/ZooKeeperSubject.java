package io.fedcat.harness.peers.zookeeper;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.harness.bench.subject.Tuning;
import io.fedcat.harness.peers.keyed.KeyedSession;
import io.fedcat.harness.peers.keyed.KeyedTarget;
import io.fedcat.harness.peers.keyed.Loop;
import io.fedcat.harness.peers.keyed.MergingCuts;
import io.fedcat.harness.peers.nodes.Layout;
import io.fedcat.harness.peers.nodes.ProcessCluster;
import io.fedcat.harness.peers.nodes.Question;
import io.fedcat.harness.peers.nodes.Recipe;
import io.fedcat.local.Probe;
import io.fedcat.local.net.Port;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.slf4j.LoggerFactory;

/** ZooKeeper, with a {@code sync} before each read. */
public final class ZooKeeperSubject implements Subject, Recipe {
    private static final String LARGEST_VALUE = Integer.toString(32 << 20);

    private static final Pattern VERSION = Pattern.compile("Zookeeper version: ([0-9.]+)");

    /** The high half of a transaction id is the epoch, which each election raises. */
    private static final Pattern EPOCH = Pattern.compile("Zxid: 0x(\\p{XDigit}+)\\p{XDigit}{8}");

    /**
     * A follower leaves a silent leader after 200 ms. ZooKeeper cannot afford fedcat's 50 ms: the same limit applies to
     * every sync of a follower's disk, and each false alarm drops all the clients and resynchronizes the ensemble.
     */
    private static final String QUICK_FAILOVER = """
            tickTime=40
            syncLimit=5
            initLimit=500
            """;

    /** Without faults, a follower leaves a silent leader after a second, where the usual settings take ten. */
    private static final String STEADY = """
            tickTime=200
            syncLimit=5
            initLimit=100
            """;

    /** Netty, with no hand-over to worker threads, gave the shortest waits with thousands of connections. */
    private static final String SETTINGS = """
            minSessionTimeout=1000
            maxSessionTimeout=60000
            maxClientCnxns=0
            clientPortListenBacklog=16384
            globalOutstandingLimit=50000
            serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory
            commitProcessor.numWorkerThreads=0
            skipACL=yes
            digest.enabled=false
            fastleader.minNotificationInterval=50
            admin.enableServer=false
            4lw.commands.whitelist=srvr
            """;

    @Override
    public String name() {
        return "zookeeper";
    }

    @Override
    public Cluster start(ClusterPlan plan) throws IOException, InterruptedException {
        return ProcessCluster.start(this, plan);
    }

    @Override
    public Target connect(List<URI> nodes, int threads, Tuning tuning) {
        // Each of thousands of clients would log every connection that it loses.
        ((Logger) LoggerFactory.getLogger("org.apache.zookeeper")).setLevel(Level.OFF);
        System.setProperty("jute.maxbuffer", LARGEST_VALUE);
        System.setProperty("zookeeper.sasl.client", "false");
        Vertx loops = Loop.threads(threads);
        return new KeyedTarget(Target.Order.TABLE, () -> {
            Loop loop = Loop.next(loops);
            ZooKeeperClient client = new ZooKeeperClient(loop, nodes, tuning.quickFailover());
            return new KeyedSession(new MergingCuts(loop, client), client);
        });
    }

    @Override
    public String version(URI node, boolean startedHere) {
        return Question.find(node, "srvr", VERSION).orElse("(version unknown)");
    }

    @Override
    public Optional<Usage> usage(URI node, Probe probe) {
        return Question.find(node, "srvr", EPOCH).map(epoch -> Usage.ofTerm(Long.parseLong(epoch, 16)));
    }

    @Override
    public int peerPorts() {
        return 2;
    }

    /** Nodes tell each other their addresses. So they go by names, which each resolves to the host that it should dial. */
    @Override
    public List<String> prepare(Layout layout, int node) throws IOException {
        StringBuilder config = new StringBuilder(SETTINGS)
                .append(layout.plan().tuning().quickFailover() ? QUICK_FAILOVER : STEADY)
                .append("dataDir=%s\nclientPortAddress=%s\nclientPort=%d\n"
                        .formatted(layout.data(node), Port.HOST, layout.port(node, 0)));
        StringBuilder hosts = new StringBuilder(Port.HOST + " localhost\n");
        for (int peer = 0; peer < layout.plan().nodes(); peer++) {
            config.append(
                    "server.%d=n%d:%d:%d\n".formatted(peer + 1, peer + 1, layout.port(peer, 1), layout.port(peer, 2)));
            hosts.append("%s n%d\n".formatted(peer == node ? Port.HOST : layout.peerHost(), peer + 1));
        }
        Files.writeString(layout.data(node).resolve("myid"), Integer.toString(node + 1));
        Path hostsFile = Files.writeString(layout.home(node).resolve("hosts"), hosts);
        Path configFile = Files.writeString(layout.home(node).resolve("zoo.cfg"), config);
        return layout.java(
                node,
                List.of(
                        // Shorter pauses cost throughput, which is what ZooKeeper is compared by.
                        "-XX:MaxGCPauseMillis=10",
                        "-Djdk.net.hosts.file=" + hostsFile,
                        "-Djute.maxbuffer=" + LARGEST_VALUE,
                        "-Dlogback.configurationFile=io/fedcat/harness/peers/zookeeper/logback.xml"),
                QuorumPeerMain.class,
                configFile.toString());
    }

    @Override
    public boolean leads(URI node) throws IOException {
        String status = Question.ask(node, "srvr");
        if (!status.contains("Mode: ")) {
            throw new IOException(node + " does not serve");
        }
        return !status.contains("Mode: follower");
    }
}
