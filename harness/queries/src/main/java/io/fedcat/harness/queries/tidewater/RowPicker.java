package io.fedcat.harness.queries.tidewater;

import io.fedcat.workers.correct.Corrector;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the rows of each batch of corrections, and none twice. One thread at a time may use it. */
final class RowPicker {
    private static final int TRIES_PER_ROW = 20;

    /** Nine in ten skewed corrections fall on every tenth stretch of this many rows, as long as those have any left. */
    private static final int STRETCH = 5_000;

    @SuppressWarnings("ArrayRecordComponent") // Nothing compares them.
    private record Arrived(long atMs, long[] ends) {}

    private final Ledger ledger;
    private final Traffic traffic;
    private final long oldestMs;
    private final RandomGenerator random;
    private final Deque<Arrived> history = new ArrayDeque<>(List.of(new Arrived(0, new long[Timetable.LANES])));
    private final List<BitSet> taken =
            Stream.generate(BitSet::new).limit(Timetable.LANES).toList();

    RowPicker(Ledger ledger, Traffic traffic, Duration stay) {
        this.ledger = ledger;
        this.traffic = traffic;
        this.oldestMs = stay.toMillis() * 7 / 8;
        this.random = new SplittableRandom(traffic.seed);
    }

    /** @param ends by lane of the timetable, how many events have reached the row store */
    List<Event> next(long[] ends) {
        int wanted = Math.min(traffic.corrections, Corrector.MAX_CORRECTIONS);
        return traffic.corrected == Traffic.Corrected.newest ? newest(ends, wanted) : drawn(ends, wanted);
    }

    private List<Event> newest(long[] ends, int wanted) {
        List<Event> batch = new ArrayList<>();
        for (int lane = 0; lane < ends.length; lane++) {
            long first = Math.max(taken.get(lane).length(), ends[lane] - (wanted - batch.size()));
            for (long position = first; position < ends[lane]; position++) {
                take(lane, position, batch);
            }
        }
        return batch;
    }

    private List<Event> drawn(long[] ends, int wanted) {
        long nowMs = ledger.timetable().nowMs();
        history.add(new Arrived(nowMs, ends));
        history.removeIf(then -> nowMs - then.atMs > oldestMs);
        long[] starts = history.element().ends;
        int[] lanes = IntStream.range(0, ends.length)
                .filter(lane -> starts[lane] < ends[lane])
                .toArray();
        List<Event> batch = new ArrayList<>();
        for (int left = TRIES_PER_ROW * wanted; left > 0 && lanes.length > 0 && batch.size() < wanted; ) {
            int lane = lanes[random.nextInt(lanes.length)];
            long position = random.nextLong(starts[lane], ends[lane]);
            if (traffic.corrected == Traffic.Corrected.scattered
                    || position / STRETCH % 10 == 0
                    || random.nextInt(81) == 0) {
                take(lane, position, batch);
                left--;
            }
        }
        return batch;
    }

    private void take(int lane, long position, List<Event> batch) {
        if (!ledger.isBad(lane, position) && !taken.get(lane).get(Math.toIntExact(position))) {
            taken.get(lane).set((int) position);
            batch.add(ledger.event(lane, position));
        }
    }
}
