package io.fedcat.harness.bench.measure;

import io.fedcat.harness.bench.schedule.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.HdrHistogram.Histogram;

/** Takes times from any thread at the cost of joining a queue. One other thread sorts them into histograms. */
public final class Meter {
    private record Sample(Series series, long at, long nanos, long count) {}

    private record Slot(Series series, int second) {}

    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final Map<Slot, Histogram> sorted = new HashMap<>();

    /** Notes a time under the second in which its subject was meant to start. A failure takes {@link Timeline#NEVER}. */
    public void record(Series series, long at, long nanos) {
        samples.add(new Sample(series, at, nanos, 1));
    }

    public void count(Series series, long at) {
        record(series, at, 0);
    }

    public void count(Series series, long at, long count) {
        if (count > 0) {
            samples.add(new Sample(series, at, 0, count));
        }
    }

    /** Empties the queue. Done often, it keeps the samples short-lived. */
    public synchronized void sort() {
        for (Sample sample = samples.poll(); sample != null; sample = samples.poll()) {
            Slot slot = new Slot(sample.series, (int) Math.floorDiv(sample.at, Timeline.SECOND));
            sorted.computeIfAbsent(slot, unused -> new Histogram(Times.DIGITS))
                    .recordValueWithCount(Times.micros(sample.nanos), sample.count);
        }
    }

    /** All that was recorded since the last call. */
    public synchronized List<Cell> take() {
        sort();
        List<Cell> cells = new ArrayList<>();
        sorted.forEach((slot, times) -> cells.add(Cell.of(slot.series, slot.second, times)));
        sorted.clear();
        return cells;
    }
}
