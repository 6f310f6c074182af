package io.fedcat.harness.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.bench.schedule.Popularity;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.harness.bench.workload.WorkloadFile;
import org.junit.jupiter.api.Test;

class WatchTest {
    @Test
    void aTableThatAReshuffleHasMadeColdNoLongerJudgesAFaultsCuts() {
        Workload workload = WorkloadFile.parse("""
                {"tables": [{"count": 1000}], "skew": {"zipf": 1, "reshuffle_every_s": 10},
                 "faults": [{"at_s": 5, "do": "pause", "target": "leader", "for_s": 1}]}""".getBytes(UTF_8));
        Popularity popularity = new Popularity(workload);
        Watch watch = Watch.of(workload, popularity);
        long atFault = Timeline.seconds(5);
        long reshuffled = Timeline.seconds(15);

        assertThat(watch.isOnCut(popularity.hottest(atFault), atFault)).isTrue();
        assertThat(watch.isOnCut(popularity.hottest(atFault), reshuffled)).isFalse();
        assertThat(watch.isOnCut(popularity.hottest(reshuffled), reshuffled)).isTrue();
        assertThat(watch.commits()).containsOnlyKeys(popularity.hottest(atFault));
    }
}
