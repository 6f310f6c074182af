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

    /** Where to write the next frame. Only the loop may call it. */
    public ByteWriter next() {
        if (gathered == null) {
            ByteWriter out = new ByteWriter();
            gathered = out;
            loop.execute(() -> {
                gathered = null;
                connection.accept(out.toArray());
            });
        }
        return gathered;
    }

    public int size() {
        return gathered == null ? 0 : gathered.size();
    }
}
