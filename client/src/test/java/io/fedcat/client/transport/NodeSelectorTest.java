package io.fedcat.client.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Listing;
import io.fedcat.model.stream.StreamReply.Hints;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
    private static final Call CUT = Call.cut(List.of());
    private static final List<URI> URLS = IntStream.range(0, 12)
            .mapToObj(node -> URI.create("http://n" + node + ":7400"))
            .toList();

    @SuppressWarnings("NullAway") // Nothing is sent, so no connection needs its loop or its dialler.
    private final NodeSelector nodes = new NodeSelector(null, null, URLS, true, "");

    @Test
    void afterTwoSilentNodesAnyOtherMayBeNext() {
        NodeConnections home = requireNonNull(nodes.next(CUT, null, List.of()));
        NodeConnections standby = requireNonNull(nodes.next(CUT, home, List.of(home)));

        assertThat(Stream.generate(() -> nodes.next(CUT, home, List.of(home))).limit(100))
                .containsOnly(standby);
        assertThat(Stream.generate(() -> nodes.next(CUT, standby, List.of(home, standby)))
                        .limit(10_000)
                        .distinct())
                .hasSize(URLS.size() - 2)
                .doesNotContain(home, standby);
    }

    @Test
    void aSilentNodeInAnotherZoneIsNeverFollowedByANodeOfThatZone() {
        List<Listing> listings = URLS.stream()
                .map(url -> new Listing(url, zoneOf(url), Listing.FULL_SHARE))
                .toList();
        NodeConnections home = requireNonNull(nodes.next(CUT, null, List.of()));
        nodes.answered(home, true, CUT, new Reply(200, new Hints(0, "", Listing.format(listings)), new byte[0]), 0);

        NodeConnections silent = home;
        for (int i = 0; i < URLS.size(); i++) {
            NodeConnections hedge = requireNonNull(nodes.next(CUT, silent, List.of(silent)));
            assertThat(zoneOf(hedge.url())).isNotEqualTo(zoneOf(silent.url()));
            silent = requireNonNull(nodes.next(CUT, silent, List.of()));
        }
    }

    private static String zoneOf(URI url) {
        return URLS.indexOf(url) < 8 ? "east" : "west";
    }
}
