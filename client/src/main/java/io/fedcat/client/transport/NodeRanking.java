package io.fedcat.client.transport;

import io.fedcat.model.cluster.Listing;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One client's own order of the nodes: those in its zone first, and otherwise by a weighted draw that comes out the same
 * each time (rendezvous hashing). So clients spread by the nodes' shares, a new node takes only its share of them, and
 * those of a failed node scatter over all the others.
 */
public record NodeRanking(long seed, String zone) {
    public List<URI> of(List<Listing> nodes) {
        return nodes.stream()
                .sorted(Comparator.<Listing, Boolean>comparing(node -> !isNear(node))
                        .thenComparingDouble(this::draw))
                .map(Listing::url)
                .toList();
    }

    private boolean isNear(Listing node) {
        return !zone.isEmpty() && zone.equals(node.zone());
    }

    /** The least of such exponential draws falls to each node in proportion to its share. */
    private double draw(Listing node) {
        double uniform = new SplittableRandom(seed + node.url().hashCode()).nextDouble();
        return -Math.log(uniform) / Math.max(node.share(), 1e-6);
    }
}
