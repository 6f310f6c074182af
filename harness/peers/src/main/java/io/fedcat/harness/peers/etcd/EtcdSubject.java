package io.fedcat.harness.peers.etcd;

import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Programs;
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
import io.vertx.core.http.HttpClientAgent;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** etcd, with linearizable reads. */
public final class EtcdSubject implements Subject, Recipe {
    private static final String ASK_STATUS = "POST /v3/maintenance/status HTTP/1.0\r\nContent-Length: 2\r\n\r\n{}";
    private static final Pattern STATUS = Pattern.compile("\"member_id\":\"(\\d+)\".*\"leader\":\"(\\d+)\"");

    private static final Pattern VERSION = Pattern.compile("\"version\":\"([^\"]+)\"");
    private static final Pattern TERM = Pattern.compile("\"raftTerm\":\"(\\d+)\"");

    /** fedcat's followers act on a silent leader after 50 ms. */
    private static final List<String> QUICK_FAILOVER = List.of("--election-timeout=50", "--heartbeat-interval=5");

    /** Without faults, an election could only be a false alarm, so etcd is spared the risk. */
    private static final List<String> STEADY = List.of("--election-timeout=300", "--heartbeat-interval=30");

    private static final List<String> SETTINGS = List.of(
            "--pre-vote=true",
            "--auto-compaction-retention=10m",
            "--quota-backend-bytes=8589934592",
            "--max-request-bytes=10485760",
            "--logger=zap",
            "--log-level=error");

    @Override
    public String name() {
        return "etcd";
    }

    @Override
    public Cluster start(ClusterPlan plan) throws IOException, InterruptedException {
        if (Programs.find("etcd").isEmpty()) {
            throw new IOException("expected etcd on the PATH; found none. On Debian: apt-get install etcd-server");
        }
        return ProcessCluster.start(this, plan);
    }

    @Override
    public Target connect(List<URI> nodes, int threads, Tuning tuning) {
        Vertx loops = Loop.threads(threads);
        HttpClientAgent http = Grpc.clientOn(loops);
        return new KeyedTarget(Target.Order.TABLE, () -> {
            Loop loop = Loop.next(loops);
            EtcdClient client = new EtcdClient(new Grpc(loop, http, nodes, tuning.quickFailover()));
            return new KeyedSession(new MergingCuts(loop, client), client);
        });
    }

    @Override
    public String version(URI node, boolean startedHere) {
        return Question.find(node, ASK_STATUS, VERSION).orElse("(version unknown)");
    }

    @Override
    public Optional<Usage> usage(URI node, Probe probe) {
        return Question.find(node, ASK_STATUS, TERM).map(Long::parseLong).map(Usage::ofTerm);
    }

    @Override
    public int peerPorts() {
        return 1;
    }

    @Override
    public List<String> prepare(Layout layout, int node) {
        IntFunction<String> peerUrl = peer -> "http://" + layout.peerHost() + ":" + layout.port(peer, 1);
        List<String> command = new ArrayList<>(List.of(
                "env",
                // Collecting garbage less often raised its rate of reads by half.
                "GOGC=800",
                "etcd",
                "--name=n" + node,
                "--data-dir=" + layout.data(node).resolve("etcd"),
                "--listen-client-urls=" + layout.urls().get(node),
                "--advertise-client-urls=" + layout.urls().get(node),
                "--listen-peer-urls=http://" + Port.HOST + ":" + layout.port(node, 1),
                "--initial-advertise-peer-urls=" + peerUrl.apply(node),
                IntStream.range(0, layout.plan().nodes())
                        .mapToObj(peer -> "n" + peer + "=" + peerUrl.apply(peer))
                        .collect(Collectors.joining(",", "--initial-cluster=", ""))));
        command.addAll(SETTINGS);
        command.addAll(layout.plan().tuning().quickFailover() ? QUICK_FAILOVER : STEADY);
        return command;
    }

    @Override
    public boolean leads(URI node) throws IOException {
        Matcher status = STATUS.matcher(Question.ask(node, ASK_STATUS));
        if (!status.find()) {
            throw new IOException(node + " has no leader");
        }
        return status.group(1).equals(status.group(2));
    }

    @Override
    public boolean rejoinsEmpty() {
        return false;
    }
}
