package io.fedcat.harness.bench.measure;

import io.fedcat.harness.bench.schedule.Popularity;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.workload.Fault;
import io.fedcat.harness.bench.workload.Workload;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** A table that faults are judged by, with the moments at which its cuts were obtained and its commits saved. */
public record Watch(Series waits, Pulse cuts, Pulse commits) {
    /** The hottest table at time 0 and at each fault, by their numbers. */
    public static Map<Integer, Watch> of(Workload workload, Popularity popularity) {
        Map<Integer, Watch> watches = new HashMap<>();
        Stream.concat(Stream.of(0.0), workload.faults().stream().map(Fault::atS))
                .map(at -> popularity.hottest(Timeline.seconds(at)))
                .forEach(table -> watches.put(table, new Watch(Series.watched(table), new Pulse(), new Pulse())));
        return Map.copyOf(watches);
    }
}
