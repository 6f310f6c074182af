package io.fedcat.harness.peers.ceiling;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.ClientThreads;
import io.fedcat.harness.bench.fedcat.FedcatTarget;
import io.fedcat.harness.bench.subject.Build;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.harness.bench.subject.Tuning;
import io.fedcat.harness.peers.keyed.KeyedSession;
import io.fedcat.harness.peers.keyed.KeyedTarget;
import io.fedcat.harness.peers.keyed.Loop;
import io.fedcat.harness.peers.nodes.Layout;
import io.fedcat.harness.peers.nodes.ProcessCluster;
import io.fedcat.harness.peers.nodes.Question;
import io.fedcat.harness.peers.nodes.Recipe;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.PoolOptions;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;

/** The ceiling. It has no leader, so faults aimed at one hit the first node, and no links, so isolation does nothing. */
public final class CeilingSubject implements Subject, Recipe {
    @Override
    public String name() {
        return "ceiling";
    }

    @Override
    public Cluster start(ClusterPlan plan) throws IOException, InterruptedException {
        return ProcessCluster.start(this, plan);
    }

    @Override
    public Target connect(List<URI> nodes, int threads, Tuning tuning) {
        ClientThreads loops = new ClientThreads(threads);
        ClientOptions options = FedcatTarget.optionsFor(nodes);
        HttpClient pushes = Loop.threads(1)
                .httpClientBuilder()
                .with(new PoolOptions().setHttp1MaxSize(64))
                .withConnectHandler(connection -> connection.exceptionHandler(unused -> {}))
                .build();
        return new KeyedTarget(Target.Order.NONE, () -> {
            CeilingClient client = new CeilingClient(loops.connect(options), pushes, nodes);
            return new KeyedSession(client, client);
        });
    }

    @Override
    public String version(URI node, boolean startedHere) {
        return Build.version();
    }

    @Override
    public int peerPorts() {
        return 0;
    }

    @Override
    public List<String> prepare(Layout layout, int node) throws IOException {
        String urls = layout.urls().stream().map(URI::toString).collect(Collectors.joining(","));
        return layout.java(node, List.of(), CeilingServer.class, Integer.toString(layout.port(node, 0)), urls);
    }

    @Override
    public boolean leads(URI node) throws IOException {
        Question.ask(node, "GET /readyz HTTP/1.0\r\n\r\n");
        return true;
    }
}
