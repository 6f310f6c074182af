package io.fedcat.harness.bench.measure;

import io.fedcat.harness.bench.schedule.Popularity;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.workload.Workload;
import java.util.HashMap;
import java.util.Map;

/**
 * What faults are judged by.
 *
 * @param cuts when a cut was obtained of the table that was hottest as it fell due. One table would not do: once a reshuffle has
 *     made it cold, the time between its requests would count as a gap.
 * @param commits when they were saved, for each table that is hottest at a fault. A reshuffle changes no table's writers.
 */
public record Watch(Popularity popularity, Pulse cuts, Map<Integer, Pulse> commits) {
    public static Watch of(Workload workload, Popularity popularity) {
        Map<Integer, Pulse> commits = new HashMap<>();
        workload.faults().forEach(fault -> commits.put(popularity.hottest(Timeline.seconds(fault.atS())), new Pulse()));
        return new Watch(popularity, new Pulse(), Map.copyOf(commits));
    }

    /** Without faults, none is. */
    public boolean isOnCut(int table, long intendedAt) {
        return !commits.isEmpty() && table == popularity.hottest(intendedAt);
    }
}
