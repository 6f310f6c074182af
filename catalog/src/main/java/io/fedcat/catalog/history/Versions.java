package io.fedcat.catalog.history;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.CheckedBytes;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.pcollections.ConsPStack;
import org.pcollections.TreePMap;

/**
 * The encoded {@link VersionEntry} of every version from the horizon on.
 *
 * <p>New entries gather in the heap, packed into {@link Chunk}s. Once they are large enough they are sealed as a {@link
 * Segment}, and the node moves them to a {@link HistoryArchive}. So the heap that history needs does not depend on the
 * rate of commits. Where an entry is kept is no part of the replicated state: it changes no answer and no snapshot.
 */
public final class Versions {
    public static final Versions EMPTY = after(0);

    private static final int CHUNK_BYTES = 1 << 20;

    /** A segment is sealed at this size without waiting for a tick, so that its offsets fit in an {@code int}. */
    private static final int MAX_SEGMENT_BYTES = 64 << 20;

    /** By the last version in each. */
    private final TreePMap<Long, Segment> sealed;

    /** By the last version in each. They hold the entries after the sealed segments, and those not archived yet. */
    private final TreePMap<Long, Chunk> chunks;

    /** The entries after the last chunk, too few to make another, newest first. */
    private final ConsPStack<CheckedBytes> loose;

    private final int looseBytes;
    private final long last;
    private final HistoryArchive archive;

    private Versions(
            TreePMap<Long, Segment> sealed,
            TreePMap<Long, Chunk> chunks,
            ConsPStack<CheckedBytes> loose,
            int looseBytes,
            long last,
            HistoryArchive archive) {
        this.sealed = sealed;
        this.chunks = chunks;
        this.loose = loose;
        this.looseBytes = looseBytes;
        this.last = last;
        this.archive = archive;
    }

    /** No entries, but the next one follows that version. */
    public static Versions after(long last) {
        return new Versions(TreePMap.empty(), TreePMap.empty(), ConsPStack.empty(), 0, last, HistoryArchive.NONE);
    }

    /** The catalog's version. */
    public long last() {
        return last;
    }

    /** The oldest version whose entry is kept. */
    public long first() {
        return sealed.isEmpty()
                ? firstUnsealed()
                : sealed.firstEntry().getValue().first();
    }

    /** The sealed segments, oldest first. */
    public Collection<Segment> segments() {
        return sealed.values();
    }

    /** The last version in a sealed segment, or 0 if there is none. */
    public long lastSealed() {
        return sealed.isEmpty() ? 0 : sealed.lastKey();
    }

    public void requireReached(long version) {
        if (version > last) {
            throw ErrorCode.FUTURE_VERSION.exception(
                    "expected a version up to the newest, %d; found %d", last, version);
        }
    }

    /** Adds the entry of the next version. */
    public Versions plus(byte[] entry) {
        Versions more = new Versions(
                sealed, chunks, loose.plus(new CheckedBytes(entry)), looseBytes + entry.length, last + 1, archive);
        if (more.looseBytes >= CHUNK_BYTES) {
            return more.packed().sealAt(MAX_SEGMENT_BYTES);
        }
        return more.loose.size() < Chunk.MAX_ENTRIES ? more : more.packed();
    }

    /** Seals the entries after the last segment as a new segment, if they take at least that many bytes. */
    public Versions sealAt(long segmentBytes) {
        long bytes = looseBytes;
        for (Chunk chunk : unsealedChunks().values()) {
            bytes += chunk.bytes();
        }
        if (bytes < Math.max(1, segmentBytes)) {
            return this;
        }
        Segment segment = new Segment(firstUnsealed(), last, Math.toIntExact(bytes));
        return new Versions(sealed.plus(last, segment), packed().chunks, ConsPStack.empty(), 0, last, archive);
    }

    /** Forgets whole segments and whole unsealed chunks. */
    public Versions forgetBelow(long horizon) {
        TreePMap<Long, Segment> kept = sealed.tailMap(horizon);
        long first = kept.isEmpty() ? horizon : kept.firstEntry().getValue().first();
        return new Versions(kept, chunks.tailMap(first), loose, looseBytes, last, archive);
    }

    /** The same history, without the heap's copy of the sealed entries up to that version. The archive must hold them. */
    public Versions archivedThrough(long version, HistoryArchive holder) {
        return new Versions(
                sealed, chunks.tailMap(Math.min(version, lastSealed()), false), loose, looseBytes, last, holder);
    }

