package io.fedcat.stores.kafka;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;

/** A clock that never steps, for those of Kafka's classes that can be given one. It starts at the wall clock's time. */
final class SteadyTime implements Time {
    static final Time INSTANCE = new SteadyTime();

    private final long startMs = System.currentTimeMillis();
    private final long startNanos = System.nanoTime();

    private SteadyTime() {}

    @Override
    public long milliseconds() {
        return startMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public long nanoseconds() {
        return System.nanoTime();
    }

    @Override
    public void sleep(long ms) {
        Time.SYSTEM.sleep(ms);
    }
}
