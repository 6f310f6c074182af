package io.fedcat.acceptance.support;

import io.fedcat.local.LocalNode;
import io.fedcat.local.Signals;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Until it is closed, lets a node run only in short turns, as a container's limit or a crowded host does. */
public final class Famine implements AutoCloseable {
    private static final String IN_TURNS = "while kill -STOP $0; do sleep $1; kill -CONT $0; sleep $2; done";

    private final long pid;
    private final Process turns;

    public Famine(LocalNode node, int stoppedMs, int runningMs) {
        pid = node.pid();
        try {
            turns = new ProcessBuilder("sh", "-c", IN_TURNS, "" + pid, "" + stoppedMs / 1e3, "" + runningMs / 1e3)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        turns.destroyForcibly().onExit().join();
        Signals.thaw(pid);
    }
}
