package io.fedcat.harness.simulation.machine;

import java.io.File;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/** What simulated code gets in place of the JDK's clocks, randomness and threads. If a replay differs, something is missing here. */
public final class Replacements {
    private Replacements() {}

    @Replaces(System.class)
    public static long nanoTime() {
        return Machine.nanoTime();
    }

    @Replaces(System.class)
    public static long currentTimeMillis() {
        return now().toEpochMilli();
    }

    @Replaces(Instant.class)
    public static Instant now() {
        return Machine.wallTime();
    }

    @Replaces(InstantSource.class)
    public static InstantSource system() {
        return Replacements::now;
    }

    @Replaces(LockSupport.class)
    public static void parkNanos(long nanos) {
        Machine machine = Machine.ofThisThread();
        if (machine == null) {
            LockSupport.parkNanos(nanos);
        } else {
            machine.sleep(Duration.ofNanos(nanos));
        }
    }

    @Replaces(Thread.class)
    public static void sleep(long millis) {
        parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    @Replaces(UUID.class)
    public static UUID randomUUID() {
        RandomGenerator chance = chance();
        return new UUID((chance.nextLong() & ~0xF000L) | 0x4000L, (chance.nextLong() >>> 2) | Long.MIN_VALUE);
    }

    @Replaces(ThreadLocalRandom.class)
    public static int nextInt(ThreadLocalRandom unused) {
        return chance().nextInt();
    }

    @Replaces(ThreadLocalRandom.class)
    public static int nextInt(ThreadLocalRandom unused, int bound) {
        return chance().nextInt(bound);
    }

    @Replaces(ThreadLocalRandom.class)
    public static long nextLong(ThreadLocalRandom unused) {
        return chance().nextLong();
    }

    @Replaces(ThreadLocalRandom.class)
    public static long nextLong(ThreadLocalRandom unused, long bound) {
        return chance().nextLong(bound);
    }

    @Replaces(ThreadLocalRandom.class)
    public static long nextLong(ThreadLocalRandom unused, long least, long bound) {
        return chance().nextLong(least, bound);
    }

    @Replaces(Collections.class)
    public static void shuffle(List<?> list) {
        Collections.shuffle(list, new Random(chance().nextLong()));
    }

    @Replaces(Collectors.class)
    public static <T> Collector<T, ?, Set<T>> toSet() {
        return Collectors.toCollection(LinkedHashSet::new);
    }

    @Replaces(Math.class)
    public static double random() {
        return chance().nextDouble();
    }

    @Replaces(Executors.class)
    public static ExecutorService newCachedThreadPool(ThreadFactory unused) {
        return new DirectExecutor();
    }

    @Replaces(Executors.class)
    public static ExecutorService newSingleThreadExecutor(ThreadFactory unused) {
        return new DirectExecutor();
    }

    @Replaces(Executors.class)
    public static ExecutorService newFixedThreadPool(int unusedThreads, ThreadFactory unused) {
        return new DirectExecutor();
    }

    @Replaces(CompletableFuture.class)
    public static <T> CompletableFuture<T> supplyAsync(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Runnable::run);
    }

    @Replaces(CompletableFuture.class)
    public static CompletableFuture<Void> runAsync(Runnable work) {
        return CompletableFuture.runAsync(work, Runnable::run);
    }

    /** Watchdogs never look, since no simulated store hangs. */
    @Replaces(ScheduledThreadPoolExecutor.class)
    public static ScheduledFuture<?> scheduleWithFixedDelay(
            ScheduledThreadPoolExecutor timer,
            Runnable unusedTask,
            long unusedFirst,
            long unusedDelay,
            TimeUnit unused) {
        return timer.schedule(() -> {}, 0, TimeUnit.SECONDS);
    }

    /** Nor does a long read get a pin of its own, which it must be able to do without. */
    @Replaces(ScheduledThreadPoolExecutor.class)
    public static ScheduledFuture<?> schedule(
            ScheduledThreadPoolExecutor timer, Runnable unusedTask, long unusedDelay, TimeUnit unused) {
        return timer.schedule(() -> {}, 0, TimeUnit.SECONDS);
    }

    /** The simulated processes share one JVM, and a frozen one must not hold the others' permits. */
    @Replaces(Semaphore.class)
    public static boolean tryAcquire(Semaphore unused, long unusedTimeout, TimeUnit unusedUnit) {
        return true;
    }

    @Replaces(Runtime.class)
    public static int availableProcessors(Runtime unused) {
        return 2;
    }

    @Replaces(Runtime.class)
    public static long maxMemory(Runtime unused) {
        return 1L << 30;
    }

    @Replaces(File.class)
    public static long getUsableSpace(File unused) {
        return 1L << 40;
    }

    /** A class is set up once in a JVM, so its draws must not be taken from whichever history came first. */
    static RandomGenerator chance() {
        Machine machine = Machine.ofThisThread();
        return machine == null
                        || StackWalker.getInstance()
                                .walk(frames -> frames.anyMatch(
                                        frame -> frame.getMethodName().equals("<clinit>")))
                ? ThreadLocalRandom.current()
                : machine.chance();
    }
}
