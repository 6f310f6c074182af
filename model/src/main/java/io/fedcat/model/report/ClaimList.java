package io.fedcat.model.report;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.claim.Claim;
import java.util.List;

/** A table's live claims, in the order of their tokens. */
public record ClaimList(long clockMs, List<Claim> claims) {
    public ClaimList {
        claims = List.copyOf(claims);
    }

    /** Refuses a client that does not know one of the kinds. */
    public ClaimList readableBy(FormatLevel client) {
        claims.forEach(claim -> client.requireOfClient(claim.kind().level(), "these claims"));
        return this;
    }
}
