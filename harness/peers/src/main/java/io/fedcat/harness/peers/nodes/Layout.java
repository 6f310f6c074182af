package io.fedcat.harness.peers.nodes;

import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.local.Jvm;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a cluster's nodes are.
 *
 * @param ports for each node, its port for clients and then those for its peers. It listens on 127.0.0.1.
 */
public record Layout(ClusterPlan plan, List<List<Integer>> ports) {
    public int port(int node, int index) {
        return ports.get(node).get(index);
    }

    public List<URI> urls() {
        return ports.stream()
                .map(own -> URI.create("http://" + Port.HOST + ":" + own.get(0)))
                .toList();
    }

    /** The host at which a node's peers reach it. */
    public String peerHost() {
        return plan.cuttableLinks() ? Switchboard.HOST : Port.HOST;
    }

    public Path home(int node) {
        return plan.dir().resolve("n" + (node + 1));
    }

    public Path data(int node) {
        return home(node).resolve("data");
    }

    /** A JVM with the options that fedcat's nodes get. */
    public List<String> java(int node, List<String> options, Class<?> main, String... arguments) throws IOException {
        Path usual = Files.writeString(home(node).resolve("jvm.options"), Jvm.nodeOptions());
        List<String> all = new ArrayList<>(List.of("@" + usual));
        all.addAll(plan.jvmOptions());
        all.addAll(options);
        return Jvm.command(all, main, arguments);
    }
}
