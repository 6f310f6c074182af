package io.fedcat.workers.pool;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.Limits;
import io.fedcat.model.report.HealthList;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/** Finds the tables that a pool should take from others: those that they offer, and those that would even the pools out. */
final class Rebalancing {
    private static final Duration SEEK_OFFERS_EVERY = Duration.ofSeconds(5);

    /** Tables get busy and quiet again by themselves, and one that changes pools may have to read all its keys. */
    private static final Duration UNEVEN_FOR = Duration.ofMinutes(1);

    /** Each has a thread, since a store may hang. */
    private static final int MOST_PROBES = 32;

    /** Up to so many pages of health are read. Beyond, it asks for the troubled tables, which a node finds only now and then. */
    private static final int MOST_PAGES = 2;

    private final FedcatClient client;
    private final List<TablePattern> patterns;
    private final String self;
    private final Directory directory;
    private final Takeovers takeovers;
    private final Deque<TableName> wanted = new ArrayDeque<>();
    private final Set<TableName> offered = new HashSet<>();
    private final Map<TableName, CompletableFuture<Table>> probes = new HashMap<>();
    private long evenAtNanos = System.nanoTime();
    private long seekOffersAtNanos = System.nanoTime() + SEEK_OFFERS_EVERY.toNanos();

    Rebalancing(
            FedcatClient client, List<TablePattern> patterns, String self, Directory directory, Takeovers takeovers) {
        this.client = client;
        this.patterns = patterns;
        this.self = self;
        this.directory = directory;
        this.takeovers = takeovers;
    }

    /** Right after a full listing, unless its earlier decisions are still being carried out. */
    void balance() {
        if (isUnderWay() || !hasOthers()) {
            return;
        }
        long now = System.nanoTime();
        List<Balancer.Placed> tables = directory.all().stream()
                .filter(table -> self.equals(table.pool) || mayTake(table.name))
                .map(table -> new Balancer.Placed(table.name, Objects.requireNonNull(table.pool), table.activity(now)))
                .toList();
        List<TableName> toTake = Balancer.toTake(self, tables);
        if (toTake.isEmpty()) {
            evenAtNanos = now;
        } else if (Balancer.hasTooFew(self, tables) || now - evenAtNanos > UNEVEN_FOR.toNanos()) {
            wanted.addAll(toTake);
        }
    }

    /** @param isBehind whether it has too much work to relieve another pool of any. It still helps with a table that fails there. */
    void seekOffers(boolean isBehind) {
        if (!probes.isEmpty() || !hasOthers() || System.nanoTime() - seekOffersAtNanos < 0) {
            return;
        }
        seekOffersAtNanos = System.nanoTime() + SEEK_OFFERS_EVERY.toNanos();
        offered.retainAll(Set.copyOf(wanted));
        for (TableHealth table : health()) {
            if (table.problems().contains(PooledTable.OFFER)
                    && (!isBehind || table.status() == TableHealth.Status.FAILING)
                    && !wanted.contains(table.name())) {
                wanted.addFirst(table.name());
                offered.add(table.name());
            }
        }
    }

    /** Gives the outcomes of some probes once all those have ended, and then begins the next. */
    Map<TableName, CompletableFuture<Table>> probed(IntSupplier room) {
        if (probes.isEmpty()) {
            List<TableName> next = new ArrayList<>();
            int most = Math.min(room.getAsInt(), MOST_PROBES);
            if (most == 0) {
                wanted.clear();
            }
            while (next.size() < most && !wanted.isEmpty()) {
                TableName table = wanted.remove();
                if (mayTake(table)) {
                    next.add(table);
                }
            }
            Cuts.of(client, next).forEach((name, cut) -> {
                // An offer may be for a fault of that table's own.
                boolean isOffered = offered.remove(name);
                probes.put(name, cut.thenCompose(isOffered ? takeovers::probe : takeovers::probeBySite));
            });
        } else if (probes.values().stream().allMatch(CompletableFuture::isDone)) {
            Map<TableName, CompletableFuture<Table>> ended = Map.copyOf(probes);
            probes.clear();
            return ended;
        }
        return Map.of();
    }

    boolean isUnderWay() {
        return !wanted.isEmpty() || !probes.isEmpty();
    }

    private boolean hasOthers() {
        return directory.pools().stream().anyMatch(pool -> !pool.equals(self));
    }

    private boolean mayTake(TableName name) {
        KnownTable table = directory.find(name);
        return table != null
                && table.pool != null
                && !table.pool.equals(self)
                && table.mayBeClaimed(System.nanoTime())
                && takeovers.mayTry(name);
    }

    private List<TableHealth> health() {
        List<TableHealth> found = new ArrayList<>();
        int pagesLeft = directory.size() > MOST_PAGES * Limits.PAGE_SIZE ? 0 : MOST_PAGES * patterns.size();
        for (TablePattern pattern : patterns) {
            TableName after = null;
            do {
                if (pagesLeft-- == 0) {
                    return await(client.troubledTables(Limits.PAGE_SIZE)).tables();
                }
                HealthList page = await(client.health(pattern.namespace(), after, Limits.PAGE_SIZE));
                found.addAll(page.tables());
                after = page.more() ? found.get(found.size() - 1).name() : null;
            } while (after != null);
        }
        return found;
    }
}
