package io.fedcat.harness.torture.workload.peak;

import io.fedcat.harness.torture.history.Event.PeakSecond;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts the peak load's calls by the second, since they are too many to record one by one. It is safe for any thread. */
final class PeakTally {
    private static final long SECOND_MICROS = 1_000_000;

    /** A cut that takes longer counts as not served, as in the benchmark. */
    static final Duration CUT_TIMEOUT = Duration.ofSeconds(5);

    private static final int MAX_RECORDED_BREACHES = 100;

    private static final class Second {
        final LongAdder offered = new LongAdder();
        final LongAdder served = new LongAdder();
        final LongAdder saved = new LongAdder();
        final LongAccumulator lagMicros = new LongAccumulator(Math::max, 0);
        volatile @Nullable String writeFailure;
    }

    private final Recorder recorder;
    private final NavigableMap<Long, Second> seconds = new ConcurrentSkipListMap<>();
    private final LongAccumulator highestVersion = new LongAccumulator(Math::max, 0);
    private final LongAdder saved = new LongAdder();
    private final AtomicLong breaches = new AtomicLong();
    private volatile boolean closed;

    PeakTally(Recorder recorder) {
        this.recorder = recorder;
    }

    long highestVersion() {
        return highestVersion.get();
    }

    long savedInAll() {
        return saved.sum();
    }

    boolean isClosed() {
        return closed;
    }

    void offered(long intendedAt) {
        secondOf(intendedAt).offered.increment();
    }

    void served(long intendedAt, long now, long version) {
        highestVersion.accumulate(version);
        if (now - intendedAt <= CUT_TIMEOUT.toNanos() / 1000) {
            secondOf(intendedAt).served.increment();
        }
    }

    void saved(long now, long version) {
        highestVersion.accumulate(version);
        saved.increment();
        secondOf(now).saved.increment();
    }

    void lagged(long now, long micros) {
        secondOf(now).lagMicros.accumulate(micros);
    }

    void writeTimedOut(long now, String why) {
        secondOf(now).writeFailure = why;
    }

    void broken(Promise promise, String expected) {
        if (!closed && breaches.incrementAndGet() <= MAX_RECORDED_BREACHES) {
            recorder.recordUnmet(promise, expected);
        }
    }

    /** Records the seconds, and ignores whatever happens afterwards. */
    void close() {
        closed = true;
        seconds.forEach((number, second) -> recorder.record(new PeakSecond(
                number * SECOND_MICROS,
                second.offered.sum(),
                second.served.sum(),
                second.saved.sum(),
                second.lagMicros.get() / 1000,
                second.writeFailure)));
    }

    private Second secondOf(long time) {
        return seconds.computeIfAbsent(time / SECOND_MICROS, number -> new Second());
    }
}
