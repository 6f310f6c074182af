package io.fedcat.engines.flight.server;

import io.fedcat.model.table.TableName;
import java.util.Collection;

/**
 * What a call asks of its runner's {@link Label}.
 *
 * @param readable all that the caller may read
 * @param tables those that the call is thought to name, which lie within that
 */
record Need(String principal, String owner, Scopes readable, Scopes tables) {
    static Need shared(String principal, Scopes readable, Collection<TableName> named) {
        return new Need(
                principal,
                "",
                readable,
                Scopes.of(named.stream().filter(readable::covers).toList()));
    }

    /** @param writes whether the runner is to be given the credential. One that only reads never is. */
    static Need ofOneCredential(String principal, String credential, boolean writes) {
        return new Need(principal, (writes ? "writing " : "reading ") + credential, Scopes.ALL, Scopes.NONE);
    }

    boolean fits(Label label) {
        return owner.equals(label.owner()) && label.scopes().covers(tables) && readable.covers(label.scopes());
    }

    @Override
    public String toString() {
        return principal + " for " + tables;
    }
}
