package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ScheduledExecutorService;

/**
 * Back-pressure on a call stream whose writes this node rejects. An accepted write holds its place in the stream's window
 * until it is decided, but a rejected one is answered at once, so a client could send those as fast as the event loop
 * reads. Each therefore stops the reading of its stream for about a hundred times as long as it took to handle.
 */
final class RejectionPause {
    private static final int BYTES_PER_MS = 16 << 10;

    private final ScheduledExecutorService loop;
    private final Runnable onChange;
    private long owedMs;
    private boolean paused;

    /** @param onChange is called on the loop when {@link #isPaused} may have changed */
    RejectionPause(ScheduledExecutorService loop, Runnable onChange) {
        this.loop = loop;
        this.onChange = onChange;
    }

    boolean isPaused() {
        return paused;
    }

    void rejected(int frameBytes) {
        owedMs += 1 + frameBytes / BYTES_PER_MS;
        if (!paused) {
            pauseForWhatIsOwed();
        }
    }

    private void pauseForWhatIsOwed() {
        paused = owedMs > 0;
        if (paused) {
            var unused = loop.schedule(this::pauseForWhatIsOwed, owedMs, MILLISECONDS);
            owedMs = 0;
        }
        onChange.run();
    }
}
