package io.fedcat.harness.simulation.machine;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The clock and the scheduler of one history. One process runs at a time, and the dice say which, for how long, and what befalls it. */
public final class Machine {
    /** Later than any real time, so that the stores' files are never from the future. */
    private static final Instant EPOCH = Instant.parse("2100-01-01T00:00:00Z");

    private static final long NANOS_PER_POINT = 200_000;
    private static final Duration SHORT_SLEEP = Duration.ofMillis(100);
    private static final long LONGEST_REAL_TURN_SECONDS = 300;
    private static final ThreadLocal<@Nullable Machine> OF_THREAD = new ThreadLocal<>();

    /** Static, since a class may keep a reading from one history to the next. */
    private static volatile long nowNanos;

    private static volatile long beganAtNanos;

    private record Timer(long dueAtNanos, @Nullable SimulatedProcess owner, Runnable task) {}

    private final long seed;
    private final Dice dice;
    private final Trace trace;
    private final int pointsPerTurn;
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final List<Timer> timers = new ArrayList<>();
    private final Semaphore schedulersTurn = new Semaphore(0);
    private @Nullable SimulatedProcess running;
    private @Nullable Throwable failure;
    private RandomGenerator chance;
    private long points;
    private int started;
    private boolean quiet;

    /** The calling thread becomes its scheduler. */
    public Machine(long seed, Dice dice, Trace trace) {
        this.seed = seed;
        this.dice = dice;
        this.trace = trace;
        this.pointsPerTurn = dice.oneOf(3, 10, 40);
        this.chance = new SplittableRandom(seed);
        begin(this);
    }

    private static void begin(Machine machine) {
        beganAtNanos = nowNanos;
        OF_THREAD.set(machine);
    }

    /** Null on the threads of libraries. */
    static @Nullable Machine ofThisThread() {
        return OF_THREAD.get();
    }

    public static long nanoTime() {
        return nowNanos;
    }

    static Instant wallTime() {
        return EPOCH.plusNanos(nowNanos - beganAtNanos);
    }

    private static void advanceTo(long nanos) {
        nowNanos = Math.max(nowNanos, nanos);
    }

    /** The simulated code's own randomness. It begins anew at each point, so a draw more or less changes no later one. */
    RandomGenerator chance() {
        return chance;
    }

    /** The process whose turn it is, if any. */
    public @Nullable SimulatedProcess running() {
        return running;
    }

    /** Adds a line to the trace. */
    public void log(String what) {
        trace.add("%s ms %s%s"
                .formatted(
                        TimeUnit.NANOSECONDS.toMillis(nowNanos - beganAtNanos),
                        running == null ? "" : running + ": ",
                        what));
    }

    /** Ends the history once the present turn is over. Simulated code might swallow an exception. */
    public void fail(Throwable why) {
        failure = failure == null ? why : failure;
    }

    /** Does work of the simulation's own, during which there are no points and no faults. */
    public <T> T quietly(Supplier<T> work) {
        boolean was = quiet;
        quiet = true;
        try {
            return work.get();
        } finally {
            quiet = was;
        }
    }

    public void quietly(Runnable work) {
        quietly(() -> {
            work.run();
            return true;
        });
    }

    /** @param fate what may befall it */
    public SimulatedProcess start(String kind, @Nullable Fault fate, Runnable body) {
        SimulatedProcess process = new SimulatedProcess(kind + "-" + ++started);
        process.fate = fate;
        process.odds = fate == Fault.LOST_MESSAGE ? dice.oneOf(2, 5) : dice.oneOf(20, 80, 400);
        processes.add(process);
        Thread thread = new Thread(() -> live(process, body), process.toString());
        thread.setDaemon(true);
        thread.start();
        return process;
    }

    private void live(SimulatedProcess process, Runnable body) {
        OF_THREAD.set(this);
        process.turn.acquireUninterruptibly();
        try {
            requireAlive(process);
            body.run();
        } catch (RuntimeException | Error e) {
            if (!process.killed) {
                fail(e);
            }
        } finally {
            process.ended = true;
            schedulersTurn.release();
        }
    }

    /** Returns whether the call at this point is to fail. */
    public boolean reach(Point point, String where) {
        SimulatedProcess process = running;
        if (process == null || quiet) {
            return false;
        }
        requireAlive(process);
        advanceTo(nowNanos + NANOS_PER_POINT);
        chance = new SplittableRandom(Long.rotateLeft(seed, 32) + ++points);
        trace.cover(where);
        int odds = switch (point) {
            case BRINK -> 2;
            // The few calls to the catalog would be lost among the many to the stores.
            case CATALOG -> process.odds / 4;
            case STORE, DISK, TRANSACTION -> process.odds;
        };
        if (deals(Fault.CRASH, odds, where)) {
            process.killed = true;
            requireAlive(process);
        }
        // Whoever waits for SQLite's lock does so in real time.
        if (point != Point.TRANSACTION) {
            process.renewsWhileFrozen = deals(Fault.STALL, odds, where);
            if (process.renewsWhileFrozen || deals(Fault.FREEZE, odds, where)) {
                process.frozenForSteps = dice.between(2, 20);
                yieldTurn(process);
            } else if (dice.oneIn(pointsPerTurn)) {
                yieldTurn(process);
            }
        }
        return point != Point.CATALOG && point != Point.BRINK && deals(Fault.STORE_FAILURE, odds, where);
    }

