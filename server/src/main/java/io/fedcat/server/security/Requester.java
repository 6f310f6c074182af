package io.fedcat.server.security;

import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.error.ErrorCode;
import java.time.Instant;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a connection's requests. Its credential was checked once. What it may do is worked out again only when
 * the grants or the trusted keys have changed, so a cut pays for a few comparisons. One event loop uses it.
 */
public final class Requester {
    /** Every client of a node without security. */
    public static final Requester ANYONE = new Requester("", null, Set::of, Rights.OF_ANYONE);

    /** One who has shown no credential to a node with security. */
    public static final Requester STRANGER = new Requester("", null, Set::of, Rights.OF_STRANGER);

    private final String authorization;
    private final @Nullable VerifiedCredential proof;
    private final Supplier<Set<String>> trustedKeys;

    private @Nullable Access accessSeen;
    private @Nullable Set<String> trustedKeysSeen;
    private Rights rights;
    private long expiresAtMs;

    private Requester(
            String authorization,
            @Nullable VerifiedCredential proof,
            Supplier<Set<String>> trustedKeys,
            Rights rights) {
        this.authorization = authorization;
        this.proof = proof;
        this.trustedKeys = trustedKeys;
        this.rights = rights;
    }

    /** @param trustedKeys the operator's for an access key, and the provider's for a JWT */
    static Requester with(String authorization, VerifiedCredential proof, Supplier<Set<String>> trustedKeys) {
        return new Requester(authorization, proof, trustedKeys, Rights.OF_STRANGER);
    }

    /** The header that it showed, which is a secret. A read replica passes it on, since no voter takes a replica's word. */
    public String authorization() {
        return authorization;
    }

    /** @throws CatalogException {@code unauthenticated}, if its credential is unknown there, or has expired */
    @SuppressWarnings("ReferenceEquality") // Each stays the same instance until it changes.
    public Rights rightsIn(CatalogView catalog) {
        if (proof == null) {
            return rights;
        }
        Access access = catalog.access();
        Set<String> trusted = trustedKeys.get();
        if (access != accessSeen || trusted != trustedKeysSeen) {
            VerifiedCredential.Bearer bearer = proof.bearer(access, trusted);
            rights = access.rightsOf(bearer.identity());
            expiresAtMs = bearer.expiresAtMs();
            accessSeen = access;
            trustedKeysSeen = trusted;
        }
        if (expiresAtMs != VerifiedCredential.NEVER && System.currentTimeMillis() >= expiresAtMs) {
            throw ErrorCode.UNAUTHENTICATED.exception(
                    "expected a live credential; found one that expired at %s", Instant.ofEpochMilli(expiresAtMs));
        }
        return rights;
    }
}
