package io.fedcat.catalog.access;

import io.fedcat.catalog.collections.Intact;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import java.util.Objects;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The grants to one principal or group, by the text of their scopes.
 *
 * @param counts how many of the grants are of each privilege
 */
record Holdings(TreePMap<String, TreePSet<Privilege>> byScope, TreePMap<Privilege, Integer> counts) {
    static final Holdings NONE = new Holdings(TreePMap.empty(), TreePMap.empty());

    boolean isEmpty() {
        return byScope.isEmpty();
    }

    boolean contains(Grant grant) {
        return on(grant.scope().text()).contains(grant.privilege());
    }

    /** Whether a grant on exactly this scope includes the privilege. */
    boolean allows(Privilege wanted, String scope) {
        for (Privilege held : on(scope)) {
            if (held.includes(wanted)) {
                return true;
            }
        }
        return false;
    }

    boolean allowsSomewhere(Privilege wanted) {
        return counts.entrySet().stream()
                .anyMatch(held -> held.getValue() > 0 && held.getKey().includes(wanted));
    }

    /** @param grant one that is not held yet */
    Holdings with(Grant grant) {
        String scope = grant.scope().text();
        return new Holdings(byScope.plus(Intact.key(scope), on(scope).plus(grant.privilege())), counting(grant, 1));
    }

    /** @param grant one that is held */
    Holdings without(Grant grant) {
        String scope = grant.scope().text();
        TreePSet<Privilege> rest = on(scope).minus(grant.privilege());
        return new Holdings(
                rest.isEmpty() ? byScope.minus(scope) : byScope.plus(Intact.key(scope), rest), counting(grant, -1));
    }

    Stream<Grant> grantsTo(String grantee) {
        return byScope.keySet().stream()
                .flatMap(scope -> on(scope).stream().map(privilege -> new Grant(grantee, privilege, new Scope(scope))));
    }

    private TreePMap<Privilege, Integer> counting(Grant grant, int change) {
        return counts.plus(grant.privilege(), counts.getOrDefault(grant.privilege(), 0) + change);
    }

    private TreePSet<Privilege> on(String scope) {
        return Objects.requireNonNullElse(Intact.get(byScope, scope), TreePSet.empty());
    }
}
