package io.fedcat.workers.turn;

import io.fedcat.stores.StoreAnswers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The signs that one thread gets on with its work. They count for every turn that it holds. */
public final class Activity {
    /** A thread that only wakes to try again computes for far less than this part of the time. */
    private static final double BUSY_ABOVE = 0.02;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<Activity> OF_THREAD = ThreadLocal.withInitial(Activity::new);

    private final long threadId = Thread.currentThread().getId();
    private final AtomicLong steps = new AtomicLong();
    private final StoreAnswers answers = StoreAnswers.ofThisThread();
    private volatile boolean excused;

    /** What a thread had done by some moment. */
    record Sample(long atNanos, long steps, long cpuNanos, boolean excused) {
        boolean showsProgressSince(Sample earlier) {
            return excused
                    || steps != earlier.steps
                    || (double) (cpuNanos - earlier.cpuNanos) > BUSY_ABOVE * (double) (atNanos - earlier.atNanos);
        }
    }

    private Activity() {}

    public static Activity ofThisThread() {
        return OF_THREAD.get();
    }

    /** Makes a call to the catalog. Such a wait is bounded, and no successor would fare better. */
    static <T> T excusing(Supplier<T> call) {
        Activity activity = ofThisThread();
        activity.excused = true;
        try {
            return call.get();
        } finally {
            activity.excused = false;
            activity.step();
        }
    }

    public void step() {
        steps.incrementAndGet();
    }

    Sample sample() {
        return new Sample(
                System.nanoTime(), steps.get() + answers.count(), THREADS.getThreadCpuTime(threadId), excused);
    }
}
