package io.fedcat.stores.hold;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Runs processes one at a time, and lets a seed choose who goes on, or is killed, at each {@link #step}. */
final class Turns {
    /** Ends a process's present piece of work, as a kill would. No handler of the product's catches it. */
    static final class Kill extends Error {}

    private final Random dice;
    private final List<Semaphore> alive = new ArrayList<>();
    private final Semaphore ended = new Semaphore(0);
    private @Nullable Semaphore running;
    private @Nullable Throwable failure;
    private int switchOneIn = 1;

    Turns(Random dice) {
        this.dice = dice;
    }

    void run(List<Runnable> processes) {
        // Short turns find tight races, and long ones a process that is frozen meanwhile.
        switchOneIn = 1 << dice.nextInt(6);
        for (Runnable process : processes) {
            Semaphore turn = new Semaphore(0);
            alive.add(turn);
            new Thread(() -> {
                        turn.acquireUninterruptibly();
                        try {
                            process.run();
                        } catch (RuntimeException | Error e) {
                            failure = failure == null ? e : failure;
                        }
                        alive.remove(turn);
                        passOn();
                    })
                    .start();
        }
        passOn();
        ended.acquireUninterruptibly();
        if (failure != null) {
            throw new AssertionError(failure);
        }
    }

    /** It does nothing outside {@link #run}. */
    void step() {
        Semaphore own = running;
        if (own == null) {
            return;
        }
        if (dice.nextInt(switchOneIn) == 0) {
            passOn();
            own.acquireUninterruptibly();
        }
        if (dice.nextInt(150) == 0) {
            throw new Kill();
        }
    }

    private void passOn() {
        running = alive.isEmpty() ? null : alive.get(dice.nextInt(alive.size()));
        (running == null ? ended : running).release();
    }
}
