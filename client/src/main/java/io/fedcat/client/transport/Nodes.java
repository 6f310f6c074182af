package io.fedcat.client.transport;

import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a client knows, and which to ask. Reads go to a home node picked at random, so that clients spread
 * evenly; writes go to the leader. A client that has had to leave home looks in now and then, and returns when it can.
 */
final class Nodes {
    private static final long NEWS_EVERY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long PROBE_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final Call PROBE = Call.read(new Query("/readyz"));

    private final List<URI> given;
    private final boolean discover;
    private final Function<URI, NodeConnections> open;

    /** Every node that has been used, also those that are no longer in {@link #known}. */
    private final Map<URI, NodeConnections> connections = new HashMap<>(4);

    private List<URI> known;
    private URI home;
    private URI reader;
    private URI writer;
    private String leaderHint = "";
    private long hintDueNanos = System.nanoTime();
    private boolean hadNews;
    private long newsDueNanos = System.nanoTime();
    private long probeDueNanos = System.nanoTime();

    Nodes(List<URI> given, boolean discover, Function<URI, NodeConnections> open) {
        this.given = given;
        this.discover = discover;
        this.open = open;
        known = given;
        home = anyOf(given);
        reader = home;
        writer = home;
    }

    int count() {
        return known.size();
    }

    /** The node to ask after {@code last}, or null if all are {@code busy} with this call already. */
    @Nullable
    NodeConnections next(Call call, @Nullable NodeConnections last, List<NodeConnections> busy) {
        if (call.node() != null) {
            return last == null ? at(call.node()) : null;
        }
        if (last == null) {
            probeHomeIfAway();
            return at(call.isWrite() ? writer : reader);
        }
        int from = known.indexOf(last.url());
        for (int step = 1; step <= known.size(); step++) {
            NodeConnections node = at(known.get((from + step) % known.size()));
            if (!busy.contains(node)) {
                return node;
            }
        }
        return null;
    }

    boolean wantsNews() {
        return discover && System.nanoTime() - newsDueNanos >= 0;
    }

    /** @param first whether it was the first node that the call was sent to */
    void answered(NodeConnections node, boolean first, Call call, Reply reply) {
        if (call.node() != null) {
            return;
        }
        if (call.isWrite()) {
            followLeader(node.url(), first, discover ? reply.hints().leader() : "");
        } else if (!first && !reader.equals(node.url())) {
            reader = node.url();
            probeDueNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(PROBE_EVERY_NANOS);
        }
        String news = reply.hints().nodes();
        if (!news.isEmpty() && wantsNews()) {
            learn(Arrays.stream(news.split(",", -1)).map(URI::create).toList());
        }
    }

    void close() {
        connections.values().forEach(NodeConnections::close);
    }

    /** If the leader cannot be reached from here, writes stay with a node that forwards them, and try it again later. */
    private void followLeader(URI answerer, boolean first, String hint) {
        if (!hint.isEmpty() && (!hint.equals(leaderHint) || System.nanoTime() - hintDueNanos >= 0)) {
            leaderHint = hint;
            hintDueNanos = System.nanoTime() + NEWS_EVERY_NANOS;
            writer = URI.create(hint);
        } else if (!first) {
            writer = answerer;
        }
    }

    private void learn(List<URI> serving) {
        newsDueNanos = System.nanoTime() + NEWS_EVERY_NANOS;
        List<URI> before = known;
        known = Stream.concat(serving.stream(), given.stream()).distinct().toList();
        // Clients that were all given the same node must not all stay with it, and a new node must get its share.
        URI drawn = anyOf(serving);
        if (!serving.contains(home) || !before.contains(drawn) || (!hadNews && !given.containsAll(serving))) {
            home = drawn;
        }
        hadNews = true;
    }

    private void probeHomeIfAway() {
        if (reader.equals(home) || System.nanoTime() - probeDueNanos < 0) {
            return;
        }
        probeDueNanos = System.nanoTime() + PROBE_EVERY_NANOS;
        URI probed = home;
        at(probed).send(PROBE, false).onSuccess(reply -> {
            if (reply.status() == 200) {
                reader = probed;
            }
        });
    }

    private NodeConnections at(URI url) {
        return connections.computeIfAbsent(url, open);
    }

    private static URI anyOf(List<URI> urls) {
        return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
    }
}
