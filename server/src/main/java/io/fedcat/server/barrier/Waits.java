package io.fedcat.server.barrier;

import java.util.Arrays;
import org.slf4j.LoggerFactory;

/** A trial: logs where the requests of one kind of lobby spend their time. */
final class Waits {
    private static final String[] STAGES = {"start", "round", "apply", "wake", "all"};
    private static final int MOST = 100_000;

    static final Waits CUTS = new Waits("cuts");
    static final Waits PULLS = new Waits("pulls");

    private final String name;
    private long[][] nanos = new long[STAGES.length][MOST];
    private int count;
    private long sinceNanos = System.nanoTime();

    private Waits(String name) {
        this.name = name;
    }

    synchronized void add(long arrived, long started, long confirmed, long passed) {
        long now = System.nanoTime();
        long begun = Math.max(arrived, started);
        if (count < MOST) {
            nanos[0][count] = begun - arrived;
            nanos[1][count] = confirmed - begun;
            nanos[2][count] = passed - confirmed;
            nanos[3][count] = now - passed;
            nanos[4][count++] = now - arrived;
        }
        if (now - sinceNanos > 10_000_000_000L) {
            long[][] full = nanos;
            int size = count;
            nanos = new long[STAGES.length][MOST];
            count = 0;
            sinceNanos = now;
            new Thread(() -> log(full, size)).start();
        }
    }

    private void log(long[][] full, int size) {
        StringBuilder line = new StringBuilder("WAITS " + name + " n=" + size);
        for (int i = 0; i < STAGES.length; i++) {
            Arrays.sort(full[i], 0, size);
            line.append(" %s %.1f/%.1f".formatted(STAGES[i], full[i][size / 2] / 1e6, full[i][size * 99 / 100] / 1e6));
        }
        LoggerFactory.getLogger(Waits.class).info("{}", line);
    }
}
