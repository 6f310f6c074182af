package io.fedcat.catalog.snapshot;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteWriter;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/**
 * Writes a snapshot as frames: a length, some whole items, and a checksum of everything so far. So memory holds one
 * frame at a time, and a reader decodes nothing that it has not checked. An empty frame marks the end.
 */
public final class FrameWriter {
    private static final int FRAME_BYTES = 64 << 10;

    private final DataOutputStream stream;
    private final CRC32C checksum = new CRC32C();
    private final FormatLevel level;
    private final ByteWriter frame;
    private long written;

    public FrameWriter(OutputStream stream) {
        this(stream, FormatLevel.NEWEST);
    }

    public FrameWriter(OutputStream stream, FormatLevel level) {
        this.stream = new DataOutputStream(stream);
        this.level = level;
        this.frame = new ByteWriter().at(level);
    }

    /** See {@link ByteWriter#level}. */
    public FormatLevel level() {
        return level;
    }

    /** Where to write the next item, which must not be empty. */
    public ByteWriter item() throws IOException {
        if (frame.size() >= FRAME_BYTES) {
            endFrame();
        }
        return frame;
    }

    public <T> void items(Collection<T> items, BiConsumer<ByteWriter, T> encoder) throws IOException {
        item().number(items.size());
        for (T each : items) {
            encoder.accept(item(), each);
        }
    }

    /** How many bytes the items so far take. */
    public long size() {
        return written + frame.size();
    }

    /** @return the checksum of all the items */
    public int finish() throws IOException {
        if (frame.size() > 0) {
            endFrame();
        }
        endFrame();
        stream.flush();
        return (int) checksum.getValue();
    }

    private void endFrame() throws IOException {
        checksum.update(frame.array(), 0, frame.size());
        stream.writeInt(frame.size());
        stream.write(frame.array(), 0, frame.size());
        stream.writeInt((int) checksum.getValue());
        written += frame.size();
        frame.clear().at(level);
    }
}
