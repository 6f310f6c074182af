package io.fedcat.catalog.history;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.pcollections.ConsPStack;
import org.pcollections.TreePMap;

/**
 * The encoded {@link VersionEntry} of every version from the horizon on. Entries are packed into chunks, so that
 * millions of versions are a few thousand objects to the garbage collector, and are forgotten a chunk at a time.
 */
public final class Versions {
    public static final Versions EMPTY = after(0);

    private static final int CHUNK_ENTRIES = 256;
    private static final int CHUNK_BYTES = 1 << 20;

    /** By the last version in each. */
    private final TreePMap<Long, Chunk> chunks;

    /** The entries after the last chunk, too few to make another, newest first. */
    private final ConsPStack<byte[]> loose;

    private final int looseBytes;
    private final long last;

    private Versions(TreePMap<Long, Chunk> chunks, ConsPStack<byte[]> loose, int looseBytes, long last) {
        this.chunks = chunks;
        this.loose = loose;
        this.looseBytes = looseBytes;
        this.last = last;
    }

    /** No entries, but the next one follows that version. */
    public static Versions after(long last) {
        return new Versions(TreePMap.empty(), ConsPStack.empty(), 0, last);
    }

    /** The catalog's version. */
    public long last() {
        return last;
    }

    /** The oldest version whose entry is kept. */
    public long first() {
        return chunks.isEmpty()
                ? firstLoose()
                : chunks.firstKey() - chunks.firstEntry().getValue().size() + 1;
    }

    private long firstLoose() {
        return last - loose.size() + 1;
    }

    public void requireReached(long version) {
        if (version > last) {
            throw ErrorCode.FUTURE_VERSION.exception(
                    "expected a version up to the newest, %d; found %d", last, version);
        }
    }

    /** Adds the entry of the next version. */
    public Versions plus(byte[] entry) {
        ConsPStack<byte[]> more = loose.plus(entry);
        int bytes = looseBytes + entry.length;
        return more.size() < CHUNK_ENTRIES && bytes < CHUNK_BYTES
                ? new Versions(chunks, more, bytes, last + 1)
                : new Versions(
                        chunks.plus(last + 1, Chunk.of(oldestFirst(more), bytes)), ConsPStack.empty(), 0, last + 1);
    }

    public Versions forgetBelow(long horizon) {
        return new Versions(chunks.tailMap(horizon), loose, looseBytes, last);
    }

    /** The oldest version from which the entries below {@code end} fit in so many bytes, to the nearest chunk. */
    public long reachBack(long end, long bytes) {
        long left = bytes;
        for (Map.Entry<Long, Chunk> chunk : chunks.headMap(end).descendingMap().entrySet()) {
            left -= chunk.getValue().bytes.length;
            if (left < 0) {
                return chunk.getKey() + 1;
            }
        }
        return 0;
    }

    VersionEntry entry(long version) {
        if (version >= firstLoose()) {
            return new VersionEntry(version, loose.get((int) (last - version)), 0);
        }
        Map.Entry<Long, Chunk> found = requireNonNull(chunks.ceilingEntry(version));
        Chunk chunk = found.getValue();
        return new VersionEntry(
                version, chunk.bytes, chunk.offsets[chunk.size() - 1 - (int) (found.getKey() - version)]);
    }

    public void write(FrameWriter out) throws IOException {
        out.item().number(first());
        out.items(chunks.values(), (item, chunk) -> chunk.write(item));
        out.items(oldestFirst(loose), ByteWriter::bytes);
    }

    public static Versions read(FrameReader in) throws IOException {
        long last = in.item().number() - 1;
        TreePMap<Long, Chunk> chunks = TreePMap.empty();
        for (Chunk chunk : in.items(Chunk::read)) {
            last += chunk.size();
            chunks = chunks.plus(last, chunk);
        }
        Versions read = new Versions(chunks, ConsPStack.empty(), 0, last);
        for (byte[] entry : in.items(ByteReader::bytes)) {
            read = read.plus(entry);
        }
        return read;
    }

    private static List<byte[]> oldestFirst(ConsPStack<byte[]> entries) {
        List<byte[]> reversed = new ArrayList<>(entries);
        Collections.reverse(reversed);
        return reversed;
    }

    private static final class Chunk {
        private final byte[] bytes;
        private final int[] offsets;

        private Chunk(byte[] bytes, int[] offsets) {
            this.bytes = bytes;
            this.offsets = offsets;
        }

        static Chunk of(List<byte[]> entries, int totalBytes) {
            ByteBuffer bytes = ByteBuffer.allocate(totalBytes);
            int[] offsets = new int[entries.size()];
            for (int i = 0; i < entries.size(); i++) {
                offsets[i] = bytes.position();
                bytes.put(entries.get(i));
            }
            return new Chunk(bytes.array(), offsets);
        }

        int size() {
            return offsets.length;
        }

        void write(ByteWriter out) {
            out.bytes(bytes).number(offsets.length);
            Arrays.stream(offsets).forEach(out::number);
        }

        static Chunk read(ByteReader in) {
            byte[] bytes = in.bytes();
            int[] offsets = new int[in.upTo(CHUNK_ENTRIES)];
            Arrays.setAll(offsets, i -> in.upTo(bytes.length));
            return new Chunk(bytes, offsets);
        }
    }
}
