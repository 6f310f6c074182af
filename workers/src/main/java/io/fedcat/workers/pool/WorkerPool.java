package io.fedcat.workers.pool;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.HeldClaim;
import io.fedcat.data.disk.Disk;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs every worker that the definitions of many tables call for, in one process.
 *
 * <p>Pools divide the tables through pool claims. Those claims only keep two pools from doing the same work. Correctness rests
 * on the workers' own claims, so a pool that was frozen and still believes that it holds a table does no harm.
 *
 * <p>A pool in which a table is stuck says so in its reports, and keeps trying. Another pool takes the table over if it can reach
 * the stores, which it checks before any takeover. So a table is never left without a pool to report on it.
 *
 * <p>Most tables sleep, and the pool's thread attends only to those in which something happens; see {@link Attention}.
 *
 * <p>A heavy table is published by all pools together; see {@link GuestTables}.
 */
public final class WorkerPool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration TEND_EVERY = Duration.ofSeconds(1);
    private static final Duration RETRY_CLAIM_AFTER = Duration.ofSeconds(10);
    private static final Duration OFFER_AFTER = Duration.ofSeconds(30);

    /** A worker may be killed at any line. Letting it finish only spares its successor the wait for its claim. */
    private static final Duration GRACE = Duration.ofSeconds(5);

    /** It begins with few, since pools that start together learn of each other only by being refused. */
    private static final int FEWEST_CLAIMS_AT_ONCE = 128;

    private static final int MOST_CLAIMS_AT_ONCE = 1024;

    /** In a larger catalog only busy tables are asked whether they need help. */
    private static final int FEW_TABLES = 64;

    private static final int MOST_LOGGED_BY_NAME = 128;

    private final FedcatClient client;
    private final PoolOptions options;
    private final String name;
    private final int cores = Runtime.getRuntime().availableProcessors();
    private final Scheduler scheduler = new Scheduler(cores);
    private final Stores stores;
    private final Attention attention = new Attention();
    private final Queue<HeldClaim> lostClaims = new ConcurrentLinkedQueue<>();
    private final CountDownLatch stop = new CountDownLatch(1);
    private final CompletableFuture<Void> ended;

    // Only the pool's own thread uses what follows.
    private final Map<TableName, PooledTable> held = new HashMap<>();
    private final Directory directory = new Directory();
    private final LaneBudget lanes = new LaneBudget();
    private final Room room = new Room();
    private final Overload overload = new Overload(scheduler, OFFER_AFTER);
    private final List<PooledTable> unread = new ArrayList<>();
    private final DroppedTables dropped;
    private final Lookout lookout;
    private final FreeTables free;
    private final PoolClaims claims;
    private final Takeovers takeovers;
    private final Rebalancing rebalancing;
    private final GuestTables guests;
    private final Reporter reporter;
    private int claimsAtOnce = FEWEST_CLAIMS_AT_ONCE;
    private @Nullable Clock clock;
    private boolean hasJustListed;
    private long tendAtNanos = System.nanoTime();
    private long reportAtNanos = System.nanoTime() + Reporter.EVERY.toNanos();

    private WorkerPool(FedcatClient client, StoreSettings settings, PoolOptions options) {
        this.client = client;
        this.options = options;
        this.name = options.name() + "-" + UUID.randomUUID().toString().substring(0, 6);
        this.stores = Stores.onCallingThreads(settings);
        this.dropped = new DroppedTables(scheduler, table -> contextOf(table, Stores.onCallingThreads(settings)));
        this.lookout = new Lookout(client, options.tables(), name, directory, new Sightings());
        this.free = new FreeTables(directory, name);
        this.claims = new PoolClaims(client, name, options.claimTtl());
        this.takeovers = new Takeovers(settings);
        this.rebalancing = new Rebalancing(client, options.tables(), name, directory, takeovers);
        this.guests = new GuestTables(client, takeovers, this::pooled);
        this.reporter = new Reporter(client, name);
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
            while (!stop.await(pause.toNanos(), TimeUnit.NANOSECONDS)) {
                try {
                    pause = look() ? Duration.ZERO : TICK;
                } catch (CatalogException e) {
                    LOG.warn("Could not ask the catalog, and goes on with the tables that it has: {}", e.getMessage());
                    pause = TEND_EVERY;
                }
                report();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            List<CompletableFuture<Void>> stopped = Stream.of(
                            held.values().stream().map(PooledTable::stop), guests.stop(), Stream.of(dropped.stop()))
                    .flatMap(some -> some)
                    .toList();
            awaitWithin(
                    GRACE,
                    CompletableFuture.allOf(stopped.toArray(CompletableFuture<?>[]::new))
                            .whenCompleteAsync((unused, failure) -> stores.close()));
        }
    }

    /** Brings the pool a step closer to the catalog. Returns whether more is to be done at once. */
    private boolean look() {
        if (clock == null) {
            clock = await(client.clock());
        }
        for (HeldClaim claim = lostClaims.poll(); claim != null; claim = lostClaims.poll()) {
            PooledTable pooled = held.get(claim.claim().table());
            if (pooled != null && pooled.isHeldBy(claim)) {
                directory.setPool(pooled.name(), null);
                letGo(pooled);
            }
        }
        boolean listing = lookout.look();
        readOutdated();
        boolean claiming = claimFree();
        if (System.nanoTime() - tendAtNanos >= 0) {
            tendAtNanos = System.nanoTime() + TEND_EVERY.toNanos();
            tend();
        }
        if (!claiming) {
            takeFromOthers();
        }
        return listing || claiming;
    }

    private final class Sightings implements Lookout.Listener {
        @Override
        public void saw(TableList.Entry table) {
            PooledTable pooled = held.get(table.name());
            if (pooled == null) {
                if (name.equals(table.pool())) {
                    // The outcome of its claim was lost, so that will expire.
                    directory.setPool(table.name(), null);
                    directory.putOff(table.name(), TEND_EVERY);
                }
            } else if (table.id() != pooled.id()) {
                giveUp(pooled);
            } else if (!name.equals(table.pool())) {
                letGo(pooled);
            } else if (table.changedAt() != pooled.changedAt()) {
                attention.outdate(pooled);
            }
        }

        @Override
        public void gone(TableName table) {
            PooledTable pooled = held.get(table);
            if (pooled != null) {
                LOG.info("{} was dropped. Its stores are freed once no cut of it is pinned", table);
                giveUp(pooled);
            }
        }

        @Override
        public void listed(Set<TableList.Dropped> waiting, boolean all) {
            dropped.collect(waiting);
            hasJustListed = hasJustListed || all;
        }
    }

    /** Shows each table that has changed, or in which a job has fallen asleep, a new cut. */
    private void readOutdated() {
        List<PooledTable> tables = attention.takeOutdated();
        tables.removeIf(PooledTable::isStopped);
        long askedAtNanos = System.nanoTime();
        Map<TableName, CompletableFuture<Table>> cuts =
                Cuts.of(client, tables.stream().map(PooledTable::name).toList());
        Failures failures = new Failures();
        for (PooledTable pooled : tables) {
            try {
                Table table = Objects.requireNonNull(cuts.get(pooled.name())).join();
                boolean isPlanned = table.schema().id() == pooled.schemaId();
                if (table.id() == pooled.id() && isHeld(pooled) && (!isPlanned || lanes.hasDeclined(table.name()))) {
                    plan(pooled, table);
                } else if (table.id() == pooled.id() && isPlanned) {
                    pooled.see(table, askedAtNanos);
                }
            } catch (CompletionException e) {
                // It may fail for good, so it must not end this look for the others.
                unread.add(pooled);
                failures.add(pooled.name(), e);
            }
        }
        failures.warn("read");
    }

    /** Returns whether more wait to be claimed. */
    private boolean claimFree() {
        if (directory.free().isEmpty()) {
            return false;
        }
        List<TableName> next = free.next(claimsAtOnce, () -> room.forMoreThan(held.size()));
        if (free.awaitsOthers()) {
            lookout.hurry();
        }
        if (next.isEmpty()) {
            return false;
        }
        Map<TableName, CompletableFuture<PoolClaims.Attempt>> attempts = new HashMap<>();
        Cuts.of(client, next).forEach((table, cut) -> {
            boolean byFirstLane = guests.has(table);
            attempts.put(table, cut.thenCompose(definition -> claims.acquire(definition, false, byFirstLane)));
        });
        boolean gotMost = adopt(attempts) > attempts.size() / 2;
        claimsAtOnce = gotMost ? Math.min(MOST_CLAIMS_AT_ONCE, 2 * claimsAtOnce) : FEWEST_CLAIMS_AT_ONCE;
        return !free.isEmpty();
    }

    private void takeFromOthers() {
        if (hasJustListed && !free.awaitsOthers() && !overload.isBehind()) {
            rebalancing.balance();
        }
        hasJustListed = false;
        rebalancing.seekOffers(overload.isBehind());
        if (!rebalancing.isUnderWay()) {
            return;
        }
        Map<TableName, CompletableFuture<PoolClaims.Attempt>> attempts = new HashMap<>();
        rebalancing.probed(() -> room.forMoreThan(held.size())).forEach((table, probe) -> {
            boolean byFirstLane = guests.has(table);
            if (!probe.isCompletedExceptionally() && !lanes.hasRoomFor(probe.join())) {
                directory.putOff(table, RETRY_CLAIM_AFTER);
            } else if (!held.containsKey(table)) {
                attempts.put(table, probe.thenCompose(definition -> claims.acquire(definition, true, byFirstLane)));
            }
        });
        adopt(attempts);
    }

    private void tend() {
        List<PooledTable> stirred = attention.stirred();
        stirred.forEach(PooledTable::tend);
        stirred.removeIf(table -> !isHeld(table));
        overload.look(stirred);
        unread.forEach(attention::outdate);
        unread.clear();
        lanes.fitting().stream().map(held::get).filter(Objects::nonNull).forEach(attention::outdate);
        Map<TableName, CompletableFuture<PoolClaims.Attempt>> attempts = new HashMap<>();
        for (PooledTable pooled : stirred) {
            if (pooled.needsAnotherClaim() && directory.mayBeClaimed(pooled.name())) {
                boolean byFirstLane = !pooled.isShared();
                attempts.put(
                        pooled.name(),
                        client.cut(pooled.name()).thenCompose(cut -> claims.acquire(cut.table(), true, byFirstLane)));
            }
        }
        adopt(attempts);
        guests.look((directory.size() <= FEW_TABLES ? directory.all() : directory.busy())
                .stream()
                        .filter(table -> table.pool != null && !held.containsKey(table.name))
                        .map(table -> table.name)
                        .toList());
        clock = await(client.clock());
        scheduler.wakeUpTo(clock.horizon());
    }

    /** Returns how many it has got. */
    private int adopt(Map<TableName, CompletableFuture<PoolClaims.Attempt>> attempts) {
        List<TableName> taken = new ArrayList<>();
        Failures failures = new Failures();
        attempts.forEach((table, attempt) -> {
            try {
                PoolClaims.Attempt outcome = attempt.join();
                if (outcome instanceof PoolClaims.Acquired acquired && adopt(acquired)) {
                    taken.add(table);
                } else if (outcome instanceof PoolClaims.Taken other && !held.containsKey(table)) {
                    // A claim in its own name has lost its outcome, and will expire.
                    directory.setPool(table, name.equals(other.holder()) ? null : other.holder());
                    directory.putOff(table, TEND_EVERY);
                }
            } catch (CompletionException e) {
                // As when the table is in quarantine, the pool's principal may not write to it, or a probe has failed.
                failures.add(table, e);
                directory.putOff(table, Cuts.isCatalogDown(e) ? TEND_EVERY : RETRY_CLAIM_AFTER);
                if (Cuts.isDropped(e) && !held.containsKey(table)) {
                    directory.remove(table);
                }
            }
        });
        failures.warn("claim");
        if (held.size() <= MOST_LOGGED_BY_NAME || taken.size() == 1) {
            taken.forEach(table -> LOG.info("Takes on {}", table));
        } else if (!taken.isEmpty()) {
            LOG.info("Takes on {} and {} more tables, and now has {}", taken.get(0), taken.size() - 1, held.size());
        }
        return taken.size();
    }

    /** Returns whether the table is new to the pool. */
    private boolean adopt(PoolClaims.Acquired acquired) {
        Table table = acquired.table();
        PooledTable pooled = held.get(table.name());
        boolean isNew = pooled == null;
        if (pooled == null) {
            pooled = guests.promote(table).orElseGet(() -> pooled(table));
            held.put(table.name(), pooled);
            plan(pooled, table);
            reporter.add(pooled);
            if (pooled.isAtRest()) {
                client.forget(table.name());
            }
        }
        HeldClaim claim = acquired.claim();
        pooled.hold(claim, acquired.byFirstLane());
        var unused = claim.lost().thenRun(() -> lostClaims.add(claim));
        directory.setPool(table.name(), name);
        return isNew;
    }

    /** Its pool claim has ended. */
    private void letGo(PooledTable pooled) {
        if (pooled.isShared() && !pooled.isStuck()) {
            LOG.info("Only publishes {} for now, since its pool claim has ended", pooled.name());
            lanes.release(pooled.name());
            held.remove(pooled.name());
            guests.demote(pooled.name(), pooled);
            return;
        }
        LOG.atLevel(held.size() <= MOST_LOGGED_BY_NAME || !pooled.isAtRest() ? Level.INFO : Level.DEBUG)
                .log("Gives up {}, whose pool claim has ended", pooled.name());
        if (pooled.isOffered()) {
            takeovers.lostWhileStuck(pooled.name());
        }
        giveUp(pooled);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for its rounds to end.
    private void giveUp(PooledTable pooled) {
        held.remove(pooled.name());
        lanes.release(pooled.name());
        pooled.disown();
        pooled.stop();
    }

    private boolean isHeld(PooledTable pooled) {
        return pooled.equals(held.get(pooled.name()));
    }

    private PooledTable pooled(Table table) {
        return new PooledTable(table.id(), contextOf(table.name(), stores), scheduler, attention);
    }

    private WorkerContext contextOf(TableName table, Stores opener) {
        return WorkerContext.of(client, opener, table, name)
                .withClaimTtl(options.claimTtl())
                .withListener(options.listener());
    }

    /** Sources and move policies change only with the schema id. */
    private void plan(PooledTable pooled, Table table) {
        boolean admitted = lanes.admit(table);
        pooled.setDeclined(!admitted);
        pooled.run(table, admitted ? JobPlan.of(table, cores, options.inbox(), directory.size()) : List.of());
        pooled.join(table, Objects.requireNonNull(clock));
    }

    private void report() {
        if (System.nanoTime() - reportAtNanos >= 0) {
            reportAtNanos = System.nanoTime() + Reporter.EVERY.toNanos();
            reporter.report(attention.stirred(), held.size(), this::isHeld);
        }
    }

    /** Thousands of tables may fail for one reason. */
    private static final class Failures {
        private final List<String> named = new ArrayList<>();
        private int others;

        void add(TableName table, CompletionException failure) {
            if (named.size() < 8) {
                named.add(table + ": " + failure.getMessage());
            } else {
                others++;
            }
        }

        void warn(String verb) {
            named.forEach(failure -> LOG.warn("Could not {} {}", verb, failure));
            if (others > 0) {
                LOG.warn("Could not {} {} more tables", verb, others);
            }
        }
    }

    private static void awaitWithin(Duration limit, CompletableFuture<Void> future) {
        future.copy()
                .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(late -> null)
                .join();
    }
}
