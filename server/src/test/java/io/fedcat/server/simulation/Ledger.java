package io.fedcat.server.simulation;

import static org.assertj.core.api.Assertions.fail;

import io.fedcat.server.storage.Position;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sees all that any node ever decides, and throws the moment that a promise is broken. */
final class Ledger {
    private final NavigableMap<Long, Log> leaders = new TreeMap<>();

    /** What had been declared committed, by the term of its last entry. */
    private final NavigableMap<Long, Log> commits = new TreeMap<>();

    private Log committed = Log.EMPTY;
    private long shown;

    void elected(long term, Log log) {
        if (leaders.put(term, log) != null) {
            fail("two leaders in term %d", term);
        }
        commits.headMap(term).values().forEach(earlier -> requireKept(earlier, term, log));
    }

    void wrote(long term, Log log) {
        leaders.put(term, log);
    }

    /** By a leader's count, or by a read round. */
    void declaredCommitted(Position end) {
        Log written = leaders.getOrDefault(end.term(), Log.EMPTY);
        if (!written.holds(end)) {
            fail("%s was declared committed, but no leader wrote it", end);
        }
        Log log = written.upTo((int) end.index());
        if (committed.startsWith(log)) {
            return;
        }
        if (!log.startsWith(committed)) {
            fail("both %s and %s were declared committed", committed, log);
        }
        leaders.tailMap(end.term(), false).forEach((term, later) -> requireKept(log, term, later));
        commits.put(end.term(), log);
        committed = log;
    }

    Log committed() {
        return committed;
    }

    /** The last entry that a client has been told of, as saved or in a cut. */
    long shown() {
        return shown;
    }

    void show(long index) {
        shown = Math.max(shown, index);
    }

    void served(long index, long shownBefore) {
        if (index < shownBefore) {
            fail("a stale read: entry %d was served after %d had been shown", index, shownBefore);
        }
        show(index);
    }

    private static void requireKept(Log committed, long term, Log leader) {
        if (!leader.startsWith(committed)) {
            fail(
                    "a committed entry was lost: %s was committed, and the leader of term %d has %s",
                    committed, term, leader);
        }
    }
}
