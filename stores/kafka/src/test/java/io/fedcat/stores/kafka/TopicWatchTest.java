package io.fedcat.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.location.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class TopicWatchTest {
    @Test
    void aTopicIsSweptThoughALookIsUnderWayAtEverySweep() {
        WatchPace pace = new WatchPace(0, 0, 1);
        LaneBounds empty = new LaneBounds(LaneVector.zeros(1), LaneVector.zeros(1), LaneVector.EMPTY);
        TopicWatch watch = new TopicWatch(new Address("broker:1", "t", Map.of()), empty, news -> {}, closed -> {});
        Whereabouts.Share all = new Whereabouts.Share(new Node(0, "broker", 1), List.of(0));
        watch.locate(new Whereabouts("cluster/t", Uuid.randomUuid(), 1, List.of(all)), pace);
        long later = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        List<Look> looks = new ArrayList<>();

        // Each look begins in an odd tick, and is answered after the next.
        for (int tick = 1; tick < 30; tick += 2) {
            watch.tick(new Watcher.Tick(tick, later, pace, lost -> {}, looks::add));
            watch.tick(new Watcher.Tick(tick + 1, later, pace, lost -> {}, looks::add));
            looks.get(looks.size() - 1).answered();
        }

        assertThat(looks).extracting(look -> look.depth).contains(Look.Depth.SETTINGS);
    }
}
