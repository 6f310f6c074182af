package io.fedcat.engines.flight.server;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one call holds of its principal's {@link Admission.Share}. It begins in the quick lane, unless it is a statement, and may move to the long one. */
final class Slots implements Admission.Held {
    private final Admission.Share share;
    private Admission.Held held = () -> {};
    private boolean isLong;

    /** The thread that waits for a slot. */
    private @Nullable Thread waiting;

    private boolean isStopped;

    Slots(Admission.Share share) {
        this.share = share;
    }

    synchronized boolean isLong() {
        return isLong;
    }

    void awaitQuick() {
        await(share::awaitQuickSlot, false);
    }

    void awaitListing() {
        await(share::awaitSlotOfListing, false);
    }

    void awaitStatement() {
        await(share::awaitSlotOfStatement, true);
    }

    void awaitLong() {
        if (!isLong()) {
            await(share::awaitSlot, true);
        }
    }

    /** Returns whether it is in the long lane now. Any thread may call this. */
    synchronized boolean tryLong() {
        if (!isLong && !isStopped && waiting == null) {
            share.trySlot().ifPresent(slot -> hold(slot, true));
        }
        return isLong;
    }

    /** Ends a wait, now or later. Any thread may call this. */
    synchronized void stop() {
        isStopped = true;
        if (waiting != null) {
            waiting.interrupt();
        }
    }

    @Override
    public synchronized void close() {
        isStopped = true;
        hold(() -> {}, isLong);
    }

    private void await(Supplier<Admission.Held> slot, boolean inLongLane) {
        synchronized (this) {
            hold(() -> {}, false);
            waiting = Thread.currentThread();
            if (isStopped) {
                waiting.interrupt();
            }
        }
        try {
            hold(slot.get(), inLongLane);
        } finally {
            synchronized (this) {
                waiting = null;
                // An interrupt that came too late would close the link.
                Thread.interrupted();
            }
        }
    }

    private synchronized void hold(Admission.Held slot, boolean inLongLane) {
        held.close();
        held = slot;
        isLong = inLongLane;
    }
}
