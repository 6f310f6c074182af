package io.fedcat.harness.queries.company;

import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.local.Signals;
import io.fedcat.local.stores.KafkaBroker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Deals a workload's faults, each on the calling thread, and keeps what came of them. */
final class Faults {
    private static final int FLOOD_PER_S = 10_000;

    /** What was asked so long before a fault may rightly be under way when that comes. */
    private static final long UNDER_WAY_MS = 1500;

    private final Workload workload;
    private final List<Topic> live;
    private final List<Topic> topics;
    private final Premises premises;
    private final Producers producers;
    private final Footprints footprints;
    private final Clock clock;
    private final List<CatchUp> recoveries = new CopyOnWriteArrayList<>();
    private final List<Logbook.Window> withoutAPool = new CopyOnWriteArrayList<>();

    Faults(
            Workload workload,
            List<Topic> topics,
            Premises premises,
            Producers producers,
            Footprints footprints,
            Clock clock) {
        this.workload = workload;
        this.topics = topics;
        this.live = topics.stream().filter(topic -> !topic.group.isIdle()).toList();
        this.premises = premises;
        this.producers = producers;
        this.footprints = footprints;
        this.clock = clock;
    }

    void deal(Workload.Fault fault) throws InterruptedException {
        switch (fault.kind) {
            case kill_pool -> killPool(fault);
            case freeze_pool -> freezePool(fault);
            case kill_broker -> killBroker(fault);
            case delete_topic -> deleteTopic();
            case flood_of_bad_records -> flood(fault);
        }
    }

    /** After each fault of a pool or a broker. */
    List<CatchUp> recoveries() {
        return List.copyOf(recoveries);
    }

    /** Whether a pool's fault may have held up this request. The other faults must hold up only their own tables. */
    boolean excuses(Logbook.Sample sample) {
        return withoutAPool.stream().anyMatch(window -> window.has(sample.atMs()));
    }

    private void killPool(Workload.Fault fault) throws InterruptedException {
        String name = Premises.POOL + 1;
        ProcessHandle pool = premises.product.process(name);
        strikePool("a pool was killed", fault, () -> footprints.kill(name), () -> {
            try {
                pool.onExit().join();
                premises.product.restart(name);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void freezePool(Workload.Fault fault) throws InterruptedException {
        long pid = premises.product.process(Premises.POOL + 1).pid();
        strikePool("a pool was frozen", fault, () -> Signals.freeze(pid), () -> Signals.thaw(pid));
    }

    private void strikePool(String what, Workload.Fault fault, Runnable strike, Runnable mend)
            throws InterruptedException {
        long fromMs = clock.nowMs();
        long began = System.nanoTime();
        strike.run();
        CompletableFuture<Void> mended =
                CompletableFuture.runAsync(mend, CompletableFuture.delayedExecutor(fault.seconds, TimeUnit.SECONDS));
        recoveries.add(catchUp(what, began, awake()));
        withoutAPool.add(new Logbook.Window(fromMs - UNDER_WAY_MS, clock.nowMs()));
        mended.join();
    }

    private void killBroker(Workload.Fault fault) throws InterruptedException {
        int last = workload.brokers - 1;
        KafkaBroker broker = premises.kafka.brokers().get(last);
        List<Topic> own = topics.stream()
                .filter(topic -> Founding.brokerOf(topic, workload) == last)
                .toList();
        own.forEach(topic -> topic.isStruck = true);
        broker.kill();
        Thread.sleep(fault.seconds * 1000L);
        broker.start();
        recoveries.add(catchUp(
                "a broker came back",
                System.nanoTime(),
                awake().stream().filter(topic -> topic.isStruck).toList()));
        own.forEach(topic -> topic.isStruck = false);
    }

    private void deleteTopic() {
        List<Topic> choice = awake();
        Topic topic = choice.get(choice.size() / 2);
        synchronized (topic) {
            topic.isDeleted = true;
        }
        premises.admin
                .deleteTopics(List.of(topic.name()))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private void flood(Workload.Fault fault) throws InterruptedException {
        Topic topic = live.stream()
                .filter(each -> each.setsAside && !each.isDeleted)
                .findFirst()
                .orElseThrow();
        topic.isStruck = true;
        long fromMs = clock.nowMs();
        for (int second = 1; second <= Math.max(1, fault.seconds); second++) {
            topic.flood(FLOOD_PER_S);
            IntStream.range(0, FLOOD_PER_S).forEach(any -> producers.send(topic, event -> {}));
            clock.sleepUntil(fromMs + second * 1000L);
        }
        recoveries.add(catchUp("a flood of bad records", System.nanoTime(), List.of(topic)));
        topic.isStruck = false;
    }

    private CatchUp catchUp(String after, long sinceNanos, List<Topic> of) throws InterruptedException {
        return CatchUp.of(after, sinceNanos, of, producers, premises.catalog, workload.patience());
    }

    private List<Topic> awake() {
        return live.stream()
                .filter(topic -> !topic.isDeleted && workload.pace(topic.group, clock.intoMeasurementMs()) > 0)
                .toList();
    }
}
