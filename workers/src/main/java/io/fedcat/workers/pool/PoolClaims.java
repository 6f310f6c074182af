package io.fedcat.workers.pool;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.HeldClaim;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Acquires a pool's claims on tables. */
record PoolClaims(FedcatClient client, String pool, Duration claimTtl) {
    /** For a heavy table. Without a renderer, its readers soon decode so much that they starve the publishers. */
    private static final Duration BRIEF_CLAIM = Duration.ofSeconds(2);

    sealed interface Attempt {}

    record Acquired(Table table, HeldClaim claim, boolean byFirstLane) implements Attempt {}

    /** @param holder the pool that was quicker, unless it has let go already */
    record Taken(@Nullable String holder) implements Attempt {}

    /** Whether a pool claim is on the table, and not only a publisher's seat. */
    static boolean isOwners(Claim claim) {
        return claim.lanes().equals(LaneSet.NONE) || claim.lanes().contains(0);
    }

    /** A free table is claimed by its first lane if publishers have seats in the others. */
    CompletableFuture<Attempt> acquire(Table table, boolean takeOver, boolean byFirstLane) {
        if (table.sources().isEmpty()) {
            return completedFuture(new Taken(null));
        }
        Source first = table.sources().get(0);
        boolean narrow = byFirstLane && first.kind() == SourceKind.LOG;
        long ttlMs = Math.min(
                PoolOptions.leavingTimeToStart(claimTtl).toMillis(), narrow ? BRIEF_CLAIM.toMillis() : Long.MAX_VALUE);
        LaneSet lanes = narrow ? LaneSet.of(0) : LaneSet.NONE;
        return client.submit(new AcquireClaim(table.name(), first.name(), ClaimKind.POOL, lanes, pool, ttlMs, takeOver))
                .thenCompose(outcome -> outcome instanceof Outcome.Refused<?> refused
                                && refused.code() == ErrorCode.CLAIM_HELD
                        ? afterRefusal(table, !byFirstLane && first.kind() == SourceKind.LOG)
                        : completedFuture(new Acquired(
                                table, client.keepRenewed(outcome.orThrow().claim()), byFirstLane)));
    }

    private CompletableFuture<Attempt> afterRefusal(Table table, boolean mayHaveSeats) {
        String first = table.sources().get(0).name();
        return client.claims(table.name()).thenCompose(found -> {
            Optional<String> holder = found.claims().stream()
                    .filter(claim ->
                            claim.kind() == ClaimKind.POOL && claim.source().equals(first) && isOwners(claim))
                    .map(Claim::holder)
                    .findAny();
            boolean hasSeats =
                    found.claims().stream().anyMatch(claim -> claim.kind() == ClaimKind.POOL && !isOwners(claim));
            return holder.isEmpty() && mayHaveSeats && hasSeats
                    ? acquire(table, false, true)
                    : completedFuture(new Taken(holder.orElse(null)));
        });
    }
}
