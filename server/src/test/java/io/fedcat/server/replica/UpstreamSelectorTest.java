package io.fedcat.server.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.server.directory.NodeAnnouncement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UpstreamSelectorTest {
    @Test
    void aReplicaGetsPastThreeVotersOfSevenThatEachTakeItsWholeTimeoutToFail() {
        List<NodeAnnouncement> voters = IntStream.range(0, 7)
                .mapToObj(i -> new NodeAnnouncement(
                        Member.parse("n%d@127.0.0.1:1:2".formatted(i)), "", NodeStatus.Role.FOLLOWER, 100))
                .toList();
        AtomicLong nowNanos = new AtomicLong();
        UpstreamSelector feeders = new UpstreamSelector("", () -> voters, nowNanos::get);

        List<Member> failed = new ArrayList<>();
        while (failed.size() < 3) {
            Member voter = requireNonNull(feeders.best(any -> true));
            nowNanos.addAndGet(MILLISECONDS.toNanos(Subscription.TIMEOUT_MS));
            feeders.shun(voter);
            failed.add(voter);
        }

        assertThat(feeders.best(any -> true)).isNotNull().isNotIn(failed);
    }

    @Test
    void oneOfManyReplicasLeavesASlowFollowerForTheLeaderOnlyOnceItFails() {
        List<NodeAnnouncement> nodes = IntStream.range(0, UpstreamSelector.MAX_FED_BY_LEADER + 3)
                .mapToObj(i -> new NodeAnnouncement(
                        Member.parse("n%d@127.0.0.1:1:2".formatted(i)),
                        "",
                        i == 0 ? NodeStatus.Role.LEADER : i == 1 ? NodeStatus.Role.FOLLOWER : NodeStatus.Role.REPLICA,
                        100))
                .toList();
        Member follower = nodes.get(1).member();
        UpstreamSelector feeders = new UpstreamSelector("", () -> nodes, () -> 0);
        for (int pull = 0; pull < 1000; pull++) {
            feeders.answered(follower, MILLISECONDS.toNanos(30));
        }
        assertThat(feeders.best(any -> true)).isEqualTo(follower);

        feeders.shun(follower);
        assertThat(feeders.best(any -> true)).isEqualTo(nodes.get(0).member());
    }
}
