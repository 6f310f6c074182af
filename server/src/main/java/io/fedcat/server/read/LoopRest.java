package io.fedcat.server.read;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has an event loop sleep until its round has passed, and not on its sockets. Each request would otherwise wake it, which costs
 * the kernel a fifth of serving one, and takes the core from the threads that the round waits for.
 */
final class LoopRest {
    private final Executor loop;
    private final long longestNanos;
    private final BooleanSupplier awaitsRound;
    private boolean due;
    private volatile @Nullable Thread resting;

    /** @param awaitsRound it must be false by the time that {@link #end} is called */
    LoopRest(Executor loop, long longestNanos, BooleanSupplier awaitsRound) {
        this.loop = loop;
        this.longestNanos = longestNanos;
        this.awaitsRound = awaitsRound;
    }

    /** Only the loop may call it. It first reads the rest of what has arrived. */
    void beginSoon() {
        if (!due) {
            due = true;
            loop.execute(this::rest);
        }
    }

    /** The loop has replies to send, which must not wait behind a rest. Only the loop may call it. */
    void callOff() {
        due = false;
    }

    /** Any thread may call it. */
    void end() {
        LockSupport.unpark(resting);
    }

    private void rest() {
        resting = Thread.currentThread();
        if (due && awaitsRound.getAsBoolean()) {
            LockSupport.parkNanos(longestNanos);
        }
        resting = null;
        due = false;
    }
}
