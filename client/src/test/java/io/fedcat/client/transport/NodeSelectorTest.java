package io.fedcat.client.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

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
}
