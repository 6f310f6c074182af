package io.fedcat.catalog.snapshot;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Reads what a {@link FrameWriter} wrote. */
public final class FrameReader {
    private static final int MAX_TRUSTED_LENGTH = 1 << 20;

    private final DataInputStream stream;
    private final CRC32C checksum = new CRC32C();
    private ByteReader frame = new ByteReader(new byte[0]);
    private FormatLevel level = FormatLevel.NEWEST;

    public FrameReader(InputStream stream) {
        this.stream = new DataInputStream(stream);
    }

    /** Where to read the next item. */
    public ByteReader item() throws IOException {
        if (frame.remaining() == 0) {
            frame = new ByteReader(nextFrame());
        }
        return frame.at(level);
    }

    /** Says at which level the remaining items were written. */
    public void useLevel(FormatLevel written) {
        level = written;
    }

    /** See {@link ByteReader#level}. */
    public FormatLevel level() {
        return level;
    }

    public <T> List<T> items(Function<ByteReader, T> decoder) throws IOException {
        List<T> items = new ArrayList<>();
        for (long left = item().number(); left > 0; left--) {
            items.add(decoder.apply(item()));
        }
        return items;
    }

    /** @return the checksum of all the items */
    public int finish() throws IOException {
        BrokenInvariant.unless(item().remaining() == 0, "nothing after the last item", "the snapshot");
        return (int) checksum.getValue();
    }

    private byte[] nextFrame() throws IOException {
        try {
            int length = stream.readInt();
            BrokenInvariant.unless(length >= 0, "the length of a frame", "the snapshot");
            byte[] bytes = read(length);
            checksum.update(bytes);
            BrokenInvariant.unless(
                    stream.readInt() == (int) checksum.getValue(), "a matching checksum", "the snapshot");
            return bytes;
        } catch (EOFException e) {
            throw new BrokenInvariant("the snapshot ends early", e);
        }
    }

    private byte[] read(int length) throws IOException {
        if (length > MAX_TRUSTED_LENGTH) {
            // This allocates only as bytes arrive, so a damaged length cannot exhaust the heap by itself.
            return stream.readNBytes(length);
        }
        byte[] bytes = new byte[length];
        stream.readFully(bytes);
        return bytes;
    }
}
