package io.fedcat.client.transport;

import io.fedcat.model.cluster.Listing;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a client knows, and which to ask. Reads go to its home, the first in its {@link NodeRanking}; writes go to
 * the leader. A client that is away from home, or whose reads are slow, looks at one other node every few seconds, and
 * moves if that does better. So a node that comes, goes or slows down moves its own readers and no others.
 */
public final class NodeSelector {
    private static final long NEWS_EVERY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long PROBE_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A cut of no tables, which opens and tries the very way that cuts would take. */
    private static final Call PROBE = Call.cut(List.of());

    /** Far above a healthy wait within one region. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A process may hold thousands of clients, which are all told the same. */
    private static volatile News lastNews = new News("", List.of());

    private record News(String text, List<Listing> nodes) {}

    private final List<URI> given;
    private final NodeRanking ranking;
    private final boolean discover;
    private final Function<URI, NodeConnections> open;

    /** Every node that has been used, also those that are no longer in {@link #known}. */
    private final Map<URI, NodeConnections> connections = new HashMap<>(4);

    private final StandbyPolicy standby = new StandbyPolicy();

    private List<URI> known;
    private URI reader;
    private URI writer;
    private String leaderHint = "";
    private long hintDueNanos = System.nanoTime();
    private List<Listing> listed = List.of();

    /** Whether {@link #known} may have nodes that only a refusal has named. */
    private boolean hasHearsay;

    private long usualReadNanos;
    private long newsDueNanos = System.nanoTime();
    private long probeDueNanos = System.nanoTime();

    /** @param discover whether to use the nodes that the cluster names, besides those that are given */
    public NodeSelector(Loop loop, Dialler dialler, List<URI> given, boolean discover, String zone) {
        this.given = given;
        this.discover = discover;
        this.ranking = new NodeRanking(ThreadLocalRandom.current().nextLong(), zone);
        this.open = url -> new NodeConnections(loop, dialler, url);
        known = ranking.of(given.stream().map(Listing::of).toList());
        reader = home();
        writer = home();
    }

    /** Closes all connections, and forgets every node that was not given. They belong to a cluster that is gone. */
    void startAfresh() {
        List<NodeConnections> old = List.copyOf(connections.values());
        connections.clear();
        known = ranking.of(given.stream().map(Listing::of).toList());
        listed = List.of();
        leaderHint = "";
        newsDueNanos = System.nanoTime();
        reader = home();
        writer = home();
        old.forEach(NodeConnections::close);
    }

    /** Connections that no call shares, and that the caller must close. */
    NodeConnections openApart(URI url) {
        return open.apply(url);
    }

    int count() {
        return known.size();
    }

    /**
     * The node to ask after {@code last}, or null if all are {@code busy} with this call already. A silent node in another
     * zone may mean that its whole zone is lost, so the other nodes of that zone are asked last.
     */
    @Nullable
    NodeConnections next(Call call, @Nullable NodeConnections last, List<NodeConnections> busy) {
        if (call.node() != null) {
            return last == null ? at(call.node()) : null;
        }
        if (last == null) {
            lookAround();
            if (call.isCut() && known.size() > 1 && standby.isDueAfterRead()) {
                at(afterReader()).stream();
            }
            return firstFor(call);
        }
        // Two silent nodes may mean a lost zone, even if the nodes name no zones. Going on in order, more slowly each
        // time, no call would get past that zone.
        int from = busy.size() < 2
                ? known.indexOf(last.url())
                : ThreadLocalRandom.current().nextInt(known.size());
        List<URI> silent = busy.stream().map(NodeConnections::url).toList();
        List<String> suspectZones = silent.stream()
                .map(this::zoneOf)
                .filter(zone -> !zone.isEmpty() && !zone.equals(ranking.zone()))
                .toList();
        URI lastResort = null;
        for (int step = 1; step <= known.size(); step++) {
            URI url = known.get((from + step) % known.size());
            if (silent.contains(url)) {
                continue;
            }
            if (suspectZones.isEmpty() || !suspectZones.contains(zoneOf(url))) {
                return at(url);
            }
            lastResort = lastResort == null ? url : lastResort;
        }
        return lastResort == null ? null : at(lastResort);
    }

    /** The node that is asked first. Until the client has chosen its catalog, it is one of those that were given. */
    NodeConnections firstFor(Call call) {
        return at(call.isWrite() ? writer : reader);
    }

    private String zoneOf(URI url) {
        return listed.stream()
                .filter(node -> node.url().equals(url))
                .map(Listing::zone)
                .findAny()
                .orElse("");
    }

    /** The nodes that the client was given or has discovered. */
    List<URI> known() {
        return List.copyOf(known);
    }

