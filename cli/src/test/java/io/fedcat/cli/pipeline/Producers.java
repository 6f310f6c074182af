package io.fedcat.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.stores.LogStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Appends shipment events to every lane of a log, on a schedule that is fixed beforehand. One that falls behind catches
 * up, and its lateness is reported.
 */
final class Producers {
    private static final int THREADS = 32;
    private static final int BATCHES_PER_SECOND = 4;
    private static final List<String> STATUSES = List.of("booked", "loaded", "at sea", "discharged", "delivered");
    private static final List<String> PORTS = List.of("Rotterdam", "Singapore", "Shanghai", "Los Angeles", "Santos");

    private final LogStore log;
    private final int lanes;
    private final long eventsPerSecond;
    private final double skew;
    private final long startNanos = System.nanoTime();
    private final LongAdder events = new LongAdder();
    private final LongAdder bytes = new LongAdder();
    private final AtomicLong latestNanos = new AtomicLong();
    private final CompletableFuture<Void> done;

    /** @param skew 1 for even lanes; with 2, the first quarter of the lanes gets half of the events */
    Producers(LogStore log, int lanes, long eventsPerSecond, double skew, long seconds) {
        this.log = log;
        this.lanes = lanes;
        this.eventsPerSecond = eventsPerSecond;
        this.skew = skew;
        this.done = CompletableFuture.allOf(IntStream.range(0, THREADS)
                .mapToObj(thread -> CompletableFuture.runAsync(
                        () -> produce(thread, seconds * BATCHES_PER_SECOND * lanes), task -> new Thread(task).start()))
                .toArray(CompletableFuture<?>[]::new));
    }

    CompletableFuture<Void> done() {
        return done;
    }

    long events() {
        return events.sum();
    }

    long bytes() {
        return bytes.sum();
    }

    /** How long after its time the latest batch was durable. */
    Duration worstLateness() {
        return Duration.ofNanos(latestNanos.get());
    }

    /** How long after the start the event at a position was due. */
    long dueMs(int lane, long position) {
        return position * 1000 / (BATCHES_PER_SECOND * (firstId(lane + 1L) - firstId(lane)));
    }

    /** Batches are numbered across all lanes, which take them in turn. */
    private void produce(int thread, long batches) {
        long batchesPerSecond = (long) BATCHES_PER_SECOND * lanes;
        for (long batch = thread; batch < batches; batch += THREADS) {
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(batch) / batchesPerSecond;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            Instant now = Instant.now();
            List<byte[]> records = LongStream.range(firstId(batch), firstId(batch + 1))
                    .mapToObj(id -> event(id, now))
                    .toList();
            log.append((int) (batch % lanes), records);
            events.add(records.size());
            bytes.add(records.stream().mapToLong(record -> record.length).sum());
            latestNanos.accumulateAndGet(System.nanoTime() - dueNanos, Math::max);
        }
    }

    private long firstId(long batch) {
        long eventsPerRound = eventsPerSecond / BATCHES_PER_SECOND;
        double shareOfEarlierLanes = Math.pow((double) (batch % lanes) / lanes, 1 / skew);
        return batch / lanes * eventsPerRound + Math.round(shareOfEarlierLanes * eventsPerRound);
    }

    private static byte[] event(long id, Instant batchTime) {
        Random random = ThreadLocalRandom.current();
        return ("{\"event_id\":" + id
                        + ",\"shipment_id\":" + random.nextInt(100_000_000)
                        + ",\"event_time\":\"" + batchTime.minusNanos(random.nextInt(250_000) * 1000L)
                        + "\",\"status\":\"" + STATUSES.get(random.nextInt(STATUSES.size()))
                        + "\",\"port\":\"" + PORTS.get(random.nextInt(PORTS.size()))
                        + "\",\"weight_kg\":" + random.nextInt(30_000) + "." + random.nextInt(10) + "}")
                .getBytes(UTF_8);
    }
}
