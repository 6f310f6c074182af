package io.fedcat.server.read;

import io.fedcat.model.table.TableName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The reads that wait on one event loop, in one line for each principal. The lines take turns, and a line that holds more
 * than its share of a full queue may not grow. So a principal's flood delays and refuses that principal's reads alone.
 *
 * <p>It is not thread-safe.
 */
final class FairReadQueue {
    private static final int MAX_WAITING = 50_000;

    record Waiting(long ticket, long sinceNanos, long bytes, Read read) {}

    private static final class Line {
        private final Deque<Waiting> waiting = new ArrayDeque<>(2);
        private long bytes;

        /** How long it has been served in whole turns since it last had no read that was ready. */
        private long busyNanos;

        /** Whether its oldest read has done some of its steps. */
        private boolean begun;
    }

    private final long maxBytes;

    /** Empty lines are kept until {@link #forgetEmptyLines}, so that a read need not make a new line. */
    private final Map<String, Line> byPrincipal = new HashMap<>();

    /** The lines that are not empty. The first has the turn. */
    private final Deque<Line> turns = new ArrayDeque<>();

    private int size;
    private long bytes;

    FairReadQueue(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    int size() {
        return size;
    }

    /** How many principals have reads waiting. */
    int lineCount() {
        return turns.size();
    }

    long busyNanos(String principal) {
        Line line = byPrincipal.get(principal);
        return line == null ? 0 : line.busyNanos;
    }

    /** Returns false, and adds nothing, if the queue is full and the principal holds its share of it. */
    boolean offer(String principal, Waiting read) {
        Line line = byPrincipal.computeIfAbsent(principal, unused -> new Line());
        if ((size >= MAX_WAITING && line.waiting.size() >= MAX_WAITING / turns.size())
                || (bytes > maxBytes && line.bytes > maxBytes / turns.size())) {
            return false;
        }
        if (line.waiting.isEmpty()) {
            turns.add(line);
        }
        line.waiting.add(read);
        line.bytes += read.bytes;
        bytes += read.bytes;
        size++;
        return true;
    }

    /** The oldest read of the line that has the turn. */
    Waiting peek() {
        return turns.getFirst().waiting.getFirst();
    }

    /** Adds the tables of that line's next reads up to a ticket, until there are enough, and says how many reads those are. */
    int addNextTables(long passed, int enough, List<TableName> tables) {
        int reads = 0;
        for (Waiting next : turns.getFirst().waiting) {
            if (next.ticket > passed || Math.max(reads, tables.size()) >= enough) {
                break;
            }
            next.read.tables().forEach(tables::add);
            reads++;
        }
        return reads;
    }

    /** Removes the read that {@link #peek} shows. Its line keeps the turn, unless that was its last read. */
    Waiting remove() {
        Line line = turns.getFirst();
        Waiting read = line.waiting.removeFirst();
        line.begun = false;
        line.bytes -= read.bytes;
        bytes -= read.bytes;
        size--;
        if (line.waiting.isEmpty()) {
            line.busyNanos = 0;
            turns.removeFirst();
        }
        return read;
    }

    /** Whether the line that has the turn has only one read left. */
    boolean turnHasOneRead() {
        return turns.getFirst().waiting.size() == 1;
    }

    /** Gives the turn to the next line. */
    void passTurn() {
        turns.add(turns.removeFirst());
    }

    /** The line that has the turn has used all of it. */
    void chargeTurn(long nanos) {
        turns.getFirst().busyNanos += nanos;
    }

    /** The line that has the turn has no read that is ready. */
    void markCaughtUp() {
        turns.getFirst().busyNanos = 0;
    }

    /** The read that {@link #peek} shows has more steps to do. */
    void markBegun() {
        turns.getFirst().begun = true;
    }

    boolean hasBegun() {
        return turns.getFirst().begun;
    }

    void forgetEmptyLines() {
        byPrincipal.values().removeIf(line -> line.waiting.isEmpty());
    }
}
