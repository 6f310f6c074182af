package io.fedcat.engines.flight.link;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A runner's sign of life, on its standard output. A process that is stopped or stuck still exists, but sends none. */
public final class Heartbeat {
    private static final Duration INTERVAL = Duration.ofMillis(500);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(15);

    private final InputStream beats;

    private Duration silence = Duration.ZERO;

    /** Listens to a runner. */
    public Heartbeat(Process runner) {
        beats = runner.getInputStream();
    }

    /** Beats for as long as this process runs. */
    public static void start() {
        Thread thread = new Thread(Heartbeat::send, "sql-heartbeat");
        thread.setDaemon(true);
        thread.start();
    }

    private static void send() {
        while (true) {
            System.out.write('\n');
            System.out.flush();
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
    }

    /** @param waited how long the caller meant to wait since it last asked. No clock is read, so the server's own pauses do not count. */
    public boolean hasStopped(Duration waited) throws IOException {
        if (beats.readNBytes(beats.available()).length > 0) {

            silence = Duration.ZERO;
        } else {
            silence = silence.plus(waited);
        }
        return silence.compareTo(LONGEST_SILENCE) > 0;
    }
}
