package io.fedcat.server.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.report.Activity;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.server.monitor.SeenTables.Seen;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds lanes that are not moving, by looking at the catalog now and then. A commit pays nothing for it. A lag counts from
 * this node's first look, so after a restart it is too low.
 */
public final class HandOffLags {
    private static final long MIN_REST_NANOS = SECONDS.toNanos(1);
    private static final long MAX_REST_NANOS = SECONDS.toNanos(60);

    /** So that many tables are looked at less often, rather than at more cost. */
    private static final int REST_PER_WORK = 200;

    private final SeenTables tables = new SeenTables();
    private volatile Map<SourceKind, HandOffBacklog> arrears = Map.of();

    private @Nullable CatalogTag lookedAtTag;
    private long lookedAtVersion;
    private long endedIdsAtLook;

    /** @param afterEach runs after each look, and shares its pacing */
    void watch(Supplier<Catalog> catalog, BiConsumer<Catalog, Pace> afterEach, BooleanSupplier behind) {
        keepLooking(
                Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-lags", true)),
                () -> {
                    Pace pace = new Pace(behind);
                    look(catalog.get(), pace);
                    afterEach.accept(catalog.get(), pace);
                    return restAfter(pace);
                },
                MIN_REST_NANOS);
    }

    List<Activity.Lag> of(Table table, long nowMs) {
        Seen seen = tables.get(table.id());
        if (seen == null && table.sources().size() < 2) {
            return List.of();
        }
        return (seen == null ? see(table, null, nowMs) : seen)
                .sources().stream()
                        .map(lag -> new Activity.Lag(lag.source(), lag.lagMs(nowMs)))
                        .toList();
    }

    /** The lag of a source's worst lane. */
    long longestMs(long tableId, String source, long nowMs) {
        SourceLag lag = find(tables.get(tableId), source);
        return lag == null ? 0 : lag.longestMs(nowMs);
    }

    /** As of the last look, so that asking costs the same however many tables there are. */
    public HandOffBacklog of(SourceKind kind) {
        return arrears.getOrDefault(kind, HandOffBacklog.NONE);
    }

    void look(Catalog catalog, Pace pace) {
        long nowMs = catalog.clock().clockMs();
        // A founder of a restored cluster may take over another's catalog, whose versions are not its own.
        boolean same = catalog.tag().equals(lookedAtTag);
        if (!same || catalog.endedTableIds() != endedIdsAtLook) {
            tables.removeIf(seen -> {
                pace.step();
                return catalog.idOf(seen.name()) != seen.id();
            });
        }
        catalog.forEachTableChangedAfter(same ? lookedAtVersion : 0, table -> {
            pace.step();
            Seen seen = see(table, tables.get(table.id()), nowMs);
            // The rows of a table with one source have nowhere to go.
            if (table.sources().size() < 2 || seen.sources().stream().allMatch(lag -> lag.positions() == 0)) {
                tables.remove(table.id());
            } else {
                tables.put(seen);
            }
        });
        lookedAtTag = catalog.tag();
        lookedAtVersion = catalog.version();
        endedIdsAtLook = catalog.endedTableIds();
        arrears = Map.of(
                SourceKind.LOG, tables.backlogOf(SourceKind.LOG, pace),
                SourceKind.ROWS, tables.backlogOf(SourceKind.ROWS, pace));
    }

    private void keepLooking(ScheduledExecutorService thread, LongSupplier look, long restNanos) {
        Runnable next = () -> keepLooking(thread, look, look.getAsLong());
        thread.schedule(next, restNanos, NANOSECONDS);
    }

    private static long restAfter(Pace look) {
        long worked = look.workedNanos();
        long earned = Math.max(Pace.LEAST_REST_PER_WORK * worked, Math.min(MAX_REST_NANOS, REST_PER_WORK * worked));
        return Math.max(MIN_REST_NANOS, earned - look.restedNanos());
    }

    private static Seen see(Table table, @Nullable Seen before, long nowMs) {
        List<SourceLag> sources = table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .map(source -> SourceLag.of(table.name(), source, find(before, source.name()), nowMs))
                .toList();
        return new Seen(table.id(), table.name(), sources);
    }

    private static @Nullable SourceLag find(@Nullable Seen seen, String source) {
        return seen == null
                ? null
                : seen.sources().stream()
                        .filter(lag -> lag.source().equals(source))
                        .findAny()
                        .orElse(null);
    }
}
