package io.fedcat.model.stream;

import io.fedcat.model.codec.ByteWriter;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers the frames that one turn of an event loop writes to a connection, so that they share a system call. */
public final class Outbox {
    /** A buffer that has grown beyond this is not kept for the next frame. */
    private static final int MAX_KEPT_BYTES = 1 << 20;

    /** Gathering more would save little, and thousands of connections may be gathering in the same turn. */
    private static final int MAX_GATHERED_BYTES = 32 << 10;

    private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    private final Executor loop;
    private final Consumer<ByteWriter> connection;
    private @Nullable ByteWriter gathered;

    /** @param connection must copy what it is given before it does anything else */
    public Outbox(Executor loop, Consumer<ByteWriter> connection) {
        this.loop = loop;
        this.connection = connection;
    }

    /**
     * Only the loop may call it.
     *
     * @param alone whether no other frame is likely to follow in this turn, so that waiting for one would gain nothing
     */
    public void send(Consumer<ByteWriter> frame, boolean alone) {
        if (gathered == null && alone) {
            sendAtOnce(frame);
            return;
        }
        ByteWriter out = gathered == null ? new ByteWriter() : gathered;
        frame.accept(out);
        if (gathered == null) {
            gathered = out;
            loop.execute(this::flush);
        }
        if (out.size() >= MAX_GATHERED_BYTES) {
            flush();
        }
    }

    /** Sends what has been gathered, without waiting for the end of the turn. */
    public void flush() {
        ByteWriter out = gathered;
        gathered = null;
        if (out != null) {
            connection.accept(out);
        }
    }

    private void sendAtOnce(Consumer<ByteWriter> frame) {
        ByteWriter out = SCRATCH.get().clear();
        try {
            frame.accept(out);
        } finally {
            if (out.array().length > MAX_KEPT_BYTES) {
                SCRATCH.remove();
            }
        }
        connection.accept(out);
    }
}
