package io.fedcat.acceptance.api;

import static io.fedcat.acceptance.support.Checks.eventually;

import io.fedcat.local.LocalNode;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps a node busy with up to 20,000 cuts a second. They are pipelined and name no table, so even a slow machine keeps up. */
public final class BusyReaders implements AutoCloseable {
    private static final int AT_ONCE = 1000;

    private final RawStream stream;
    private final AtomicInteger rounds = new AtomicInteger();

    /** Returns once the node has had time to notice. */
    public BusyReaders(LocalNode node) throws IOException {
        stream = RawStream.open(node);
        Thread reader = new Thread(this::read, "busy-readers");
        reader.setDaemon(true);
        reader.start();
        eventually("readers have been busy for a while").until(() -> rounds.get() >= 30);
    }

    private void read() {
        try {
            while (true) {
                for (int id = 0; id < AT_ONCE; id++) {
                    stream.send(id, StreamRequest.Kind.CUT, Wanted.encode(List.of()));
                }
                for (int replies = 0; replies < AT_ONCE; replies++) {
                    stream.receive();
                }
                rounds.incrementAndGet();
                Thread.sleep(50);
            }
        } catch (IOException | InterruptedException closed) {
            // The test has ended.
        }
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }
}
