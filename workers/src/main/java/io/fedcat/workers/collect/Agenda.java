package io.fedcat.workers.collect;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Digest;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.workers.Sleep;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When a pool's collector of one table is next worth its requests. It outlasts the collector's sleeps, and one thread at a time uses it.
 * Whatever it gets wrong only delays freeing, by a week at most.
 */
public final class Agenda {
    static final Duration CHECK_EVERY = Duration.ofDays(7);

    /** So many positions, published or moved, are worth a round at once. */
    static final long MANY_POSITIONS = 1_000_000;

    /** A front may fill the cache of any table that changes, and the catalog shows nothing of that. */
    static final Duration LOOK_AT_CACHE_EVERY = Duration.ofMinutes(30);

    private static final int HAND_OFFS_FOR_A_ROUND = 8;
    private static final Duration LONGEST_PATIENCE = Duration.ofDays(1);
    private static final Duration LEAST_SPREAD = Duration.ofMinutes(20);

    /** The unused files of a cache share this time between two rounds. */
    private static final Duration CACHE_WAIT_FOR_ALL = Duration.ofDays(7);

    /** Pools that share more spread their first rounds. */
    private static final int FEW_TABLES = 64;

    /** What waits for the horizon to reach its version. */
    private record Waiting(long version, long leftovers, boolean isUrgent) {}

    final SurveyScope scope = SurveyScope.usual();
    final CacheUpkeep cache = new CacheUpkeep();

    private final LongSupplier nanoClock;
    private boolean isPutOff;
    private long definition = -1;
    private long positions;
    private long freed;
    private long confirmed;
    private boolean hasDeadline;
    private @Nullable Waiting waiting;
    private long checkAtNanos;
    private long patientUntilNanos;
    private long cacheAtNanos;
    private long cacheSeenAtVersion;
    private long cacheSeenAtNanos;

    public Agenda() {
        this(() -> System.nanoTime());
    }

