package io.fedcat.model.access;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;

/**
 * A privilege on a scope.
 *
 * @param to a principal, or a group of the OIDC provider as {@code group:NAME}
 */
public record Grant(String to, Privilege privilege, Scope scope) {
    public Grant {
        if (to.startsWith(Identity.OIDC_PREFIX) || to.startsWith(Identity.GROUP_PREFIX)) {
            Limits.text("a principal or group", to);
        } else {
            AccessKey.requirePrincipal(to);
        }
        if (privilege == Privilege.MONITOR && !scope.equals(Scope.ALL)) {
            throw ErrorCode.MALFORMED.exception("expected the scope * for monitor; found %s", scope);
        }
    }

    @Override
    public String toString() {
        return privilege + " on " + scope + " to " + to;
    }
}
