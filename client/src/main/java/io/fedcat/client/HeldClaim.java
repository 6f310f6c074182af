package io.fedcat.client;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import java.util.concurrent.CompletableFuture;

/**
 * A claim that its client renews. Holding one proves nothing: it may end at any moment, and only the catalog's check at
 * commit keeps a stale holder out.
 */
public final class HeldClaim {
    private final Claim claim;
    private final Writer writer;
    private final CompletableFuture<Void> lost = new CompletableFuture<>();
    private volatile boolean renewing = true;

    HeldClaim(Claim claim, Writer writer) {
        this.claim = claim;
        this.writer = writer;
    }

    /** The claim as it was granted. */
    public Claim claim() {
        return claim;
    }

    public long token() {
        return claim.token();
    }

    /** Completes when a renewal finds that the claim has expired or was taken over. */
    public CompletableFuture<Void> lost() {
        return lost;
    }

    /** Leaves the claim to expire. */
    public void stopRenewing() {
        renewing = false;
    }

    /** Ends the claim now, so that a successor need not wait. */
    public CompletableFuture<Outcome<Receipt.Released>> release() {
        stopRenewing();
        return writer.submit(new ReleaseClaim(claim.token()));
    }

    boolean isRenewing() {
        return renewing;
    }
}