    /** Whether asking a second node costs just a frame, and no new connection. */
    boolean hasStandby() {
        return standby.isKept();
    }

    boolean wantsNews() {
        return discover && System.nanoTime() - newsDueNanos >= 0;
    }

    /** The nodes may have changed, so the next requests ask for them. */
    void nodeFailed() {
        newsDueNanos = System.nanoTime();
    }

    /**
     * Learns of nodes from one that could not serve a call. It may be cut off, and its list out of date. So they are only
     * added, as last resorts, until a node that serves names the nodes.
     */
    void hearOfNodes(Reply refusal) {
        String news = refusal.hints().nodes();
        if (discover && !news.isEmpty()) {
            hasHearsay = true;
            known = Stream.concat(known.stream(), ranking.of(Listing.parseAll(news)).stream())
                    .distinct()
                    .toList();
        }
    }

    /** For a call whose time ran out before it had asked every node. Begun at the same node, the next would fare the same. */
    void goOnAfter(NodeConnections last, Call call) {
        URI next = known.get((known.indexOf(last.url()) + 1) % known.size());
        if (call.isWrite()) {
            writer = next;
        } else {
            moveTo(next);
        }
    }

    /** @param first whether it was the first node that the call was sent to */
    void answered(NodeConnections node, boolean first, Call call, Reply reply, long tookNanos) {
        if (call.node() != null) {
            return;
        }
        if (call.isWrite()) {
            followLeader(node.url(), first, discover ? reply.hints().leader() : "");
        } else if (!first && !reader.equals(node.url())) {
            moveTo(node.url());
        } else if (first && call.extraMs() == 0) {
            // Capped, so that one long wait, as for an election, does not make a node look slow.
            usualReadNanos += (Math.min(tookNanos, 4 * Math.max(usualReadNanos, SLOW_NANOS)) - usualReadNanos) / 8;
        }
        String news = reply.hints().nodes();
        if (!news.isEmpty() && wantsNews()) {
            learn(news);
        }
    }

    /** A leader that was only slow gets the writes back at once. Forwarded, they would cost it more. */
    void answeredLate(NodeConnections node) {
        if (node.url().toString().equals(leaderHint)) {
            writer = node.url();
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

    private void learn(String text) {
        newsDueNanos = System.nanoTime() + NEWS_EVERY_NANOS;
        News news = lastNews;
        if (!news.text.equals(text)) {
            news = new News(text, Listing.parseAll(text));
            lastNews = news;
        }
        if (!news.nodes.equals(listed) || hasHearsay) {
            listed = news.nodes;
            hasHearsay = false;
            known = Stream.concat(ranking.of(listed).stream(), given.stream())
                    .distinct()
                    .toList();
        }
        closeSpareStreams();
    }

    /** Otherwise, failure by failure, every client would come to hold a connection to every node. */
    private void closeSpareStreams() {
        List<URI> inUse = List.of(home(), reader, afterReader(), writer);
        connections.forEach((url, node) -> {
            if (!inUse.contains(url)) {
                node.closeIdleStream();
            }
        });
    }

    private void lookAround() {
        boolean away = !reader.equals(home());
        boolean slow = usualReadNanos > SLOW_NANOS && known.size() > 1;
        long now = System.nanoTime();
        if (!(away || slow) || now - probeDueNanos < 0) {
            return;
        }
        probeDueNanos = now + PROBE_EVERY_NANOS;
        // With both reasons to look, it takes turns by chance, since home may be down.
        boolean homeward = away && (!slow || ThreadLocalRandom.current().nextBoolean());
        URI other = homeward ? home() : afterReader();
        // Where all nodes are slow, none is twice as quick, and nobody moves.
        long goodNanos = homeward ? Math.max(SLOW_NANOS, 2 * usualReadNanos) : usualReadNanos / 2;
        NodeConnections node = at(other);
        // The first probe opens the connection, and the second is timed.
        node.send(PROBE, false).onSuccess(opened -> {
            long sentNanos = System.nanoTime();
            node.send(PROBE, false).onSuccess(reply -> {
                if (reply.status() == 200 && System.nanoTime() - sentNanos < goodNanos) {
                    moveTo(other);
                }
            });
        });
    }

    private void moveTo(URI node) {
        reader = node;
        usualReadNanos = 0;
        probeDueNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(PROBE_EVERY_NANOS);
    }

    private URI afterReader() {
        return known.get((known.indexOf(reader) + 1) % known.size());
    }

    private URI home() {
        return known.get(0);
    }

    private NodeConnections at(URI url) {
        return connections.computeIfAbsent(url, open);
    }
}