    /** Whether the running process is to lose a message now. */
    boolean losesMessage(String which) {
        return mayBeHarmed() && deals(Fault.LOST_MESSAGE, requireNonNull(running).odds, which);
    }

    boolean mayBeHarmed() {
        return running != null && running.fate != null && !quiet;
    }

    private boolean deals(Fault fault, int odds, String where) {
        SimulatedProcess process = requireNonNull(running);
        if (process.fate != fault || !dice.oneIn(odds)) {
            return false;
        }
        process.harmed = true;
        process.metFailure |= fault == Fault.STORE_FAILURE;
        process.fate = dice.oneIn(2) ? null : fault;
        log(fault + " " + where);
        trace.count(fault.toString());
        return true;
    }

    /** Throws if the running process has crashed. */
    public void requireAlive() {
        requireAlive(requireNonNull(running));
    }

    private static void requireAlive(SimulatedProcess process) {
        if (process.killed) {
            throw new SimulatedProcess.Killed();
        }
    }

    /** For the running process. */
    public void sleep(Duration time) {
        SimulatedProcess process = running;
        if (process == null || quiet) {
            advanceTo(nowNanos + time.toNanos());
            return;
        }
        requireAlive(process);
        process.wakesAtNanos = nowNanos + time.toNanos();
        yieldTurn(process);
    }

    private void yieldTurn(SimulatedProcess process) {
        schedulersTurn.release();
        process.turn.acquireUninterruptibly();
        requireAlive(process);
    }

    /** @param owner the task waits while it is frozen, and ends with it */
    void schedule(Duration delay, @Nullable SimulatedProcess owner, Runnable task) {
        timers.add(new Timer(nowNanos + delay.toNanos(), owner, task));
    }

    /** Gives a few turns, which mostly leave their processes half-way. */
    public void runTurns(int turns) {
        int[] left = {turns};
        run(nowNanos + SHORT_SLEEP.toNanos(), () -> left[0]-- > 0);
    }

    public void runFor(Duration time) {
        long endNanos = nowNanos + time.toNanos();
        run(endNanos, () -> true);
        advanceTo(endNanos);
    }

    /** Runs all processes until that one has ended. It must not be in danger of freezing. */
    public void runUntilEnded(SimulatedProcess process) {
        run(Long.MAX_VALUE, () -> !process.ended);
    }

    /** Runs until all have ended but the frozen. */
    public void runAll() {
        run(Long.MAX_VALUE, () -> processes.stream().anyMatch(process -> process.frozenForSteps == 0));
    }

    /** Brings the frozen a step closer to their thaw. */
    public void endStep() {
        for (SimulatedProcess process : processes) {
            if (process.frozenForSteps > 0 && --process.frozenForSteps == 0) {
                log(process + " thaws");
            }
        }
    }

    /** Lets the claims of the stalled expire too. */
    public void freezeTheStalled() {
        processes.forEach(process -> process.renewsWhileFrozen = false);
    }

    /** Thaws the frozen, and spares all that are running any further fault. */
    public void calm() {
        for (SimulatedProcess process : processes) {
            process.fate = null;
            process.frozenForSteps = 0;
        }
    }

    /** Also drops the requests that are under way. */
    public void killAll() {
        for (SimulatedProcess process : List.copyOf(processes)) {
            process.killed = true;
            giveTurn(process);
        }
        timers.clear();
    }

    public int liveProcesses() {
        return processes.size();
    }

    private void run(long untilNanos, BooleanSupplier goOn) {
        while (true) {
            if (failure != null) {
                throw failure instanceof AssertionError violation ? violation : new AssertionError(failure);
            }
            if (nowNanos >= untilNanos || !goOn.getAsBoolean()) {
                return;
            }
            timers.removeIf(timer -> timer.owner != null && (timer.owner.ended || timer.owner.killed));
            Timer first = timers.stream()
                    .filter(timer ->
                            timer.owner == null || timer.owner.frozenForSteps == 0 || timer.owner.renewsWhileFrozen)
                    .min(Comparator.comparingLong(Timer::dueAtNanos))
                    .orElse(null);
            List<SimulatedProcess> unfrozen =
                    processes.stream().filter(each -> each.frozenForSteps == 0).toList();
            List<SimulatedProcess> awake = unfrozen.stream()
                    .filter(each -> each.wakesAtNanos <= nowNanos)
                    .toList();
            if (first != null && first.dueAtNanos <= nowNanos) {
                timers.remove(first);
                first.task.run();
            } else if (!awake.isEmpty()) {
                giveTurn(dice.pick(awake));
            } else {
                long nextNanos = unfrozen.stream()
                        .mapToLong(each -> each.wakesAtNanos)
                        .reduce(first == null ? Long.MAX_VALUE : first.dueAtNanos, Math::min);
                if (nextNanos >= untilNanos) {
                    return;
                }
                advanceTo(nextNanos);
            }
        }
    }

    private void giveTurn(SimulatedProcess process) {
        running = process;
        process.turn.release();
        try {
            if (!schedulersTurn.tryAcquire(LONGEST_REAL_TURN_SECONDS, TimeUnit.SECONDS)) {
                throw new IllegalStateException(process + " hangs. It may wait for a lock that another process holds");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
        running = null;
        if (process.ended) {
            processes.remove(process);
        }
    }
}
