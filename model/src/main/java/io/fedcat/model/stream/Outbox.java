package io.fedcat.model.stream;

import io.fedcat.model.codec.ByteWriter;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers the frames that one turn of an event loop writes to a connection, so that they share a system call. */
public final class Outbox {
    private final Executor loop;
    private final Consumer<byte[]> connection;
    private @Nullable ByteWriter gathered;

    public Outbox(Executor loop, Consumer<byte[]> connection) {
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
            return;
        }
        ByteWriter out = new ByteWriter(64);
        frame.accept(out);
        if (alone) {
            connection.accept(out.toArray());
        } else {
            gathered = out;
            loop.execute(() -> {
                gathered = null;
                connection.accept(out.toArray());
            });
        }
    }

    public int size() {
        return gathered == null ? 0 : gathered.size();
    }
}
