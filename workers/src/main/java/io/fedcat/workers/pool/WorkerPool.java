package io.fedcat.workers.pool;

import static io.fedcat.client.Blocking.await;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.HeldClaim;
import io.fedcat.client.PinnedCut;
import io.fedcat.data.disk.Disk;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.HealthList;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs every worker that the definitions of many tables call for, in one process.
 *
 * <p>Pools divide the tables through pool claims. Those claims only keep two pools from doing the same work. Correctness rests
 * on the workers' own claims, so a pool that was frozen and still believes that it holds a table does no harm.
 *
 * <p>A pool in which a table is stuck says so in its reports, and keeps trying. Another pool takes the table over if it can reach
 * the stores, which it checks before any takeover. So a table is never left without a pool to report on it.
 *
 * <p>A heavy table is published by all pools together; see {@link GuestTables}.
 */
public final class WorkerPool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(2);
    private static final Duration SEEK_OFFERS_EVERY = Duration.ofSeconds(5);
    private static final Duration RETRY_CLAIM_AFTER = Duration.ofSeconds(10);

    /** For a heavy table. Without a renderer, its readers soon decode so much that they starve the publishers. */
    private static final Duration BRIEF_CLAIM = Duration.ofSeconds(2);

    /** A worker may be killed at any line. Letting it finish only spares its successor the wait for its claim. */
    private static final Duration GRACE = Duration.ofSeconds(5);

    /** Pools that start together then split the free tables, and take few from each other afterwards. */
    private static final int MAX_CLAIMS_PER_LOOK = 128;

    /** A pool that lists more tables than this rests in proportion, or it would keep one of a node's cores busy. */
    private static final int FEW_TABLES = 10_000;

    private static final int REST_PER_LISTING = 10;

    private final FedcatClient client;
    private final StoreSettings settings;
    private final PoolOptions options;
    private final String name;
    private final int cores = Runtime.getRuntime().availableProcessors();
    private final Scheduler scheduler = new Scheduler(cores);
    private final CountDownLatch stop = new CountDownLatch(1);
    private final CompletableFuture<Void> ended;

    // Only the pool's own thread uses what follows.
    private final Map<TableName, PooledTable> held = new HashMap<>();
    private final DroppedTables dropped = new DroppedTables(scheduler, this::contextOf);
    private final Map<TableName, Long> refusedAtNanos = new HashMap<>();
    private final Map<TableName, CompletableFuture<Table>> probes = new HashMap<>();
    private final Takeovers takeovers;
    private final GuestTables guests;
    private final LevelWatch concernsLevel;
    private long reportedAtNanos = System.nanoTime();
    private long soughtOffersAtNanos = System.nanoTime();

    private WorkerPool(FedcatClient client, StoreSettings settings, PoolOptions options) {
        this.client = client;
        this.concernsLevel = new LevelWatch(client, FormatLevel.LEVEL_18);
        this.settings = settings;
        this.options = options;
        this.takeovers = new Takeovers(settings);
        this.guests = new GuestTables(client, takeovers, this::pooled);
        this.name = options.name() + "-" + UUID.randomUUID().toString().substring(0, 6);
        this.ended = CompletableFuture.runAsync(this::run, task -> new Thread(task, "fedcat-pool").start());
    }

    /** @param client stays the caller's to close. It should {@linkplain ClientOptions#withHeldTables hold} as many tables as the pool runs. */
    public static WorkerPool start(FedcatClient client, StoreSettings settings, PoolOptions options) {
        Path inbox = options.inbox();
        if (inbox != null && !settings.locations().allowsEverything()) {
            // Tenants write to their inboxes too, and the error for a rejected file quotes it.
            Disk.shareWithTenantsBelow(inbox);
        }
        return new WorkerPool(client, settings, options);
    }

    /** The holder of its claims. */
    public String name() {
        return name;
    }

    /** Completes once the pool has stopped: after {@link #close}, or exceptionally after a bug. */
    public CompletableFuture<Void> ended() {
        return ended.copy();
    }

    /** Releases the tables to other pools, and waits a few seconds for the rounds that are under way. */
    @Override
    public void close() {
        stop.countDown();
        ended.join();
    }

    private void run() {
        LOG.info("The pool {} runs the workers of {}", name, options.tables());
        try (scheduler) {
            Duration pause = Duration.ZERO;
            long lookAtNanos = System.nanoTime();
            Sentry sentry = new Sentry(client, List.of(), 0);
            while (!stop.await(pause.toNanos(), TimeUnit.NANOSECONDS)) {
                if (System.nanoTime() - lookAtNanos < 0
                        && !sentry.findsAnAbandonedTable()
                        && followDefinitions(sentry)) {
                    report();
                    continue;
                }
                try {
                    long beganNanos = System.nanoTime();
                    Listed found = list();
                    Duration rest = found.tables().size() > FEW_TABLES
                            ? Duration.ofNanos(REST_PER_LISTING * (System.nanoTime() - beganNanos))
                            : Duration.ZERO;
                    sentry = new Sentry(
                            client, rest.isZero() ? List.of() : found.tables().values(), found.version());
                    pause = look(found, rest) ? Duration.ZERO : LOOK_EVERY;
                    lookAtNanos = System.nanoTime() + (pause.isZero() ? 0 : rest.toNanos());
                } catch (CatalogException e) {
                    LOG.warn("Could not list the tables, and goes on with those that it has: {}", e.getMessage());
                    pause = LOOK_EVERY;
                }
                report();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            awaitAll(
                    Stream.of(held.values().stream().map(PooledTable::stop), guests.stop(), Stream.of(dropped.stop()))
                            .flatMap(some -> some)
                            .toList(),
                    GRACE);
        }
    }

    /**
     * Brings the pool in line with the catalog. Returns whether more tables wait to be claimed.
     *
     * @param usableFor how long it may go on claiming the tables that were free in this listing
     */
    private boolean look(Listed found, Duration usableFor) {
        long staleAtNanos = System.nanoTime() + usableFor.toNanos();
        Map<TableName, TableList.Entry> listed = found.tables();
        letGo(listed, held.keySet());
        dropped.collect(found.dropped());
        replan(listed);
        held.values().forEach(PooledTable::replaceLostJobs);
        refusedAtNanos.values().removeIf(at -> System.nanoTime() - at > RETRY_CLAIM_AFTER.toNanos());
        List<TableList.Entry> wanted = wanted(listed);
        Iterator<TableList.Entry> free =
                wanted.stream().filter(table -> table.pool() == null).iterator();
        int atOnce = Math.max(MAX_CLAIMS_PER_LOOK, listed.size() / 1000);
        Map<TableName, CompletableFuture<Optional<Acquired>>> attempts = acquireNext(atOnce, free);
        takeOver(wanted, attempts);
        held.forEach((table, pooled) -> {
            if (pooled.needsAnotherClaim() && !refusedAtNanos.containsKey(table)) {
                attempts.put(
                        table,
                        acquire(definitionOf(Objects.requireNonNull(listed.get(table))), true, !pooled.isShared()));
            }
        });
        attempts.forEach(this::adopt);
        while (free.hasNext() && System.nanoTime() - staleAtNanos < 0 && stop.getCount() > 0) {
            report();
            acquireNext(atOnce, free).forEach(this::adopt);
        }
        guests.look(listed.values().stream()
                .filter(table -> !held.containsKey(table.name()))
                .toList());
        return free.hasNext();
    }

    /** Does the same for the tables that were defined during a rest. Returns false if they are too many for that. */
    private boolean followDefinitions(Sentry sentry) {
        Optional<List<TableList.Entry>> news = sentry.newDefinitions(options.tables());
        news.filter(tables -> !tables.isEmpty()).ifPresent(tables -> {
            Map<TableName, TableList.Entry> listed = new HashMap<>();
            tables.forEach(table -> listed.put(table.name(), table));
            letGo(listed, listed.keySet());
            replan(listed);
            Iterator<TableList.Entry> free = tables.stream()
                    .filter(table -> table.sources() > 0 && table.pool() == null)
                    .iterator();
            while (free.hasNext() && stop.getCount() > 0) {
                report();
                acquireNext(MAX_CLAIMS_PER_LOOK, free).forEach(this::adopt);
            }
        });
        return news.isPresent();
    }

    private Map<TableName, CompletableFuture<Optional<Acquired>>> acquireNext(
            int most, Iterator<TableList.Entry> free) {
        Map<TableName, CompletableFuture<Optional<Acquired>>> attempts = new HashMap<>();
        while (attempts.size() < most && free.hasNext()) {
            TableList.Entry table = free.next();
            attempts.put(table.name(), acquire(definitionOf(table), false, guests.has(table.name())));
        }
        return attempts;
    }

    /** The tables that would even out the pools, and those that are stuck in other pools. */
    private List<TableList.Entry> wanted(Map<TableName, TableList.Entry> listed) {
        List<TableList.Entry> candidates = listed.values().stream()
                .filter(table -> table.sources() > 0 && !refusedAtNanos.containsKey(table.name()))
                .filter(table -> !isAnothers(table) || takeovers.mayTry(table.name()))
                .toList();
        Set<TableName> offered = candidates.stream().anyMatch(this::isAnothers) ? offered() : Set.of();
        return Stream.concat(
                        candidates.stream().filter(table -> isAnothers(table) && offered.contains(table.name())),
                        Balancer.toClaim(name, candidates).stream())
                .distinct()
                .toList();
    }

    /** Probes run in the background, since a store may hang. A table is claimed in the first look after all have ended. */
    private void takeOver(
            List<TableList.Entry> wanted, Map<TableName, CompletableFuture<Optional<Acquired>>> attempts) {
        if (probes.isEmpty()) {
            wanted.stream()
                    .filter(this::isAnothers)
                    .limit(MAX_CLAIMS_PER_LOOK)
                    .forEach(table ->
                            probes.put(table.name(), definitionOf(table).thenCompose(takeovers::probe)));
        } else if (probes.values().stream().allMatch(CompletableFuture::isDone)) {
            probes.forEach((table, probe) -> {
                if (!probe.isCompletedExceptionally()
                        && !LaneBudget.admits(
                                LaneBudget.chargeOf(probe.join()), probe.join().id(), held.values())) {
                    refusedAtNanos.put(table, System.nanoTime());
                } else if (!held.containsKey(table) && !attempts.containsKey(table)) {
                    attempts.put(table, acquire(probe, true, guests.has(table)));
                }
            });
            probes.clear();
        }
    }

    private boolean isAnothers(TableList.Entry table) {
        return table.pool() != null && !table.pool().equals(name);
    }

    /** The tables whose pools ask for help. It gives none while probes run, and none if it has asked lately. */
    private Set<TableName> offered() {
        Set<TableName> offered = new HashSet<>();
        if (!probes.isEmpty() || System.nanoTime() - soughtOffersAtNanos < SEEK_OFFERS_EVERY.toNanos()) {
            return offered;
        }
        soughtOffersAtNanos = System.nanoTime();
        for (TablePattern pattern : options.tables()) {
            TableName after = null;
            HealthList page;
            do {
                page = await(client.health(pattern.namespace(), after, Limits.PAGE_SIZE));
                for (TableHealth table : page.tables()) {
                    after = table.name();
                    if (table.problems().contains(PooledTable.OFFER)) {
                        offered.add(table.name());
                    }
                }
            } while (page.more());
        }
        return offered;
    }

    private record Listed(Map<TableName, TableList.Entry> tables, Set<TableList.Dropped> dropped, long version) {}

    private Listed list() {
        long version = Long.MAX_VALUE;
        Set<TableList.Dropped> waiting = new HashSet<>();
        Map<TableName, TableList.Entry> listed = new HashMap<>();
        for (TablePattern pattern : options.tables()) {
            TableName after = null;
            TableList page;
            do {
                page = await(client.tables(pattern.namespace(), after, Limits.PAGE_SIZE));
                version = Math.min(version, page.version());
                for (TableList.Entry table : page.tables()) {
                    after = table.name();
                    if (pattern.matches(table.name())) {
                        listed.put(table.name(), table);
                    }
                }
            } while (page.more());
            page.dropped().stream()
                    .filter(table -> pattern.matches(table.name()))
                    .forEach(waiting::add);
        }
        return new Listed(listed, waiting, version);
    }

    private void letGo(Map<TableName, TableList.Entry> listed, Set<TableName> among) {
        for (TableName table : among.stream().filter(held::containsKey).toList()) {
            TableList.Entry now = listed.get(table);
            PooledTable pooled = Objects.requireNonNull(held.get(table));
            if (now == null) {
                LOG.info("{} was dropped. Its stores are freed once no cut of it is pinned", table);
                held.remove(table).stop();
            } else if (now.id() == pooled.id() && pooled.isShared() && !pooled.isStuck() && !name.equals(now.pool())) {
                LOG.info("Only publishes {} for now, since its pool claim has ended", table);
                guests.demote(table, held.remove(table));
            } else if (now.id() != pooled.id() || !name.equals(now.pool())) {
                LOG.info("Gives up {}, whose pool claim has ended", table);
                if (pooled.isStuck()) {
                    takeovers.lostWhileStuck(table);
                }
                held.remove(table).stop();
            }
        }
    }

    /** Sources and move policies change only with the schema id. */
    private void replan(Map<TableName, TableList.Entry> listed) {
        Map<TableName, CompletableFuture<Table>> definitions = new HashMap<>();
        held.forEach((table, pooled) -> {
            TableList.Entry now = listed.get(table);
            if ((now != null && now.schemaId() > pooled.schemaId())
                    || (pooled.isDeclined() && LaneBudget.admits(pooled.charge(), pooled.id(), held.values()))) {
                definitions.put(table, client.cut(table).thenApply(PinnedCut::table));
            }
        });
        forEachReadable(definitions, table -> plan(Objects.requireNonNull(held.get(table.name())), table));
    }

    /** A table whose cut fails keeps its workers until the next look. It may fail for good, so it must not end this look for the others. */
    static void forEachReadable(Map<TableName, CompletableFuture<Table>> definitions, Consumer<Table> plan) {
        definitions.forEach((table, definition) -> {
            try {
                plan.accept(await(definition));
            } catch (CatalogException e) {
                LOG.warn("Could not read the new definition of {}: {}", table, e.getMessage());
            }
        });
    }

    private record Acquired(Table table, HeldClaim claim, boolean byFirstLane) {}

    private CompletableFuture<Table> definitionOf(TableList.Entry entry) {
        return client.cut(entry.name()).thenApply(PinnedCut::table);
    }

    /** Gives nothing if another pool was quicker. A free table is claimed by its first lane if publishers have seats in the others. */
    private CompletableFuture<Optional<Acquired>> acquire(
            CompletableFuture<Table> definition, boolean takeOver, boolean byFirstLane) {
        return definition.thenCompose(table -> {
            Source first = table.sources().get(0);
            boolean hasSeats = first.kind() == SourceKind.LOG;
            LaneSet lanes = byFirstLane && hasSeats ? LaneSet.of(0) : LaneSet.NONE;
            return client.submit(new AcquireClaim(
                            table.name(),
                            first.name(),
                            ClaimKind.POOL,
                            lanes,
                            name,
                            Math.min(
                                    PoolOptions.leavingTimeToStart(options.claimTtl())
                                            .toMillis(),
                                    byFirstLane && hasSeats ? BRIEF_CLAIM.toMillis() : Long.MAX_VALUE),
                            takeOver))
                    .thenCompose(outcome -> {
                        if (outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.CLAIM_HELD) {
                            return hasSeats && !byFirstLane
                                    ? acquire(definition, false, true)
                                    : completedFuture(Optional.empty());
                        }
                        HeldClaim claim = client.keepRenewed(outcome.orThrow().claim());
                        return completedFuture(Optional.of(new Acquired(table, claim, byFirstLane)));
                    });
        });
    }

    private void adopt(TableName table, CompletableFuture<Optional<Acquired>> attempt) {
        try {
            attempt.join().ifPresent(acquired -> {
                PooledTable pooled = held.get(table);
                if (pooled == null) {
                    pooled = guests.promote(acquired.table).orElseGet(() -> pooled(acquired.table));
                    held.put(table, pooled);
                    plan(pooled, acquired.table);
                    LOG.info("Takes on {}", table);
                }
                pooled.hold(acquired.claim, acquired.byFirstLane);
            });
        } catch (CompletionException e) {
            // As when the table is in quarantine, the pool's principal may not write to it, or a probe has failed.
            LOG.warn("Could not claim {}: {}", table, e.getMessage());
            refusedAtNanos.put(table, System.nanoTime());
        }
    }

    private PooledTable pooled(Table table) {
        return new PooledTable(table.id(), contextOf(table.name()), scheduler);
    }

    /** It has stores of its own, which its user must close. */
    private WorkerContext contextOf(TableName table) {
        return WorkerContext.of(client, Stores.onCallingThreads(settings), table, name)
                .withClaimTtl(options.claimTtl())
                .withListener(options.listener());
    }

    private void plan(PooledTable pooled, Table table) {
        long charge = LaneBudget.chargeOf(table);
        boolean admitted = LaneBudget.admits(charge, table.id(), held.values());
        pooled.setCharge(charge, admitted);
        pooled.run(table.schema().id(), admitted ? JobPlan.of(table, cores, options.inbox()) : List.of());
    }

    /** A node that misses a report gets the next one, so nothing waits for the answers. */
    private void report() {
        if (System.nanoTime() - reportedAtNanos < REPORT_EVERY.toNanos()) {
            return;
        }
        reportedAtNanos = System.nanoTime();
        List<PoolReport.Entry> entries = held.values().stream()
                .map(PooledTable::report)
                .map(entry -> entry.concerns().isEmpty() || concernsLevel.isReached() ? entry : entry.withoutConcerns())
                .toList();
        for (int first = 0; first < entries.size(); first += PoolReport.MAX_TABLES) {
            client.report(new PoolReport(
                    name, entries.subList(first, Math.min(first + PoolReport.MAX_TABLES, entries.size()))));
        }
    }

    private static void awaitAll(List<CompletableFuture<Void>> futures, Duration limit) {
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(late -> null)
                .join();
    }
}
