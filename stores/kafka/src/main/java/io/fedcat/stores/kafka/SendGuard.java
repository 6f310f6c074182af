package io.fedcat.stores.kafka;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Producer;

/**
 * Fails a send that a {@linkplain ClockSteps step of the clock} has left waiting. It cannot be repeated on another producer as a
 * read can, since its records may have arrived. So it is first given time to end by itself.
 */
final class SendGuard implements AutoCloseable {
    private static final Duration GRACE = Duration.ofSeconds(30);

    private final CountDownLatch ended = new CountDownLatch(1);
    private final Runnable onStep;

    SendGuard(Producer<byte[], byte[]> producer) {
        onStep = () -> closeUnless(ended, producer);
        ClockSteps.add(onStep);
    }

    /** For a producer that is given no further sends. It blocks meanwhile. */
    static void closeAfterGrace(Producer<byte[], byte[]> producer) {
        closeUnless(new CountDownLatch(1), producer);
    }

    /** For a producer that is given no further sends, and whose clock is right. */
    static void closeOnceSent(Producer<byte[], byte[]> producer) {
        Thread closing = new Thread(producer::close, "fedcat-producer-closer");
        closing.setDaemon(true);
        closing.start();
    }

    private static void closeUnless(CountDownLatch ended, Producer<byte[], byte[]> producer) {
        try {
            if (!ended.await(GRACE.toNanos(), TimeUnit.NANOSECONDS)) {
                producer.close(Duration.ZERO);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        ClockSteps.remove(onStep);
        ended.countDown();
    }
}
