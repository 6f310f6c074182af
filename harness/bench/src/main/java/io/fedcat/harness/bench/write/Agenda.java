package io.fedcat.harness.bench.write;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.subject.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;

/** One thread's writers' steps. Those of one millisecond share a timer, since a loop is slow with a million. None runs early. */
final class Agenda {
    private static final long SLOT_NANOS = 1_000_000;
    private static final ThreadLocal<Agenda> OWN = ThreadLocal.withInitial(Agenda::new);

    private final ScheduledExecutorService loop = Session.currentLoop();
    private final Thread thread = Thread.currentThread();
    private final Map<Long, Slot> slots = new HashMap<>();

    private final class Slot implements Runnable {
        private final List<Runnable> steps = new ArrayList<>(2);
        private long dueNanos;

        Slot(long dueNanos) {
            this.dueNanos = dueNanos;
        }

        void await() {
            var unused = loop.schedule(this, dueNanos - System.nanoTime(), NANOSECONDS);
        }

        @Override
        public void run() {
            if (dueNanos > System.nanoTime()) {
                await();
            } else {
                slots.remove(dueNanos / SLOT_NANOS);
                steps.forEach(Runnable::run);
            }
        }
    }

    private Agenda() {}

    static Agenda ofThisThread() {
        return OWN.get();
    }

    /** Any thread may call it. */
    void after(long delayNanos, Runnable step) {
        if (delayNanos < SLOT_NANOS || !thread.equals(Thread.currentThread())) {
            var unused = loop.schedule(step, delayNanos, NANOSECONDS);
            return;
        }
        long dueNanos = System.nanoTime() + delayNanos;
        Slot slot = slots.computeIfAbsent(dueNanos / SLOT_NANOS, number -> new Slot(dueNanos));
        if (slot.steps.isEmpty()) {
            slot.await();
        }
        slot.dueNanos = Math.max(slot.dueNanos, dueNanos);
        slot.steps.add(step);
    }
}