    /** Gives the entries of a segment that is not archived yet, oldest first. */
    public void forEachEntryOf(Segment segment, Consumer<byte[]> visitor) {
        for (Chunk chunk :
                chunks.subMap(segment.first(), true, segment.last(), true).values()) {
            for (int i = 0; i < chunk.size(); i++) {
                visitor.accept(chunk.entry(i));
            }
        }
    }

    /** The size of all the entries that are kept. */
    public long bytes() {
        return bytesAfter(0);
    }

    /** About the size of the entries after a version, and of all that are not packed yet. */
    public long bytesAfter(long version) {
        return packedBytesAfter(version) + looseBytes;
    }

    /**
     * About the size of the entries after a version. It leaves out the few that are not packed yet, since the first commits
     * of a quiet catalog say nothing of its rate.
     */
    public long packedBytesAfter(long version) {
        long bytes = 0;
        for (Segment segment : sealed.tailMap(version, false).values()) {
            bytes += partAfter(version, segment.last(), segment.size(), segment.bytes());
        }
        for (Map.Entry<Long, Chunk> chunk :
                unsealedChunks().tailMap(version, false).entrySet()) {
            bytes += partAfter(
                    version,
                    chunk.getKey(),
                    chunk.getValue().size(),
                    chunk.getValue().bytes());
        }
        return bytes;
    }

    private static long partAfter(long version, long last, int entries, int bytes) {
        return bytes * Math.min(entries, last - version) / entries;
    }

    /** The entry of a version up to {@link #last}, for a walk through that table's commits. It may block on the archive. */
    public VersionEntry entry(long version, TableName table) {
        if (version >= firstLoose()) {
            return new VersionEntry(version, loose.get((int) (last - version)).get());
        }
        Map.Entry<Long, Chunk> found = chunks.ceilingEntry(version);
        long index = found == null ? -1 : found.getValue().size() - 1 - (found.getKey() - version);
        return new VersionEntry(
                version,
                found == null || index < 0
                        ? archive.entry(version, table)
                        : found.getValue().entry((int) index));
    }

    private TreePMap<Long, Chunk> unsealedChunks() {
        return chunks.tailMap(lastSealed(), false);
    }

    private long firstUnsealed() {
        Map.Entry<Long, Chunk> oldest = chunks.higherEntry(lastSealed());
        return oldest == null
                ? firstLoose()
                : oldest.getKey() - oldest.getValue().size() + 1;
    }

    private long firstLoose() {
        return last - loose.size() + 1;
    }

    private Versions packed() {
        return loose.isEmpty()
                ? this
                : new Versions(
                        sealed,
                        chunks.plus(last, Chunk.of(loose, loose.size(), looseBytes)),
                        ConsPStack.empty(),
                        0,
                        last,
                        archive);
    }

    private List<byte[]> oldestLooseFirst() {
        List<byte[]> reversed =
                new ArrayList<>(loose.stream().map(CheckedBytes::get).toList());
        Collections.reverse(reversed);
        return reversed;
    }

    /** Writes the sealed segments by their bounds alone, so a snapshot's size does not depend on the rate of commits. */
    public void write(FrameWriter out) throws IOException {
        out.item().number(first());
        out.items(
                sealed.values(), (item, segment) -> item.number(segment.size()).number(segment.bytes()));
        out.items(unsealedChunks().values(), (item, chunk) -> chunk.write(item));
        out.items(oldestLooseFirst(), ByteWriter::bytes);
    }

    /** The sealed entries cannot be read until {@link #archivedThrough} has named the archive that holds them. */
    public static Versions read(FrameReader in) throws IOException {
        long last = in.item().number() - 1;
        TreePMap<Long, Segment> sealed = TreePMap.empty();
        for (int[] sizeAndBytes :
                in.items(item -> new int[] {item.upTo(Integer.MAX_VALUE), item.upTo(Integer.MAX_VALUE)})) {
            BrokenInvariant.unless(sizeAndBytes[0] > 0, "a version in each segment", "the history");
            Segment segment = new Segment(last + 1, last + sizeAndBytes[0], sizeAndBytes[1]);
            last = segment.last();
            sealed = sealed.plus(last, segment);
        }
        TreePMap<Long, Chunk> chunks = TreePMap.empty();
        for (Chunk chunk : in.items(Chunk::read)) {
            last += chunk.size();
            chunks = chunks.plus(last, chunk);
        }
        Versions read = new Versions(sealed, chunks, ConsPStack.empty(), 0, last, HistoryArchive.NONE);
        for (byte[] entry : in.items(ByteReader::bytes)) {
            read = read.plus(entry);
        }
        return read;
    }
}
