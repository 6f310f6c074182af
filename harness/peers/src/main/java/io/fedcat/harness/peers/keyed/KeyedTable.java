package io.fedcat.harness.peers.keyed;

import io.fedcat.harness.bench.check.Replay;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writing side of one table. */
final class KeyedTable {
    private static final Outcome<Receipt.Committed> FENCED =
            new Outcome.Refused<>(ErrorCode.CLAIM_ENDED, "the claim was taken over");

    private final Shelf shelf;
    private final Replay replay;
    private final Map<Long, Shelf.Fence> fences = new HashMap<>();
    private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);
    private @Nullable Seal seal;

    KeyedTable(Shelf shelf, Replay replay) {
        this.shelf = shelf;
        this.replay = replay;
    }

    void granted(Claim claim, Shelf.Fence fence) {
        fences.values().removeIf(earlier -> earlier.key().equals(fence.key()));
        fences.put(claim.token(), fence);
    }

    CompletableFuture<Outcome<Receipt.Committed>> commit(Change change) {
        CompletableFuture<Outcome<Receipt.Committed>> outcome = lastCommit.thenCompose(unused -> write(change));
        lastCommit = outcome;
        return outcome;
    }

    private CompletableFuture<Outcome<Receipt.Committed>> write(Change change) {
        Shelf.Fence fence = fences.get(tokenOf(change));
        if (fence == null && !(change instanceof Alter)) {
            return CompletableFuture.completedFuture(FENCED);
        }
        try {
            Table next = replay.decide(change, replay.table().changedAt() + 1);
            requireUnsealed(change);
            return shelf.write(next, fence).thenApply(written -> written ? saved(change, next) : FENCED);
        } catch (CatalogException refusal) {
            return CompletableFuture.completedFuture(
                    new Outcome.Refused<>(refusal.code(), refusal.problem().message()));
        }
    }

    private Outcome<Receipt.Committed> saved(Change change, Table next) {
        replay.apply(change, next);
        if (change instanceof Seal newSeal) {
            seal = newSeal;
        }
        return new Outcome.Saved<>(new Receipt.Committed(next.changedAt()));
    }

    private void requireUnsealed(Change change) {
        if (change instanceof Correct correct
                && seal != null
                && fences.containsKey(seal.token())
                && correct.positions().get(0) < seal.to()) {
            throw ErrorCode.ROW_SEALED.exception("the row is sealed");
        }
    }

    private static long tokenOf(Change change) {
        if (change instanceof Publish publish) {
            return publish.token();
        } else if (change instanceof HandOff handOff) {
            return handOff.token();
        } else if (change instanceof Correct correct) {
            return correct.token();
        } else if (change instanceof Seal seal) {
            return seal.token();
        }
        return change instanceof Fold fold ? fold.token() : 0;
    }
}
