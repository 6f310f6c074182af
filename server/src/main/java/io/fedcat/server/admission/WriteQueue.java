package io.fedcat.server.admission;

import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import io.fedcat.model.table.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a log entry. Each table has its own line and the lines take turns, so a table that is
 * flooded delays only itself. Requests for no table, such as renewals, have a line that goes first and room of their own.
 *
 * <p>It is not thread-safe.
 */
public final class WriteQueue<T> {
    /** A cut waits for the entries before it to be applied, so one must not take long. */
    public static final int MAX_IN_ENTRY = 256;

    private static final int MAX_BYTES_IN_ENTRY = 256 << 10;

    private static final long LEAST_ROOM = 32 << 20;

    /** Beyond this, a longer wait would only outlast the clients' patience. */
    private static final long MOST_ROOM = 192 << 20;

    /** A large catalog has more writers, whose windows should all fit. A refusal costs as much as a commit, and saves nothing. */
    private static final int SHARE_OF_HEAP = 128;

    /** A small request takes more memory and time than its bytes say. */
    private static final int BYTES_PER_REQUEST = 2048;

    private record Waiting<T>(T request, long bytes) {
        long size() {
            return Math.min(bytes + BYTES_PER_REQUEST, LEAST_ROOM / 4);
        }
    }

    private final class Line {
        private final @Nullable TableName table;
        private final Queue<Waiting<T>> waiting = new ArrayDeque<>(2);
        private long size;

        Line(@Nullable TableName table) {
            this.table = table;
        }

        Waiting<T> next() {
            Waiting<T> next = waiting.remove();
            size -= next.size();
            count--;
            return next;
        }
    }

    private final long room;
    private final Line upkeep = new Line(null);
    private final Map<TableName, Line> lines = new HashMap<>();
    private final Queue<Line> turns = new ArrayDeque<>();
    private long tablesSize;
    private int count;

    public WriteQueue(long heapBytes) {
        room = Math.max(LEAST_ROOM, Math.min(MOST_ROOM, heapBytes / SHARE_OF_HEAP));
    }

    /** The table in whose line a request waits; null for upkeep. */
    public static @Nullable TableName lineOf(Request<?> request) {
        if (request instanceof Commit commit) {
            return commit.changes().get(0).table();
        }
        return request instanceof AcquireClaim claim ? claim.table() : null;
    }

    public int count() {
        return count;
    }

    /**
     * A line may grow only as large as the room that is left, so there is always some for another table. A request that was
     * refused before may go further, the more so the longer it has waited. So a full queue admits the oldest first.
     *
     * @param seniority from 0 for a new request up to 1
     */
    public boolean offer(@Nullable TableName table, T request, long bytes, double seniority) {
        Waiting<T> arrival = new Waiting<>(request, bytes);
        Line line = table == null ? upkeep : lines.getOrDefault(table, new Line(table));
        // Only a line's first request may go beyond the room, or a few flooded tables would take that reserve.
        double needed = arrival.size() + (line.size == 0 ? -seniority * room / 2 : (1 - seniority / 2) * line.size);
        if (needed > room - (table == null ? upkeep.size : tablesSize)) {
            return false;
        }
        if (table != null) {
            tablesSize += arrival.size();
            if (lines.putIfAbsent(table, line) == null) {
                turns.add(line);
            }
        }
        line.waiting.add(arrival);
        line.size += arrival.size();
        count++;
        return true;
    }

    /** The requests for the next entry. Upkeep gets half of it at most, so that neither side can starve the other. */
    public List<T> take() {
        List<T> entry = new ArrayList<>();
        long bytes = 0;
        while (!upkeep.waiting.isEmpty() && entry.size() < MAX_IN_ENTRY / 2 && bytes < MAX_BYTES_IN_ENTRY / 2) {
            Waiting<T> next = upkeep.next();
            entry.add(next.request);
            bytes += next.bytes;
        }
        bytes = 0;
        while (!turns.isEmpty() && entry.size() < MAX_IN_ENTRY && bytes < MAX_BYTES_IN_ENTRY) {
            Line line = turns.remove();
            Waiting<T> next = line.next();
            entry.add(next.request);
            bytes += next.bytes;
            tablesSize -= next.size();
            if (line.waiting.isEmpty()) {
                lines.remove(line.table);
            } else {
                turns.add(line);
            }
        }
        return entry;
    }
}
