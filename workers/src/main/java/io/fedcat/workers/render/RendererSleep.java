package io.fedcat.workers.render;

import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.Sleep;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/** When a pool's renderer is next needed: once enough rows are uncached, or cached ones may have moved or been corrected. */
final class RendererSleep {
    /** Only a round finds that cached files were deleted or damaged. */
    private static final Duration WITH_A_CACHE = Duration.ofMinutes(20);

    /** Where looking costs no money, or queries without the cache would take seconds. */
    private static final Duration WITH_A_WATCHED_CACHE = Duration.ofSeconds(5);

    private static final long WATCHED_ROWS = 1_000_000;

    /** The pool before may have ended between a hand-off and the round that takes its rows out of the index. */
    private static final Duration AFTER_A_TAKEOVER = Duration.ofHours(1);

    private static final Duration WITHOUT_A_CACHE = Duration.ofDays(14);

    private RendererSleep() {}

    static Optional<Sleep> first(Table table, long leastRows) {
        long shown = ends(table) - starts(table);
        boolean isUnwritten = table.sources().stream()
                .allMatch(source -> source.kind() == SourceKind.FILES || (source.isUnwritten() && ends(table) == 0));
        return shown >= leastRows
                ? Optional.empty()
                : Optional.of(until(table, leastRows - shown, isUnwritten ? WITHOUT_A_CACHE : AFTER_A_TAKEOVER));
    }

    static Optional<Sleep> after(Table table, TableCache.Left left, long leastRows) {
        return left.hasPatches()
                ? Optional.empty()
                : Optional.of(until(
                        table,
                        // So many are left only if they do not fit the schema.
                        left.uncached() < leastRows ? leastRows - left.uncached() : leastRows,
                        left.hasFiles() || left.uncached() >= leastRows ? withACache(table) : WITHOUT_A_CACHE));
    }

    private static Duration withACache(Table table) {
        boolean isLocal = TableCache.homeOf(table)
                .filter(home -> new Location(home.location()).isLocal())
                .isPresent();
        return isLocal || ends(table) - starts(table) >= WATCHED_ROWS ? WITH_A_WATCHED_CACHE : WITH_A_CACHE;
    }

    private static Sleep until(Table seen, long newRows, Duration atMost) {
        long ends = ends(seen);
        long starts = starts(seen);
        long revisions = revisions(seen);
        return Sleep.about(atMost)
                .orWhen(table -> ends(table) - ends >= newRows
                        || ends(table) < ends
                        || starts(table) != starts
                        || revisions(table) != revisions);
    }

    private static long ends(Table table) {
        return sum(table, source -> source.lanes().end());
    }

    private static long starts(Table table) {
        return sum(table, source -> source.lanes().start());
    }

    /** A log's changes with each publish. */
    private static long revisions(Table table) {
        return sum(
                table,
                source -> source.kind() == SourceKind.ROWS ? source.lanes().revision() : LaneVector.EMPTY);
    }

    private static long sum(Table table, Function<Source, LaneVector> bound) {
        return table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .flatMapToLong(source -> Arrays.stream(bound.apply(source).toArray()))
                .sum();
    }
}
