package io.fedcat.harness.bench.check;

import io.fedcat.model.change.Change;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;

/**
 * Every recent version of one table, as a fingerprint, worked out from the commits that this generator sent and the versions
 * that their receipts gave.
 *
 * <p>Receipts come in any order, and a cut may show a commit before its receipt comes. One rule settles both without a
 * clock: a commit that is sent after a version was seen gets a higher version. So once every commit that was under way
 * at that moment has its outcome, the record is complete up to that version.
 */
public final class TableRecord {
    /** How long a superseded version is remembered at least. A cut of a forgotten version counts as wrong. */
    private static final Duration KEPT = Duration.ofMinutes(2);

    /** @param sentBefore how many commits had been sent when this arrived */
    private record Saved(Change change, long version, long sentBefore) {}

    private record Waiting(Sighting sighting, long sentBefore) {}

    private final Findings findings;
    private final Replay replay;
    private final TreeSet<Long> underWay = new TreeSet<>();
    private final Queue<Saved> saved = new PriorityQueue<>(1, Comparator.comparingLong(Saved::version));
    private final Queue<Waiting> waiting = new ArrayDeque<>(1);

    private Fingerprint newest;
    private long[] versions = new long[2];
    private long[] fingerprints = new long[2];
    private int size;
    private long sent;

    /** The place of the version that was the newest at {@link #markedAtNanos}. */
    private int marked;

    private long markedAtNanos = System.nanoTime();

    public TableRecord(Replay replay, Findings findings) {
        this.replay = replay;
        this.findings = findings;
        this.newest = Fingerprint.of(replay.table());
        append(replay.table().changedAt());
    }

    /** The newest table that is certain. It may be a few commits behind the receipts. */
    public synchronized Table table() {
        return replay.table();
    }

    /** To be called before a commit is sent. Its outcome is reported under the ticket that this returns. */
    public synchronized long sending() {
        underWay.add(sent);
        return sent++;
    }

    public synchronized void saved(long ticket, Change change, long version) {
        saved.add(new Saved(change, version, sent));
        ended(ticket);
    }

    public synchronized void refused(long ticket) {
        ended(ticket);
    }

    public synchronized void check(Sighting sighting) {
        if (sighting.version() <= versions[size - 1] || underWay.isEmpty()) {
            compare(sighting);
        } else {
            waiting.add(new Waiting(sighting, sent));
        }
    }

    /** How many commits lack an outcome, and how many sightings wait for one. */
    public synchronized int unsettled() {
        return underWay.size() + waiting.size();
    }

    private void ended(long ticket) {
        underWay.remove(ticket);
        long oldestUnderWay = underWay.isEmpty() ? sent : underWay.first();
        while (!saved.isEmpty() && saved.element().sentBefore <= oldestUnderWay) {
            replay(saved.remove());
        }
        long firstUnreplayed = saved.isEmpty() ? Long.MAX_VALUE : saved.element().version;
        while (!waiting.isEmpty()
                && waiting.element().sentBefore <= oldestUnderWay
                && waiting.element().sighting.version() < firstUnreplayed) {
            compare(waiting.remove().sighting);
        }
    }

    private void replay(Saved commit) {
        if (commit.version <= versions[size - 1]) {
            wrong("a commit was saved as version %d after version %d was acknowledged"
                    .formatted(commit.version, versions[size - 1]));
            return;
        }
        try {
            replay.apply(commit.change, replay.decide(commit.change, commit.version));
            newest = newest.next(replay.table());
            append(commit.version);
        } catch (CatalogException e) {
            wrong("version %d was saved, but had to be refused as %s".formatted(commit.version, e.problem()));
        }
    }

    private void append(long version) {
        if (size == versions.length) {
            forgetOld();
        }
        if (size == versions.length) {
            versions = Arrays.copyOf(versions, 2 * size);
            fingerprints = Arrays.copyOf(fingerprints, 2 * size);
        }
        versions[size] = version;
        fingerprints[size++] = newest.value();
    }

    /** Drops the versions that were superseded before the last mark, once that mark is old enough. */
    private void forgetOld() {
        long now = System.nanoTime();
        if (now - markedAtNanos >= KEPT.toNanos()) {
            size -= marked;
            System.arraycopy(versions, marked, versions, 0, size);
            System.arraycopy(fingerprints, marked, fingerprints, 0, size);
            marked = size - 1;
            markedAtNanos = now;
        }
    }

    private void compare(Sighting sighting) {
        int found = Arrays.binarySearch(versions, 0, size, sighting.version());
        int current = Math.max(0, found < 0 ? -found - 2 : found);
        if (sighting.version() < versions[current] || fingerprints[current] != sighting.fingerprint()) {
            wrong("a cut at version %d, last changed at %d, is not what the commits up to version %d made"
                    .formatted(sighting.version(), sighting.changedAt(), versions[current]));
        }
    }

    private void wrong(String what) {
        findings.add(replay.table().name() + ": " + what);
    }
}
