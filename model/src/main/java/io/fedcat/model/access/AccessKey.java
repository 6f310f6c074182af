package io.fedcat.model.access;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import java.util.regex.Pattern;

/**
 * One of the catalog's own credentials, without its {@link Secret}.
 *
 * @param sha256 of the secret, in lower-case hexadecimal
 * @param expiresAtS in seconds since 1970, by each node's wall clock; 0 for never
 */
public record AccessKey(
        String sha256, String principal, @Omittable long expiresAtS) {
    private static final int ID_LENGTH = 16;
    private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

    /** No colon, so that no key can stand for one of the OIDC provider's users or groups. */
    private static final Pattern PRINCIPAL = Pattern.compile("\\w[\\w.@-]{0,127}");

    public AccessKey {
        requireSha256(sha256);
        requirePrincipal(principal);
        Limits.between("expires_at_s", expiresAtS, 0, Long.MAX_VALUE / 1000);
    }

    /** The start of its hash, by which it is listed and revoked. */
    public String id() {
        return idOf(sha256);
    }

    public static String idOf(String sha256) {
        return sha256.substring(0, ID_LENGTH);
    }

    public static String requireSha256(String text) {
        if (!SHA_256.matcher(text).matches()) {
            // What was found is not shown, in case it is the secret itself.
            throw ErrorCode.MALFORMED.exception("expected a SHA-256 as 64 lower-case hex digits; found other text");
        }
        return text;
    }

    static void requirePrincipal(String name) {
        if (!PRINCIPAL.matcher(name).matches() || name.equals(Identity.OPERATOR.principal())) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a principal that matches %s, other than the operator; found '%.200s'", PRINCIPAL, name);
        }
    }
}
