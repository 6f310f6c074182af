package io.fedcat.catalog.snapshot;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Adds parts to the snapshot that is being written. */
public final class PartWriter {
    /** The node's side of it. */
    public interface Sink {
        /** Whether the snapshot before still has this part, so that the new one can share it. */
        boolean has(String name);

        /** Closing the stream ends the part. */
        OutputStream create(String name) throws IOException;
    }

    private final Sink sink;
    private final FormatLevel level;
    private long lastNumber;

    /** @param lastNumber in the name of any part that may be shared */
    public PartWriter(Sink sink, FormatLevel level, long lastNumber) {
        this.sink = sink;
        this.level = level;
        this.lastNumber = lastNumber;
    }

    public boolean canShare(Part part) {
        return sink.has(part.name());
    }

    public <T> Part write(String kind, Collection<T> items, BiConsumer<ByteWriter, T> encoder) throws IOException {
        String name = kind + "-" + ++lastNumber;
        try (OutputStream stream = sink.create(name)) {
            FrameWriter out = new FrameWriter(stream, level);
            out.items(items, encoder);
            return new Part(name, out.size(), out.finish());
        }
    }

    public long lastNumber() {
        return lastNumber;
    }
}
