package io.fedcat.model.stream;

import io.fedcat.model.codec.ByteWriter;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers the frames that one turn of an event loop writes to a connection, so that they share a system call. */
public final class Outbox {
    /** A buffer that has grown beyond this is not kept for the next frame. */
    private static final int MOST_KEPT_BYTES = 1 << 20;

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
        if (gathered != null) {
            frame.accept(gathered);
        } else if (alone) {
            sendAtOnce(frame);
        } else {
            ByteWriter out = new ByteWriter();
            frame.accept(out);
            gathered = out;
            loop.execute(() -> {
                gathered = null;
                connection.accept(out);
            });
        }
    }

    public int size() {
        return gathered == null ? 0 : gathered.size();
    }

    private void sendAtOnce(Consumer<ByteWriter> frame) {
        ByteWriter out = SCRATCH.get().clear();
        frame.accept(out);
        if (out.size() > MOST_KEPT_BYTES) {
            SCRATCH.remove();
        }
        connection.accept(out);
    }
}
