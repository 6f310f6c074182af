package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.fedcat.catalog.CatalogChanges;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the entries that a voter applied last have changed, for its replicas. They are packed into pages, so that they cost the collector
 * nothing. A replica that falls off the end holds nothing back: it starts again from a copy.
 */
public final class RecentChanges implements ReplicatedCatalog.ChangeListener {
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

        /** The same entries, in which the other tables are only invalidated. See {@link CatalogChanges#copy}. */
        @SuppressWarnings("ByteBufferBackingArray") // The offset is heeded.
        Run withDeltas(IntPredicate wanted) {
            ByteWriter out = new ByteWriter(entries.limit());
            forEach(0, (index, entry) -> {
                int start = entry.arrayOffset();
                int end = start + entry.limit();
                ByteReader in = new ByteReader(entry.array(), start, end);
                out.raw(entry.array(), start - HEADER_BYTES, Long.BYTES).frame(body -> {
                    body.signed(in.signed()).signed(in.signed());
                    CatalogChanges.copy(entry.array(), end - in.remaining(), end, wanted, body);
                });
            });
            return new Run(through, ByteBuffer.wrap(out.toArray()));
        }

        /** Visits the entries above {@code after}. */
        void forEach(long after, Visitor visitor) {
            for (int at = 0; at < entries.limit(); at = next(entries, at)) {
                if (entries.getLong(at) > after) {
                    visitor.visit(
                            entries.getLong(at),
                            entries.slice(at + HEADER_BYTES, next(entries, at) - at - HEADER_BYTES));
                }
            }
        }
    }

    private final int maxBytes;
    private final LongSupplier nanos;
    private final BooleanSupplier hasReplicas;
    private final Deque<Page> pages = new ArrayDeque<>();
    private long lastIndex;
    private long bytes;

    /** @param hasReplicas while it is false, nothing is recorded */
    public RecentChanges(BooleanSupplier hasReplicas) {
        this((int) Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32), System::nanoTime, hasReplicas);
    }

    RecentChanges(int maxBytes, LongSupplier nanos, BooleanSupplier hasReplicas) {
        this.hasReplicas = hasReplicas;
        this.nanos = nanos;
        this.maxBytes = maxBytes;
    }

    @Override
    public boolean isListening() {
        return hasReplicas.getAsBoolean();
    }

    @Override
    public void changed(Checkpoint previous, Checkpoint entry, CatalogChanges changes) {
        byte[] encoded = new ByteWriter()
                .signed(previous.hash())
                .signed(entry.hash())
                .raw(changes.encode())
                .toArray();
        synchronized (this) {
            if (previous.index() != lastIndex) {
                restartAfter(previous.index());
            }
            add(entry.index(), ByteBuffer.wrap(encoded));
        }
    }

    synchronized void add(long index, ByteBuffer entry) {
        int size = HEADER_BYTES + entry.remaining();
        if (pages.isEmpty() || pages.getLast().buffer.remaining() < size) {
            long now = nanos.getAsLong();
            while (!pages.isEmpty() && (bytes >= maxBytes || isFirstPageOld(now))) {
                bytes -= pages.removeFirst().buffer.capacity();
            }
            pages.add(new Page(lastIndex, ByteBuffer.allocate(Math.max(PAGE_BYTES, size)), now));
            bytes += pages.getLast().buffer.capacity();
        }
        pages.getLast().buffer.putLong(index).putInt(entry.remaining()).put(entry.duplicate());
        lastIndex = index;
    }

    /** The entries up to this one were not recorded, since the node had no replicas or loaded a snapshot. */
    synchronized void restartAfter(long index) {
        pages.clear();
        bytes = 0;
        lastIndex = index;
    }

    /** The entries above {@code after}, up to {@code through} or until they pass that size. Null if some are gone. */
    @Nullable
    Run read(long after, long through, int enoughBytes) {
        Deque<ByteBuffer> written = pagesAbove(after, through);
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

    private synchronized @Nullable Deque<ByteBuffer> pagesAbove(long after, long through) {
        if (Math.max(after, lastIndex) < through) {
            return null;
        }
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
