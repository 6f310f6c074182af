package io.fedcat.workers.pool;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.report.TableList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Notices between two long listings that a pool has lost its claims, and which tables have been created or defined anew. */
final class Sentry {
    private static final int MAX_ASKED_PER_LOOK = 32;

    private final FedcatClient client;
    private final List<List<TableList.Entry>> byPool;
    private long seenVersion;

    /** @param version that of the listing's first page */
    Sentry(FedcatClient client, Collection<TableList.Entry> listed, long version) {
        this.seenVersion = version;
        this.client = client;
        this.byPool = new ArrayList<>(listed.stream()
                .filter(table -> table.pool() != null)
                .collect(Collectors.groupingBy(table -> Objects.requireNonNull(table.pool())))
                .values());
    }

    /** Those since it last answered. It is empty if they fill a page, so that only a listing would show them all. */
    Optional<List<TableList.Entry>> newDefinitions(List<TablePattern> patterns) {
        long since = seenVersion;
        String namespace = patterns.size() == 1 ? patterns.get(0).namespace() : null;
        TableList page = client.tablesDefinedAfter(since, namespace, Limits.PAGE_SIZE)
                .exceptionally(failure -> new TableList(since, List.of(), false))
                .join();
        seenVersion = page.version();
        return page.more()
                ? Optional.empty()
                : Optional.of(page.tables().stream()
                        .filter(table -> patterns.stream().anyMatch(pattern -> pattern.matches(table.name())))
                        .toList());
    }

    /** A pool that dies loses all its claims, so asking for one is enough. */
    boolean findsAnAbandonedTable() {
        Collections.rotate(byPool, MAX_ASKED_PER_LOOK);
        List<CompletableFuture<Boolean>> asked = byPool.stream()
                .limit(MAX_ASKED_PER_LOOK)
                .map(tables ->
                        hasLostItsPool(tables.get(ThreadLocalRandom.current().nextInt(tables.size()))))
                .toList();
        return asked.stream().anyMatch(CompletableFuture::join);
    }

    /** A failure is no sign of it: the table may have been dropped, and a catalog that is too busy to answer needs no more listings. */
    private CompletableFuture<Boolean> hasLostItsPool(TableList.Entry table) {
        return client.claims(table.name())
                .handle((found, failure) -> failure == null
                        && found.claims().stream()
                                .noneMatch(claim -> claim.kind() == ClaimKind.POOL
                                        && claim.holder().equals(table.pool())));
    }
}
