package io.fedcat.catalog.claims;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.model.claim.Claim;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The memory that claims take, by the namespaces that they are on, and by the principals that hold them. */
record ClaimCharges(Shares byNamespace, Shares byPrincipal) {
    static final ClaimCharges NONE = new ClaimCharges(Shares.NONE, Shares.NONE);

    private static final long CLAIM_BYTES = 400;

    static ClaimCharges of(List<Claim> claims) {
        Map<String, long[]> byNamespace = new HashMap<>();
        Map<String, long[]> byPrincipal = new HashMap<>();
        for (Claim claim : claims) {
            long bytes = bytesOf(claim);
            byNamespace.computeIfAbsent(claim.table().namespace(), first -> new long[1])[0] += bytes;
            byPrincipal.computeIfAbsent(principalOf(claim), first -> new long[1])[0] += bytes;
        }
        return new ClaimCharges(sharesOf(byNamespace), sharesOf(byPrincipal));
    }

    private static Shares sharesOf(Map<String, long[]> sums) {
        Shares shares = Shares.NONE;
        for (Map.Entry<String, long[]> sum : sums.entrySet()) {
            shares = shares.plus(sum.getKey(), sum.getValue()[0]);
        }
        return shares;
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
