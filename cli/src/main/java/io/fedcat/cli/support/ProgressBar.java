package io.fedcat.cli.support;

import java.io.PrintWriter;
import java.time.Duration;

/** Shows how far a long command has come: as one line that is redrawn on a terminal, and otherwise as a line now and then. */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 30;
    private static final int LINE_LENGTH = 70;

    private final PrintWriter out;
    private final boolean redraws;
    private final long betweenNanos;
    private final long startedAt = System.nanoTime();
    private long shownAt = startedAt;
    /** A resumed command does not begin at 0. */
    private double firstShare = -1;

    private long firstAt;

    @SuppressWarnings("SystemConsoleNull") // The launcher has later JDKs give null too.
    public ProgressBar(PrintWriter out) {
        this(out, System.console() != null, Duration.ofMillis(System.console() != null ? 100 : 2000));
    }

    ProgressBar(PrintWriter out, boolean redraws, Duration between) {
        this.out = out;
        this.redraws = redraws;
        this.betweenNanos = between.toNanos();
    }

    /** @param share from 0 to 1 */
    public synchronized void show(double share) {
        long now = System.nanoTime();
        if (firstShare < 0) {
            firstShare = share;
            firstAt = now;
        }
        if (now - shownAt < betweenNanos || share <= firstShare) {
            return;
        }
        shownAt = now;
        int filled = (int) Math.min(WIDTH, share * WIDTH);
        long millisLeft = (long) ((double) (now - firstAt) / 1e6 * (1 - share) / (share - firstShare));
        String line = "[%s%s] %s%%, about %s left"
                .formatted(
                        "#".repeat(filled),
                        "-".repeat(WIDTH - filled),
                        (int) (100 * share),
                        Text.duration(Math.max(1000, millisLeft)));
        out.print(
                redraws
                        ? "\r" + line + " ".repeat(Math.max(0, LINE_LENGTH - line.length()))
                        : line + System.lineSeparator());
        out.flush();
    }

    @Override
    public synchronized void close() {
        if (redraws && shownAt != startedAt) {
            out.print("\r" + " ".repeat(LINE_LENGTH) + "\r");
            out.flush();
        }
    }
}
