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
}
