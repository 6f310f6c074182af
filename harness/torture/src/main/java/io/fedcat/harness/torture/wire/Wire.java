package io.fedcat.harness.torture.wire;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongConsumer;

/** All of a run's ways to the catalog. */
public final class Wire implements AutoCloseable {
    private final Recorder recorder;
    private final List<Node> nodes;
    private final Credentials credentials;
    private final Http http;
    private final Reads reads;
    private final Writes writes;
    private final List<URI> taps;

    public Wire(Recorder recorder, List<Node> nodes, Credentials credentials) {
        this.credentials = credentials;
        this.recorder = recorder;
        this.nodes = List.copyOf(nodes);
        this.http = new Http(recorder, credentials);
        this.reads = new Reads(http, recorder);
        this.writes = new Writes(http, recorder, this.nodes);
        this.taps = nodes.stream().map(node -> Tap.before(node, http, writes)).toList();
    }

    public Recorder recorder() {
        return recorder;
    }

    public List<Node> nodes() {
        return nodes;
    }

    public Reads reads() {
        return reads;
    }

    public Writes writes() {
        return writes;
    }

    /** For a Java client that only reads. */
    public ClientOptions direct() {
        return ClientOptions.of(nodes.stream().map(Node::url).toList()).withCredentials(credentials);
    }

    /** For a Java client that writes. */
    public ClientOptions tapped() {
        return ClientOptions.of(taps).withoutDiscovery();
    }

    /** @param onVersion is told the version of each cut, once that is recorded */
    public CutStream cutStream(Node node, LongConsumer onVersion) {
        return new CutStream(node, http, recorder, onVersion);
    }

    public Node anyNode(Random random) {
        return writes.anyNode(random);
    }

    /** A fresh cut of one table, if the node that is asked gives one. */
    public Optional<Cut> cut(String client, TableName table, Random random) {
        return reads.cut(client, anyNode(random), List.of(table)).join();
    }

    @Override
    public void close() {
        http.close();
    }
}
