package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import io.fedcat.model.request.Submission;
import io.fedcat.server.state.Entries;
import io.fedcat.server.storage.SegmentLog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Parses the next entries on another thread while a voter replays its log or catches up, which is a third of that work. A parsed
 * request is used only if it has exactly the logged bytes, so it does no harm that an entry may be replaced meanwhile.
 */
final class ReadAhead {
    /** A voter that keeps up is never so far behind, and so spends nothing on this. */
    private static final int LEAST_BACKLOG = 64;

    /** But one that gets full entries needs the help in order to keep up. */
    private static final int LEAST_BACKLOG_BYTES = 32 << 10;

    /** Parsed, they take about ten times as much. */
    private static final long MOST_BYTES =
            Math.min(1 << 20, Runtime.getRuntime().maxMemory() / 1024);

    private record Parsed(List<Submission> requests, long bytesThrough) {}

    private final Executor thread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-read-ahead", true));
    private final ConcurrentNavigableMap<Long, Parsed> ready = new ConcurrentSkipListMap<>();
    private final AtomicBoolean reading = new AtomicBoolean();
    private volatile @Nullable SegmentLog log;
    private volatile long applying;

    // Only the thread uses these.
    private long readThrough;
    private long bytesRead;

    void readFrom(SegmentLog opened) {
        log = opened;
    }

    /** The requests of the entry that the apply thread has come to, or none if they are not ready. */
    List<Submission> take(long index, int entryBytes, long lastIndex) {
        applying = index;
        Parsed parsed = null;
        if (!ready.isEmpty()) {
            parsed = ready.get(index);
            ready.headMap(index, true).clear();
        }
        SegmentLog open = log;
        if (open != null
                && isBehind(lastIndex - index, entryBytes)
                && waitingBytes() < MOST_BYTES / 2
                && reading.compareAndSet(false, true)) {
            thread.execute(() -> fill(open));
        }
        return parsed == null ? List.of() : parsed.requests;
    }

    private static boolean isBehind(long entries, int entryBytes) {
        return entries > LEAST_BACKLOG || (entries - 1) * entryBytes > LEAST_BACKLOG_BYTES;
    }

    private long waitingBytes() {
        Map.Entry<Long, Parsed> first = ready.firstEntry();
        Map.Entry<Long, Parsed> last = ready.lastEntry();
        return first == null || last == null ? 0 : last.getValue().bytesThrough - first.getValue().bytesThrough;
    }

    private void fill(SegmentLog open) {
        try {
            while (waitingBytes() < MOST_BYTES) {
                // The apply thread would reach the very next entry before it was ready.
                long index = Math.max(readThrough + 1, applying + 2);
                byte[] record = open.read(index);
                if (record == null) {
                    break;
                }
                readThrough = index;
                LogEntry entry = LogEntryV2CodecFactory.getInstance().decoder().decode(record);
                if (entry != null && entry.getType() == EntryType.ENTRY_TYPE_DATA && record.length <= MOST_BYTES) {
                    bytesRead += record.length;
                    ready.put(index, new Parsed(Entries.submissionsOf(entry.getData()), bytesRead));
                }
            }
        } catch (IOException | RuntimeException | StackOverflowError e) {
            // The log was cut meanwhile, or else the apply thread meets the same fault and says what to do.
            readThrough++;
        } finally {
            reading.set(false);
        }
    }
}
