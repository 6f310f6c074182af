package io.fedcat.catalog.claims;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.model.claim.Claim;
import java.util.List;
import java.util.Objects;

/** The memory that claims take, by the namespaces that they are on, and by the principals that hold them. */
record ClaimCharges(Shares byNamespace, Shares byPrincipal) {
    static final ClaimCharges NONE = new ClaimCharges(Shares.NONE, Shares.NONE);

    private static final long CLAIM_BYTES = 400;

    static ClaimCharges of(List<Claim> claims) {
        ClaimCharges charges = NONE;
        for (Claim claim : claims) {
            charges = charges.plus(claim);
        }
        return charges;
    }

    ClaimCharges plus(Claim claim) {
        return changed(claim, bytesOf(claim));
    }

    ClaimCharges minus(Claim claim) {
        return changed(claim, -bytesOf(claim));
    }

    private ClaimCharges changed(Claim claim, long bytes) {
        return new ClaimCharges(
                byNamespace.plus(claim.table().namespace(), bytes), byPrincipal.plus(principalOf(claim), bytes));
    }

    private static long bytesOf(Claim claim) {
        return CLAIM_BYTES
                + Claims.RUN_BYTES * claim.lanes().runs().size()
                + Shares.bytesOf(claim.table().namespace())
                + Shares.bytesOf(claim.table().name())
                + Shares.bytesOf(claim.source())
                + Shares.bytesOf(claim.holder())
                + Shares.bytesOf(principalOf(claim));
    }

    private static String principalOf(Claim claim) {
        return Objects.requireNonNullElse(claim.principal(), "");
    }
}
