package io.fedcat.workers.fold;

import io.fedcat.model.table.Edits;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.workers.Sleep;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * When a pool's folder of one store is due. A fold costs about sixty requests whatever it takes in, so it waits for several hand-offs.
 * It outlasts the folder, which a pool closes during a long sleep.
 */
public final class FoldPace {
    private static final int ENOUGH_MANIFESTS = 8;

    /** About 32 MiB. */
    private static final long ENOUGH_ROWS = 1_000_000;

    private static final Duration LONGEST_WAIT = Duration.ofDays(1);
    private static final int FEW_TABLES = 100;

    /** What each table adds to the time over which a new pool spreads its first rounds. */
    private static final Duration TURN = Duration.ofMillis(500);

    private static final Duration TURN_WITH_DEAD_ROWS = Duration.ofMillis(10);
    private static final Duration IDLE = Duration.ofDays(365);

    /** What a round depends on, besides the manifests. */
    private record Seen(@Nullable Snapshot snapshot, Edits edits) {
        static Seen of(Table table, String source) {
            return new Seen(table.source(source).files().snapshot(), table.edits());
        }
    }

    private final String source;

    /** As of the last round that left nothing to do, or as a new pool found it. */
    private @Nullable Seen done;

    /** By when a round is due in any case. */
    private @Nullable Long dueAtNanos;

    public FoldPace(String source) {
        this.source = source;
    }

    /**
     * A new pool cannot tell what the last one left to compact, and looks at its leisure. Dead rows wait only for their turn.
     *
     * @param tables how many the pools share
     */
    public synchronized Optional<Sleep> firstSleep(Table table, int tables) {
        done = null;
        dueAtNanos = null;
        boolean hasDead = !table.edits().dead().isEmpty();
        if ((hasDead && tables <= FEW_TABLES) || hasEnough(table.source(source).files())) {
            return Optional.empty();
        }
        done = Seen.of(table, source);
        if (hasDead || table.source(source).files().snapshot() != null) {
            Duration spread = (hasDead ? TURN_WITH_DEAD_ROWS : TURN).multipliedBy(tables);
            Duration wait = hasDead || spread.compareTo(patience(table)) > 0 ? spread : patience(table);
            dueAtNanos = System.nanoTime() + Sleep.about(wait).atMost().toNanos();
        }
        return sleep(table);
    }

    synchronized boolean isDue(Table table) {
        noteWaiting(table);
        return !Seen.of(table, source).equals(done)
                || hasEnough(table.source(source).files())
                || (dueAtNanos != null && System.nanoTime() - dueAtNanos >= 0);
    }

    synchronized void noteDone(Table table) {
        done = Seen.of(table, source);
        dueAtNanos = null;
    }

    synchronized Optional<Sleep> sleep(Table table) {
        if (isDue(table)) {
            return Optional.empty();
        }
        String name = source;
        Seen seen = done;
        boolean waits = !table.source(name).files().manifests().isEmpty();
        return Optional.of(Sleep.upTo(
                        dueAtNanos == null ? IDLE : Duration.ofNanos(Math.max(0, dueAtNanos - System.nanoTime())))
                .orWhen(later -> later.find(name)
                        .map(store -> !Seen.of(later, name).equals(seen)
                                || hasEnough(store.files())
                                || (!waits && !store.files().manifests().isEmpty()))
                        .orElse(true)));
    }

    private void noteWaiting(Table table) {
        if (!table.source(source).files().manifests().isEmpty()) {
            long latest = System.nanoTime() + patience(table).toNanos();
            dueAtNanos = dueAtNanos == null || latest - dueAtNanos < 0 ? latest : dueAtNanos;
        }
    }

    /** As long as enough hand-offs would take to come. Rows that no mover brings have none to wait for. */
    private Duration patience(Table table) {
        Duration usual = table.sources().stream()
                .map(Source::move)
                .filter(Objects::nonNull)
                .filter(move -> move.to().equals(source))
                .map(move -> move.every().duration())
                .min(Comparator.naturalOrder())
                .map(every -> every.compareTo(LONGEST_WAIT) < 0 ? every.multipliedBy(ENOUGH_MANIFESTS) : LONGEST_WAIT)
                .orElseGet(() -> table.source(source).files().manifests().isEmpty() ? LONGEST_WAIT : Duration.ZERO);
        return usual.compareTo(LONGEST_WAIT) < 0 ? usual : LONGEST_WAIT;
    }

    private static boolean hasEnough(FileBounds bounds) {
        return bounds.manifests().size() >= ENOUGH_MANIFESTS
                || bounds.manifests().stream().mapToLong(Manifest::rows).sum() >= ENOUGH_ROWS;
    }
}
