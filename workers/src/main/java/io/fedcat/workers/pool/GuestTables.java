package io.fedcat.workers.pool;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Helps to publish the heavy tables of other pools. A pool asks for that by holding a table by its first lane alone, or its publisher does
 * by taking a seat. Only the pool's own thread uses this.
 */
final class GuestTables {
    private static final Logger LOG = LoggerFactory.getLogger(GuestTables.class);

    /** Each costs a request. */
    private static final int LEAST_ASKED_PER_LOOK = 8;

    private static final int LOOKS_TO_ASK_ALL = 30;

    private static final Duration AFTER_A_FAILED_PROBE = Duration.ofSeconds(30);

    /** @param isPublished whether any publisher has a claim */
    private record Shared(Table table, boolean isPublished) {}

    private final FedcatClient client;
    private final Takeovers takeovers;
    private final Function<Table, PooledTable> create;
    private final Map<TableName, PooledTable> guests = new HashMap<>();
    private final Map<TableName, CompletableFuture<Table>> probes = new HashMap<>();
    private final Map<TableName, Long> dueAtNanos = new HashMap<>();

    GuestTables(FedcatClient client, Takeovers takeovers, Function<Table, PooledTable> create) {
        this.client = client;
        this.takeovers = takeovers;
        this.create = create;
    }

    /** @param others the tables of other pools that may be heavy */
    void look(Collection<TableName> others) {
        long now = System.nanoTime();
        dueAtNanos.keySet().retainAll(Set.copyOf(others));
        others.forEach(table -> dueAtNanos.putIfAbsent(table, now));
        Stream<TableName> longestUnasked = dueAtNanos.entrySet().stream()
                .filter(due -> due.getValue() - now <= 0 && takeovers.mayTry(due.getKey()))
                .sorted(Comparator.comparingLong(due -> due.getValue() - now))
                .limit(Math.max(LEAST_ASKED_PER_LOOK, others.size() / LOOKS_TO_ASK_ALL))
                .map(Map.Entry::getKey);
        Map<TableName, CompletableFuture<Optional<Shared>>> asked = new HashMap<>();
        Stream.of(guests.keySet().stream(), probes.keySet().stream(), longestUnasked)
                .flatMap(some -> some)
                .distinct()
                .forEach(table -> asked.put(table, ask(table)));
        asked.forEach((table, answer) -> {
            dueAtNanos.replace(table, now);
            try {
                await(answer).ifPresentOrElse(this::help, () -> leave(table));
            } catch (CatalogException e) {
                if (e.code() == ErrorCode.UNKNOWN_TABLE) {
                    leave(table);
                }
                LOG.debug("Could not ask whether {} needs help", table, e);
            }
        });
    }

    /** The publishers of a table that the pool now holds itself, which go on undisturbed. */
    Optional<PooledTable> promote(Table table) {
        probes.remove(table.name());
        return take(table);
    }

    private Optional<PooledTable> take(Table table) {
        if (guests.containsKey(table.name()) && guests.get(table.name()).id() != table.id()) {
            leave(table.name());
        }
        return Optional.ofNullable(guests.remove(table.name()));
    }

    /** Takes a table that the pool has held until now. The next look stops all its workers but the publishers. */
    void demote(TableName table, PooledTable pooled) {
        pooled.disown();
        guests.put(table, pooled);
    }

    boolean has(TableName table) {
        return guests.containsKey(table);
    }

    Stream<CompletableFuture<Void>> stop() {
        return guests.values().stream().map(PooledTable::stop);
    }

    private CompletableFuture<Optional<Shared>> ask(TableName table) {
        return client.claims(table).thenCompose(found -> {
            List<Claim> narrow = found.claims().stream()
                    .filter(claim -> claim.kind() == ClaimKind.POOL
                            && claim.lanes().stream().limit(2).count() == 1)
                    .toList();
            return narrow.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : client.cut(table).thenApply(cut -> shared(cut.table(), narrow, found.claims()));
        });
    }

    private static Optional<Shared> shared(Table table, List<Claim> narrow, List<Claim> all) {
        Set<String> logs = narrow.stream()
                .flatMap(claim -> table.find(claim.source()).stream())
                .filter(source ->
                        source.kind() == SourceKind.LOG && source.lanes().count() > 1)
                .map(Source::name)
                .collect(Collectors.toSet());
        boolean isPublished =
                all.stream().anyMatch(claim -> claim.kind() == ClaimKind.WRITE && logs.contains(claim.source()));
        return logs.isEmpty() ? Optional.empty() : Optional.of(new Shared(table, isPublished));
    }

    private void help(Shared shared) {
        Table table = shared.table;
        PooledTable guest = take(table).orElse(null);
        if (guest == null && shared.isPublished && !isReachable(table)) {
            return;
        }
        if (guest == null) {
            LOG.info("Helps to publish {}", table.name());
            guest = create.apply(table);
        }
        probes.remove(table.name());
        guests.put(table.name(), guest);
        guest.run(table, JobPlan.ofPublishers(table));
    }

    /** A publisher that cannot reach the stores would take lanes from those that can. The answer comes in a later look. */
    private boolean isReachable(Table table) {
        CompletableFuture<Table> probe = probes.computeIfAbsent(table.name(), name -> takeovers.probe(table));
        if (probe.isCompletedExceptionally()) {
            probes.remove(table.name());
            dueAtNanos.put(table.name(), System.nanoTime() + AFTER_A_FAILED_PROBE.toNanos());
            return false;
        }
        return probe.isDone();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a guest's rounds to end.
    private void leave(TableName table) {
        probes.remove(table);
        PooledTable guest = guests.remove(table);
        if (guest != null) {
            LOG.info("No longer helps to publish {}", table);
            guest.stop();
        }
    }
}
