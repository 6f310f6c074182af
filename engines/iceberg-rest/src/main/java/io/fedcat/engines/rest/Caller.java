package io.fedcat.engines.rest;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** What the front asks of the catalog under one credential. */
final class Caller implements AutoCloseable {
    /** A read at a version gets at least as long as a fresh cut does by default. */
    private static final Duration MIN_PIN = Duration.ofMinutes(10);

    /** It is longer than the minimum, so that repeated reads of a version renew their pin only once a minute. */
    private static final Duration PIN_TTL = MIN_PIN.plusMinutes(1);

    private static final String HOLDER = "iceberg-rest";

    private final FedcatClient catalog;
    private final String pinPrefix = HOLDER + "-" + UUID.randomUUID() + "-";

    Caller(FedcatClient catalog) {
        this.catalog = catalog;
    }

    /** Takes a fresh cut of the table, or a cut at the version that its name gives. Either is pinned. */
    CompletableFuture<PinnedCut> cut(TableReference table) {
        Long version = table.version();
        return version == null ? catalog.cut(table.name()) : cutAt(version, List.of(table.name()));
    }

    /** Takes one of the {@link LagPins}. */
    CompletableFuture<?> hold(long version, Duration ttl) {
        String holder = HOLDER + "-busy";
        return catalog.submit(new TakePin(holder + "-" + UUID.randomUUID(), version, holder, ttl.toMillis()))
                .thenApply(Outcome::orThrow);
    }

    /** The tables that this caller may read in a namespace. */
    CompletableFuture<List<TableName>> tables(String namespace) {
        return tablesAfter(namespace, new ArrayList<>());
    }

    CompletableFuture<List<String>> namespaces() {
        return catalog.namespaces();
    }

    CompletableFuture<Boolean> hasTablesIn(String namespace) {
        return catalog.tables(namespace, null, 1)
                .thenApply(page -> !page.tables().isEmpty());
    }

    @Override
    public void close() {
        catalog.close();
    }

    private CompletableFuture<List<TableName>> tablesAfter(String namespace, List<TableName> found) {
        TableName last = found.isEmpty() ? null : found.get(found.size() - 1);
        return catalog.tables(namespace, last, Limits.PAGE_SIZE).thenCompose(page -> {
            page.tables().stream().map(TableList.Entry::name).forEach(found::add);
            return page.more() ? tablesAfter(namespace, found) : CompletableFuture.completedFuture(found);
        });
    }

    /** An engine loads a table several times for each query, and pins are limited, so all reads of a version share one pin. */
    private CompletableFuture<PinnedCut> cutAt(long version, List<TableName> tables) {
        String pin = pinPrefix + version;
        return catalog.cutAtPin(pin, tables)
                .thenCompose(cut -> cut.pinRemaining().compareTo(MIN_PIN) >= 0
                        ? CompletableFuture.completedFuture(cut)
                        : catalog.submit(new RenewPin(pin, PIN_TTL.toMillis()))
                                .thenApply(Outcome::orThrow)
                                .thenApply(renewed -> cut))
                .exceptionallyCompose(failure -> Problem.of(failure).code() == ErrorCode.UNKNOWN_PIN
                        ? take(pin, version).thenCompose(taken -> catalog.cutAtPin(pin, tables))
                        : CompletableFuture.failedFuture(failure))
                .thenApply(cut -> {
                    // Pins are listed, so another principal can learn the prefix and use one of these names first.
                    if (cut.version() != version) {
                        throw ErrorCode.PIN_EXISTS.exception(
                                "expected the pin %s to hold version %d; found %d", pin, version, cut.version());
                    }
                    return cut;
                });
    }

    private CompletableFuture<Void> take(String pin, long version) {
        return catalog.submit(new TakePin(pin, version, HOLDER, PIN_TTL.toMillis()))
                .<Void>thenApply(outcome -> {
                    outcome.orThrow();
                    return null;
                })
                // A concurrent request for the same version may have taken it.
                .exceptionallyCompose(failure -> Problem.of(failure).code() == ErrorCode.PIN_EXISTS
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure));
    }
}
