package io.fedcat.harness.bench.generator;

import io.fedcat.client.transport.TrafficCounters;
import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Series;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Copies the clients' counts of requests and {@code overloaded} answers into the meter, second by second. */
final class TrafficMeter {
    private final Meter meter;
    private final List<Supplier<TrafficCounters.Totals>> counts = new ArrayList<>();
    private TrafficCounters.Totals recorded = TrafficCounters.Totals.ZERO;

    TrafficMeter(Meter meter) {
        this.meter = meter;
    }

    synchronized void watch(Supplier<TrafficCounters.Totals> count) {
        counts.add(count);
    }

    /** Records all that was counted since the last call under this time. */
    synchronized void record(long at) {
        TrafficCounters.Totals totals =
                counts.stream().map(Supplier::get).reduce(TrafficCounters.Totals.ZERO, TrafficCounters.Totals::plus);
        meter.count(Series.CUT_REQUESTS, at, totals.cutRequests() - recorded.cutRequests());
        meter.count(Series.WRITE_REQUESTS, at, totals.writeRequests() - recorded.writeRequests());
        meter.count(Series.OVERLOADED_CUTS, at, totals.overloadedCuts() - recorded.overloadedCuts());
        meter.count(Series.OVERLOADED_WRITES, at, totals.overloadedWrites() - recorded.overloadedWrites());
        recorded = totals;
    }
}
