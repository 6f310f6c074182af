package io.fedcat.harness.bench.fedcat;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.ClientThreads;
import io.fedcat.client.transport.TrafficCounters;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.SlowSession;
import io.fedcat.harness.bench.subject.Target;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.URI;
import java.util.List;

/** Makes shipped clients with their default options. */
public final class FedcatTarget implements Target {
    private final ClientOptions options;
    private final ClientThreads threads;
    private final EventLoopGroup slowLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    public FedcatTarget(List<URI> nodes, int threads) {
        this.options = optionsFor(nodes);
        this.threads = new ClientThreads(threads);
    }

    public static ClientOptions optionsFor(List<URI> nodes) {
        return ClientOptions.of(nodes).withTimeout(Session.PATIENCE).withHeldTables(Session.HELD_TABLES);
    }

    @Override
    public Order order() {
        return Order.CATALOG;
    }

    @Override
    public Session open() {
        return new FedcatSession(threads.connect(options));
    }

    @Override
    public TrafficCounters.Totals traffic() {
        return threads.traffic();
    }

    @Override
    public SlowSession openSlow() {
        return new PipeliningClient(slowLoop.next(), options);
    }
}
