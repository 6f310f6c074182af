package io.fedcat.server.security;

import io.fedcat.catalog.access.Rights;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.table.TableName;
import java.util.function.Supplier;

/** What a route asks of its caller. */
public enum Need {
    /** Open to strangers, so its answer must tell them nothing of the catalog. */
    NOTHING,
    /** Any grant at all. The endpoint, or for a write the state machine, checks each table that it touches. */
    ANY_GRANT,
    /** {@code read} on the table in the path. */
    READ_TABLE,
    /** {@code monitor}. A node without a majority goes by the grants that it last knew. */
    MONITOR,
    /** {@code admin} on the whole catalog, as a majority confirms it, or the operator's key. */
    ADMIN,
    /** The operator's key. For what is done without a majority, when no node can know that a grant still stands. */
    OPERATOR;

    public void require(Rights rights, Supplier<TableName> tableInPath) {
        switch (this) {
            case NOTHING -> {}
            case ANY_GRANT -> rights.requireAnyGrant();
            case READ_TABLE -> rights.require(Privilege.READ, tableInPath.get());
            case MONITOR -> rights.require(Privilege.MONITOR, Scope.ALL);
            case ADMIN -> rights.require(Privilege.ADMIN, Scope.ALL);
            case OPERATOR -> rights.requireOperator();
        }
    }
}
