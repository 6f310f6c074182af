package io.fedcat.harness.queries.tidewater;

import io.fedcat.model.table.LaneVector;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * When each event is due. An event is named by its lane and its position there. The first lanes are the topic's partitions, and the
 * last one stands for the rows that are inserted into the row store. Times are milliseconds since the start.
 */
final class Timetable {
    static final int PARTITIONS = 256;
    static final int INSERTS = PARTITIONS;
    static final int LANES = PARTITIONS + 1;
    static final long DAY_MS = 86_400_000;

    private static final int SHIPMENTS = 1_000_000;

    // With bursts, the first fifth of each period brings three times the mean rate, and the rest half of it.
    private static final double PERIOD_MS = 10_000;
    private static final double BURST_MS = 2_000;
    private static final double BURST_PACE = 3;
    private static final double LULL_PACE = 0.5;

    private final Instant start;
    private final boolean bursts;
    private final double[] perMs = new double[LANES];

    /** Shipments are as busy as Zipf's law says, and each belongs to a random partition. Hot partitions share half of all events besides. */
    Timetable(Traffic traffic, Instant start) {
        this.start = start;
        this.bursts = traffic.bursts;
        SplittableRandom random = new SplittableRandom(traffic.seed);
        for (int shipment = 1; shipment <= SHIPMENTS; shipment++) {
            perMs[random.nextInt(PARTITIONS)] += Math.log1p(1.0 / shipment);
        }
        double skewed = Arrays.stream(perMs).sum();
        for (int hot = 0; hot < traffic.hotPartitions; hot++) {
            perMs[hot] += skewed / traffic.hotPartitions;
        }
        double all = Arrays.stream(perMs).sum();
        Arrays.setAll(
                perMs, lane -> (lane == INSERTS ? traffic.inserts() : perMs[lane] / all * traffic.events) / 1000.0);
    }

    long nowMs() {
        return System.currentTimeMillis() - start.toEpochMilli();
    }

    Instant instantAt(long ms) {
        return start.plusMillis(ms);
    }

    long dueAtMs(int lane, long position) {
        double steadyMs = position / perMs[lane];
        if (!bursts) {
            return (long) steadyMs;
        }
        double within = steadyMs % PERIOD_MS;
        double inBurst = Math.min(within, BURST_MS * BURST_PACE);
        return (long) (steadyMs - within + inBurst / BURST_PACE + (within - inBurst) / LULL_PACE);
    }

    /** How many events of a lane are due before a time. */
    long countBefore(int lane, long ms) {
        long low = 0;
        long high = (long) Math.ceil((Math.max(0, ms) + PERIOD_MS) * perMs[lane]);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (dueAtMs(lane, middle) < ms) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** How long ago the oldest of the topic's events from these positions on was due. */
    Duration ageOfOldest(LaneVector positions) {
        long nowMs = nowMs();
        long oldestMs = IntStream.range(0, PARTITIONS)
                .mapToLong(lane -> dueAtMs(lane, positions.get(lane)))
                .reduce(nowMs, Math::min);
        return Duration.ofMillis(nowMs - oldestMs);
    }

    /** When an event was due. A late one's time is earlier than that by whole days. */
    long dueAtMs(Event event) {
        long ms = event.time().toEpochMilli() - start.toEpochMilli();
        return ms < 0 ? Math.floorMod(ms, DAY_MS) : ms;
    }

    LaneVector countsBefore(long ms) {
        return LaneVector.of(IntStream.range(0, LANES)
                .mapToLong(lane -> countBefore(lane, ms))
                .toArray());
    }
}
