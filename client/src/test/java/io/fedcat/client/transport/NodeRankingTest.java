package io.fedcat.client.transport;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fedcat.model.cluster.Listing;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeRankingTest {
    private static final String FOUR = "http://a:1;zone=x,http://b:1;zone=x,http://c:1;share=50,http://d:1;share=0";

    @Test
    void clientsSpreadByTheNodesShares() {
        Map<String, Long> homes = count(orders(FOUR, ""), 0);

        assertThat(homes).containsOnlyKeys("a", "b", "c");
        assertThat(homes.get("a")).isCloseTo(4000, withinPercentage(5));
        assertThat(homes.get("c")).isCloseTo(2000, withinPercentage(5));
    }

    @Test
    void theClientsOfAFailedNodeScatterOverTheOthers() {
        Map<String, Long> refuges =
                count(orders(FOUR, "").filter(order -> order.get(0).equals("a")), 1);

        assertThat(refuges.get("b")).isCloseTo(2667, withinPercentage(8));
        assertThat(refuges.get("c")).isCloseTo(1333, withinPercentage(8));
    }

    @Test
    void aNewNodeChangesNobodysOrderOfTheOthers() {
        assertThat(orders(FOUR + ",http://e:1", "")
                        .map(order ->
                                order.stream().filter(host -> !host.equals("e")).toList())
                        .toList())
                .isEqualTo(orders(FOUR, "").toList());
    }

    @Test
    void aClientTriesEveryNodeOfItsZoneBeforeAnyOther() {
        assertThat(count(orders(FOUR, "x"), 0)).containsOnlyKeys("a", "b");
        assertThat(count(orders(FOUR, "x"), 1)).containsOnlyKeys("a", "b");
    }

    private static Stream<List<String>> orders(String nodes, String zone) {
        List<Listing> listings = Listing.parseAll(nodes);
        return new SplittableRandom(1)
                .longs(10_000)
                .mapToObj(seed -> new NodeRanking(seed, zone)
                        .of(listings).stream().map(URI::getHost).toList());
    }

    private static Map<String, Long> count(Stream<List<String>> orders, int place) {
        return orders.collect(groupingBy(order -> order.get(place), counting()));
    }
}
