package io.fedcat.server.security;

import io.fedcat.catalog.access.Access;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Secret;
import io.fedcat.model.error.ErrorCode;
import java.util.Set;

/** What is left of a credential once it has been looked at. It holds no secret. */
interface VerifiedCredential {
    long NEVER = Long.MAX_VALUE;

    /** @param expiresAtMs on the wall clock, or {@link #NEVER} */
    record Bearer(Identity identity, long expiresAtMs) {}

    /** @throws CatalogException {@code unauthenticated} */
    Bearer bearer(Access access, Set<String> trustedKeys);

    /** Only hashes are compared, so the time that this takes says nothing of any secret. */
    static VerifiedCredential of(Secret secret) {
        String sha256 = secret.sha256();
        return (access, operatorKeys) -> {
            if (operatorKeys.contains(sha256)) {
                return new Bearer(Identity.OPERATOR, NEVER);
            }
            AccessKey key = access.findKey(sha256);
            if (key == null) {
                throw ErrorCode.UNAUTHENTICATED.exception(
                        "expected an access key of this catalog; found %s, which is unknown or was revoked",
                        AccessKey.idOf(sha256));
            }
            return new Bearer(Identity.of(key), key.expiresAtS() == 0 ? NEVER : 1000 * key.expiresAtS());
        };
    }
}
