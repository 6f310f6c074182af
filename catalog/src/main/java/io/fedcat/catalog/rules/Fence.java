package io.fedcat.catalog.rules;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;

/** Rule 1: every claim that a change names must be live as the change applies. And rule 6, which follows from it. */
final class Fence {
    private Fence() {}

    static Claim require(Claims claims, long token, Table table, Source source, ClaimKind kind) {
        return require(claims, token, table.name(), source, kind);
    }

    static Claim require(Claims claims, long token, TableName table, Source source, ClaimKind kind) {
        Claim claim = claims.asGranted(token);
        if (claim.kind() != kind
                || !claim.table().equals(table)
                || !claim.source().equals(source.name())) {
            // This table's readers see the refusal, and they may have no grant on another.
            String place = claim.table().equals(table) ? "'" + claim.source() + "'" : "another table";
            throw ErrorCode.CLAIM_MISMATCH.exception(
                    "expected a %s claim on '%s' of %s; found token %d, a %s claim on %s",
                    kind, source.name(), table, token, claim.kind(), place);
        }
        return claim;
    }

    static void requireLane(Claim claim, int lane) {
        if (!claim.lanes().contains(lane)) {
            throw ErrorCode.CLAIM_MISMATCH.exception(
                    "expected a claim on lane %d of '%s'; found token %d, on lanes %.200s",
                    lane, claim.source(), claim.token(), claim.lanes());
        }
    }

    /** Once a token has ended no commit can add a file that carries it, so the collector may delete those not listed. */
    static void requireOwnFile(long token, String path) {
        if (!FileToken.carries(path, token)) {
            throw ErrorCode.FOREIGN_FILE.exception(
                    "expected a file whose name starts with '%s'; found '%s'", FileToken.prefix(token), path);
        }
        // Readers and the collector open this path with their own permissions, which reach further than the writer's.
        if (path.startsWith("/")
                || path.startsWith("../")
                || path.contains("/../")
                || path.indexOf(':') >= 0
                || path.indexOf('?') >= 0
                || path.indexOf('#') >= 0
                || path.indexOf('\\') >= 0) {
            throw ErrorCode.FOREIGN_FILE.exception("expected a path within the source's location; found '%s'", path);
        }
    }
}
