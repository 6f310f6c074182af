package io.fedcat.catalog.access;

import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one identity may do, under one state of the grants. Each {@code require} throws {@code forbidden}. */
public final class Rights {
    public static final Rights OF_ANYONE = new Rights(Identity.ANYONE, List.of(), true);
    public static final Rights OF_STRANGER = new Rights(new Identity("a stranger", List.of(), ""), List.of(), false);

    private final Identity identity;
    private final List<Holdings> held;
    private final boolean unlimited;

    private Rights(Identity identity, List<Holdings> held, boolean unlimited) {
        this.identity = identity;
        this.held = held;
        this.unlimited = unlimited;
    }

    static Rights unlimited(Identity identity) {
        return identity.isAnyone() ? OF_ANYONE : new Rights(identity, List.of(), true);
    }

    static Rights of(Identity identity, List<Holdings> held) {
        return new Rights(identity, held, false);
    }

    public Identity identity() {
        return identity;
    }

    public boolean has(Privilege privilege, TableName table) {
        return unlimited
                || holds(privilege, table.namespace())
                || holds(privilege, Scope.ALL.text())
                || holds(privilege, table.toString());
    }

    public boolean has(Privilege privilege, Scope scope) {
        return scope.text().contains(".")
                ? has(privilege, TableName.parse(scope.text()))
                : unlimited || holds(privilege, scope.text()) || holds(privilege, Scope.ALL.text());
    }

    /** The scopes that it may read, or none if it has grants on more than so many. */
    public List<Scope> readable(int most) {
        if (has(Privilege.READ, Scope.ALL)) {
            return List.of(Scope.ALL);
        }
        if (held.stream().mapToInt(each -> each.byScope().size()).sum() > most) {
            return List.of();
        }
        return held.stream()
                .flatMap(each -> each.byScope().keySet().stream())
                .distinct()
                .filter(scope -> holds(Privilege.READ, scope))
                .map(Scope::new)
                .toList();
    }

    /** Whether it holds a claim or pin that was taken by this principal. One from before security is anybody's. */
    public boolean owns(@Nullable String principal) {
        return principal == null || identity.isAnyone() || principal.equals(identity.principal());
    }

    public void require(Privilege privilege, TableName table) {
        if (!has(privilege, table)) {
            throw lacking(privilege + " on " + table);
        }
    }

    public void require(Privilege privilege, Scope scope) {
        if (!has(privilege, scope)) {
            throw lacking(privilege + " on " + scope);
        }
    }

    public void requireSomewhere(Privilege privilege) {
        if (!hasSomewhere(privilege)) {
            throw lacking(privilege + " on some table");
        }
    }

    /** Whether it may make any commit at all. */
    public boolean mayCommit() {
        return hasSomewhere(Privilege.WRITE) || hasSomewhere(Privilege.ALTER);
    }

    public void requireToCommit() {
        if (!mayCommit()) {
            throw lacking("write or alter on some table");
        }
    }

    /** An OIDC provider vouches for all its users, and most of them have no business with the catalog. */
    public void requireAnyGrant() {
        if (!unlimited && held.isEmpty()) {
            throw lacking("any privilege");
        }
    }

    public void requireOperator() {
        if (!unlimited) {
            throw ErrorCode.FORBIDDEN.exception(
                    "expected the operator's key; found a credential of '%s'", identity.principal());
        }
    }

    public boolean hasSomewhere(Privilege privilege) {
        return unlimited || held.stream().anyMatch(each -> each.allowsSomewhere(privilege));
    }

    private boolean holds(Privilege privilege, String scope) {
        for (Holdings each : held) {
            if (each.allows(privilege, scope)) {
                return true;
            }
        }
        return false;
    }

    private CatalogException lacking(String what) {
        return ErrorCode.FORBIDDEN.exception(
                "expected a grant of %s; found none to '%s'. An admin can add one with 'fedcat grant add'",
                what, identity.principal());
    }
}
