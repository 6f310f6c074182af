package io.fedcat.workers.pool;

import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.Location;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Keeps a pool from taking a table that it cannot run away from another pool. Only the probes are safe for any thread. */
final class Takeovers {
    private static final Duration PROBE_PATIENCE = Duration.ofSeconds(10);
    private static final Duration FIRST_BAN = Duration.ofMinutes(1);
    private static final Duration LAST_BAN = Duration.ofMinutes(32);

    private static final int PROBES_OF_A_SITE = 32;
    private static final Duration TRUSTED_FOR = Duration.ofMinutes(5);

    private record Trial(long sinceNanos, int passed, boolean hasFailed) {}

    private record Ban(long sinceNanos, Duration length) {
        boolean isOlderThan(Duration age) {
            return System.nanoTime() - sinceNanos > age.toNanos();
        }
    }

    private final StoreSettings settings;
    private final Set<TableName> probing = ConcurrentHashMap.newKeySet();
    private final Map<String, Trial> trials = new ConcurrentHashMap<>();
    private final Map<TableName, Ban> bans = new HashMap<>();

    Takeovers(StoreSettings settings) {
        this.settings = settings;
    }

    /** A table whose last probe still hangs gets no other, which would only cost another thread. */
    boolean mayTry(TableName table) {
        Ban ban = bans.get(table);
        return !probing.contains(table) && (ban == null || ban.isOlderThan(ban.length));
    }

    /**
     * Notes that a table has gone to another pool because it was stuck here. A probe does not find every fault, and a table may be
     * broken for all pools. So this pool leaves it alone, for longer each time.
     */
    void lostWhileStuck(TableName table) {
        bans.values().removeIf(ban -> ban.isOlderThan(LAST_BAN.multipliedBy(2)));
        Ban earlier = bans.get(table);
        Duration length = earlier == null ? FIRST_BAN : earlier.length.multipliedBy(2);
        bans.put(table, new Ban(System.nanoTime(), length.compareTo(LAST_BAN) < 0 ? length : LAST_BAN));
    }

    /** As {@link #probe}, for one of many tables. Once some of its site have passed lately and none has failed, it is only checked against the list of locations. */
    CompletableFuture<Table> probeBySite(Table table) {
        String site = Sites.of(table);
        if (site == null || table.sources().stream().anyMatch(source -> new Location(source.location()).isLocal())) {
            return probe(table);
        }
        trials.values().removeIf(trial -> System.nanoTime() - trial.sinceNanos > TRUSTED_FOR.toNanos());
        Trial trial = trials.computeIfAbsent(site, first -> new Trial(System.nanoTime(), 0, false));
        if (trial.hasFailed || trial.passed < PROBES_OF_A_SITE) {
            return probe(table)
                    .whenComplete((passed, failure) -> trials.computeIfPresent(
                            site,
                            (same, old) ->
                                    new Trial(old.sinceNanos, old.passed + 1, old.hasFailed || failure != null)));
        }
        table.sources().forEach(source -> settings.locations().require(table.name(), source.name(), source.location()));
        return CompletableFuture.completedFuture(table);
    }

    /** Gives the table once all its stores have answered this process, and fails otherwise. */
    CompletableFuture<Table> probe(Table table) {
        probing.add(table.name());
        return CompletableFuture.supplyAsync(
                        () -> {
                            try (Stores stores = Stores.onCallingThreads(settings)) {
                                table.sources().forEach(source -> stores.requireReachable(table, source));
                                return table;
                            } finally {
                                probing.remove(table.name());
                            }
                        },
                        task -> Scheduler.daemon(task, "fedcat-probe").start())
                .orTimeout(PROBE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }
}
