package io.fedcat.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes standard error, and so the node's log, on a thread of its own. The log may be a file on a disk that hangs, or a
 * pipe that nobody reads, and no thread that logs may wait for that. Output is dropped once the buffer is full.
 */
public final class BackgroundLog extends OutputStream {
    private static final int MAX_BUFFERED_BYTES = 1 << 20;
    private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static volatile @Nullable BackgroundLog installed;

    private final PrintStream target;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private boolean writing;

    private BackgroundLog(PrintStream target) {
        this.target = target;
    }

    public static void install() {
        BackgroundLog log = new BackgroundLog(System.err);
        Thread writer = new Thread(log::copyForever, "fedcat-log");
        writer.setDaemon(true);
        writer.start();
        installed = log;
        System.setErr(new PrintStream(log, true, UTF_8));
        Runtime.getRuntime().addShutdownHook(new Thread(BackgroundLog::drain, "fedcat-log-drain"));
    }

    /** Gives the last lines of a process that is about to end a moment to be written. */
    public static void drain() {
        BackgroundLog log = installed;
        if (log != null) {
            log.awaitWritten();
        }
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int from, int count) {
        if (buffer.size() < MAX_BUFFERED_BYTES) {
            buffer.write(bytes, from, count);
            notifyAll();
        }
    }

    private void copyForever() {
        try {
            while (true) {
                byte[] bytes = take();
                target.write(bytes, 0, bytes.length);
                target.flush();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] take() throws InterruptedException {
        writing = false;
        notifyAll();
        while (buffer.size() == 0) {
            wait();
        }
        writing = true;
        byte[] bytes = buffer.toByteArray();
        buffer.reset();
        return bytes;
    }

    private synchronized void awaitWritten() {
        long untilNanos = System.nanoTime() + MAX_DRAIN_NANOS;
        try {
            while ((writing || buffer.size() > 0) && untilNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, untilNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