    Agenda(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /**
     * For a table that a pool has just taken. Nothing tells what its last collector has left.
     *
     * @param tables how many the pools share
     */
    public Optional<Sleep> firstSleep(Table table, int tables) {
        return definition >= 0 || tables <= FEW_TABLES ? Optional.empty() : Optional.of(putOff(table));
    }

    Sleep putOff(Table table) {
        noteRound(table, Long.MAX_VALUE, 0);
        isPutOff = true;
        checkAtNanos = within(isUnwritten(table) ? LEAST_SPREAD : longer(LEAST_SPREAD, patience(table)), 0);
        patientUntilNanos = checkAtNanos;
        // The last pool may have left its hand-offs unconfirmed.
        confirmed = isUnwritten(table) ? confirmed : -1;
        return sleep(table);
    }

    /** Whether the catalog alone may show that the first round is not needed. */
    boolean maySkipFirstRound(Table table) {
        return isPutOff && isUnwritten(table) && definition == definitionOf(table);
    }

    void skipFirstRound(Table table) {
        noteRound(table, Long.MAX_VALUE, 0);
        checkAtNanos = within(CHECK_EVERY, 0);
    }

    /** Whether a round is due even if it can free nothing but the cache. */
    boolean isRoundDue(Table table) {
        return definition != definitionOf(table) || isBusy(table) || hasCome(checkAtNanos) || hasCome(cacheAtNanos);
    }

    /**
     * A round confirms the rows in the files, by which a catalog that has gone back is noticed. That must come before a log deletes their
     * records by itself, whatever the horizon does.
     *
     * @param timeLeft for the records that have just moved. It is asked once between two rounds.
     */
    void noteHandOffs(Table table, Supplier<Duration> timeLeft) {
        if (!hasDeadline && movedFromLogs(table) != confirmed) {
            long deadline = nanoClock.getAsLong()
                    + Collections.min(List.of(LONGEST_PATIENCE, timeLeft.get().dividedBy(2)))
                            .toNanos();
            checkAtNanos += Math.min(0, deadline - checkAtNanos);
            hasDeadline = true;
        }
    }

    boolean isBusy(Table table) {
        return definition >= 0 && positionsOf(table) - positions >= MANY_POSITIONS;
    }

    boolean isFreeingDue(Table table, long horizon) {
        Waiting now = waitingIn(table);
        return now != null && horizon >= now.version() && (now.isUrgent() || hasCome(patientUntilNanos));
    }

    /** While collection is paused. */
    void postponeFreeing(Table table) {
        Waiting now = waitingIn(table);
        waiting = now == null ? null : new Waiting(now.version(), now.leftovers(), false);
        patientUntilNanos = nanoClock.getAsLong() + Math.min(patience(table).toNanos(), LEAST_SPREAD.toNanos());
    }

    boolean isLookAtCacheDue(Table table) {
        return table.changedAt() != cacheSeenAtVersion && hasCome(cacheSeenAtNanos + LOOK_AT_CACHE_EVERY.toNanos());
    }

    void noteLookAtCache(Table table) {
        cacheSeenAtVersion = table.changedAt();
        cacheSeenAtNanos = nanoClock.getAsLong();
    }

    /**
     * @param table read before the round
     * @param horizon behind which it has freed everything
     * @param unusedFiles how many the cache has left to free
     */
    void noteRound(Table table, long horizon, int unusedFiles) {
        long now = nanoClock.getAsLong();
        boolean isUrgent = definition != definitionOf(table) || isBusy(table);
        Waiting before = waiting;
        if (horizon >= table.changedAt()) {
            freed = leftoversOf(table);
            waiting = null;
        } else if (isUrgent || isPutOff) {
            waiting = new Waiting(table.changedAt(), leftoversOf(table), isUrgent);
        } else if (before != null && horizon >= before.version()) {
            freed = before.leftovers();
            waiting = null;
        }
        isPutOff = false;
        confirmed = movedFromLogs(table);
        hasDeadline = false;
        definition = definitionOf(table);
        positions = positionsOf(table);
        checkAtNanos = within(CHECK_EVERY, 0.9);
        patientUntilNanos = now + patience(table).toNanos();
        cacheAtNanos = unusedFiles == 0
                ? now + CHECK_EVERY.toNanos()
                : now
                        + Math.min(
                                longer(patience(table), CacheCollector.DEFAULT_GRACE)
                                        .toNanos(),
                                CACHE_WAIT_FOR_ALL.toNanos() / unusedFiles);
        noteLookAtCache(table);
    }

    Sleep sleep(Table table) {
        long now = nanoClock.getAsLong();
        Waiting some = waitingIn(table);
        boolean isPatient = some != null && !some.isUrgent() && !hasCome(patientUntilNanos);
        boolean hasChanged = table.changedAt() != cacheSeenAtVersion;
        long nanos = LongStream.of(
                        checkAtNanos,
                        cacheAtNanos,
                        hasDeadline || movedFromLogs(table) == confirmed ? checkAtNanos : within(LEAST_SPREAD, 0),
                        isPatient ? patientUntilNanos : checkAtNanos,
                        hasChanged ? cacheSeenAtNanos + LOOK_AT_CACHE_EVERY.toNanos() : checkAtNanos)
                .map(at -> Math.max(0, at - now))
                .min()
                .orElseThrow();
        long busyFrom = positions + MANY_POSITIONS;
        long same = freed;
        Sleep sleep = Sleep.upTo(Duration.ofNanos(nanos)).orWhen(cut -> positionsOf(cut) >= busyFrom);
        if (!hasDeadline) {
            long moved = movedFromLogs(table);
            sleep = sleep.orWhen(cut -> movedFromLogs(cut) != moved);
        }
        if (!hasChanged) {
            sleep = sleep.orChangeOf(table);
        }
        if (some == null) {
            return hasChanged ? sleep.orWhen(cut -> leftoversOf(cut) != same) : sleep;
        }
        return isPatient ? sleep : sleep.orHorizonAt(some.version());
    }

    private @Nullable Waiting waitingIn(Table table) {
        if (waiting == null && leftoversOf(table) != freed) {
            waiting = new Waiting(table.changedAt(), leftoversOf(table), false);
        }
        return waiting;
    }

    private boolean hasCome(long nanos) {
        return nanoClock.getAsLong() - nanos >= 0;
    }

    /** A random moment from a share of a time on. */
    private long within(Duration time, double leastShare) {
        return nanoClock.getAsLong()
                + (long) (time.toNanos() * ThreadLocalRandom.current().nextDouble(leastShare, 1));
    }

    private static Duration longer(Duration one, Duration other) {
        return one.compareTo(other) >= 0 ? one : other;
    }

    /** How long a few rows wait for more. Whoever asks for frequent hand-offs gets frequent rounds. */
    private static Duration patience(Table table) {
        return table.sources().stream()
                .flatMap(source -> Stream.ofNullable(source.move()))
                .map(move -> move.every().duration())
                .min(Comparator.naturalOrder())
                .map(every -> every.compareTo(LONGEST_PATIENCE.dividedBy(HAND_OFFS_FOR_A_ROUND)) > 0
                        ? LONGEST_PATIENCE
                        : every.multipliedBy(HAND_OFFS_FOR_A_ROUND))
                .orElse(Duration.ZERO);
    }

    private static boolean isUnwritten(Table table) {
        return table.sources().stream()
                .allMatch(source -> source.kind() == SourceKind.LOG
                        ? source.lanes().start().equals(source.lanes().end())
                        : source.isUnwritten());
    }

    private static long definitionOf(Table table) {
        return Math.max(table.schema().id(), table.restoredAt());
    }

    private static long movedFromLogs(Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .mapToLong(log -> sum(log.lanes().start()))
                .sum();
    }

    private static long positionsOf(Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .mapToLong(source ->
                        sum(source.lanes().start()) + sum(source.lanes().end()))
                .sum();
    }

    /** A digest that changes with each commit which leaves something to free. A publish does not. */
    private static long leftoversOf(Table table) {
        ByteWriter out = new ByteWriter();
        for (Source source : table.sources()) {
            if (source.kind() == SourceKind.FILES) {
                Snapshot snapshot = source.files().snapshot();
                out.text(snapshot == null ? "" : snapshot.metadata());
                source.files().edits().dead().forEach(file -> out.text(file.path()));
            } else {
                out.signed(sum(source.lanes().start()));
                out.signed(source.kind() == SourceKind.ROWS ? sum(source.lanes().revision()) : 0);
            }
        }
        return Digest.of(out.toArray());
    }

    private static long sum(LaneVector lanes) {
        return LongStream.of(lanes.toArray()).sum();
    }
}
