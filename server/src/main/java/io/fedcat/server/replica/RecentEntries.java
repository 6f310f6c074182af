package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a voter applied last, for its replicas. They are packed into pages, so that they cost the collector
 * nothing. A replica that falls off the end holds nothing back: it starts again from a copy.
 */
public final class RecentEntries {
    private static final int PAGE_BYTES = 256 << 10;
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** Without this, a catalog with few commits would take hours to fill it, and look like a leak meanwhile. */
    private static final long KEPT_NANOS = MINUTES.toNanos(2);

    /** Holds entries above {@code after}, up to its buffer's position. What has been written never changes. */
    private record Page(long after, ByteBuffer buffer, long begunAtNanos) {}

    /** All the entries above some index, up to {@code through}. Each is an index, a length and the bytes. */
    record Run(long through, ByteBuffer entries) {
        interface Visitor {
            void visit(long index, ByteBuffer entry);
        }

        /** Visits the entries above {@code after}. */
        void forEach(long after, Visitor requester) {
            for (int at = 0; at < entries.limit(); at = next(entries, at)) {
                if (entries.getLong(at) > after) {
                    requester.visit(
                            entries.getLong(at),
                            entries.slice(at + HEADER_BYTES, next(entries, at) - at - HEADER_BYTES));
                }
            }
        }
    }

    private final int mostBytes;
    private final LongSupplier nanos;
    private final Deque<Page> pages = new ArrayDeque<>();
    private long lastIndex;
    private long bytes;

    public RecentEntries() {
        this((int) Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32), System::nanoTime);
    }

    RecentEntries(int mostBytes, LongSupplier nanos) {
        this.nanos = nanos;
        this.mostBytes = mostBytes;
    }

    /** Call it before the entry is applied, so that whoever sees it applied finds it here. */
    public synchronized void add(long index, ByteBuffer entry) {
        int size = HEADER_BYTES + entry.remaining();
        if (pages.isEmpty() || pages.getLast().buffer.remaining() < size) {
            long now = nanos.getAsLong();
            while (!pages.isEmpty() && (bytes >= mostBytes || isFirstPageOld(now))) {
                bytes -= pages.removeFirst().buffer.capacity();
            }
            pages.add(new Page(lastIndex, ByteBuffer.allocate(Math.max(PAGE_BYTES, size)), now));
            bytes += pages.getLast().buffer.capacity();
        }
        pages.getLast().buffer.putLong(index).putInt(entry.remaining()).put(entry.duplicate());
        lastIndex = index;
    }

    /** The node has loaded a snapshot, and so skipped the entries up to this one. */
    public synchronized void restartAfter(long index) {
        pages.clear();
        bytes = 0;
        lastIndex = index;
    }

    /** The entries above {@code after}, up to {@code through} or until they pass that size. Null if some are gone. */
    @Nullable
    Run read(long after, long through, int enoughBytes) {
        Deque<ByteBuffer> written = pagesAbove(after);
        if (written == null) {
            return null;
        }
        List<ByteBuffer> parts = new ArrayList<>(2);
        int size = 0;
        long reached = after;
        for (ByteBuffer page : written) {
            int from = 0;
            int to = 0;
            while (to < page.limit() && page.getLong(to) <= through && size < enoughBytes) {
                long index = page.getLong(to);
                int end = next(page, to);
                if (index <= after) {
                    from = end;
                } else {
                    size += end - to;
                    reached = index;
                }
                to = end;
            }
            parts.add(page.slice(from, to - from));
        }
        ByteBuffer entries = ByteBuffer.allocate(size);
        parts.forEach(entries::put);
        return new Run(reached, entries.flip());
    }

    /** Its newest entry is about as old as the page after it. */
    private boolean isFirstPageOld(long now) {
        return pages.stream().skip(1).limit(1).anyMatch(second -> now - second.begunAtNanos > KEPT_NANOS);
    }

    private synchronized @Nullable Deque<ByteBuffer> pagesAbove(long after) {
        Deque<ByteBuffer> written = new ArrayDeque<>(2);
        long heldAbove = lastIndex;
        for (Iterator<Page> back = pages.descendingIterator(); heldAbove > after && back.hasNext(); ) {
            Page page = back.next();
            written.addFirst(page.buffer.duplicate().flip());
            heldAbove = page.after;
        }
        return heldAbove > after ? null : written;
    }

    private static int next(ByteBuffer entries, int at) {
        return at + HEADER_BYTES + entries.getInt(at + Long.BYTES);
    }
}
