package io.fedcat.harness.engines.differential;

import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.KafkaCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Kills one Kafka broker after another, and starts each again. The scenarios' steps set the pace, so some steps run while a
 * broker dies, some while it is down and some while it returns, on a machine of any speed.
 */
final class BrokerFailures implements AutoCloseable {
    private static final int STEPS_PER_PHASE = 4;

    private final KafkaCluster kafka;
    private final List<String> topics;
    private final Semaphore steps = new Semaphore(0);
    private final CompletableFuture<Void> ended;
    private final AtomicInteger kills = new AtomicInteger();
    private volatile boolean stopped;

    BrokerFailures(KafkaCluster kafka, List<String> topics) {
        this.kafka = kafka;
        this.topics = topics;
        this.ended = CompletableFuture.runAsync(this::run, task -> new Thread(task, "broker-failures").start());
    }

    void stepStarted() {
        steps.release();
    }

    int kills() {
        return kills.get();
    }

    @Override
    public void close() {
        stopped = true;
        steps.release(2 * STEPS_PER_PHASE);
        ended.join();
    }

    private void run() {
        while (awaitSteps()) {
            KafkaBroker broker = kafka.brokers()
                    .get(kills.getAndIncrement() % kafka.brokers().size());
            broker.kill();
            awaitSteps();
            broker.start();
            topics.forEach(kafka.topics()::awaitInSync);
        }
    }

    /** Returns whether the scenarios still run. */
    private boolean awaitSteps() {
        steps.drainPermits();
        if (!stopped) {
            steps.acquireUninterruptibly(STEPS_PER_PHASE);
        }
        return !stopped;
    }
}
