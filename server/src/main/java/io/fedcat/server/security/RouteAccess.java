package io.fedcat.server.security;

import io.fedcat.catalog.access.Rights;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.table.TableName;
import java.util.function.Supplier;

/** What a route asks of its caller. */
public enum RouteAccess {
    /** Open to strangers, so its answer must tell them nothing of the catalog. */
    NOTHING,
    /** Any grant at all. The endpoint checks each table that it touches. */
    ANY_GRANT,
    /** {@code write} or {@code alter} on some table. This and the next three are checked before a large write's body is read. */
    COMMIT_SOMEWHERE,
    /** {@code write} on some table. */
    WRITE_SOMEWHERE,
    /** {@code read} on some table. */
    READ_SOMEWHERE,
    /** {@code admin} on some table. */
    ADMIN_SOMEWHERE,
    /** {@code read} on the table in the path. */
    READ_TABLE,
    /** {@code monitor}. A node without a majority goes by the grants that it last knew. */
    MONITOR,
    /** {@code admin} on the whole catalog, as a majority confirms it, or the operator's key. */
    ADMIN,
    /** The operator's key. For what is done without a majority, when no node can know that a grant still stands. */
    OPERATOR;

    /** What every write of this kind needs, whatever it holds. */
    public static RouteAccess of(RequestKind kind) {
        return switch (kind) {
            case COMMIT -> COMMIT_SOMEWHERE;
            case ACQUIRE_CLAIM, RENEW_CLAIMS, RELEASE_CLAIM, FORGET_DEPARTURE -> WRITE_SOMEWHERE;
            case TAKE_PIN, RENEW_PIN, RELEASE_PIN -> READ_SOMEWHERE;
            case CHANGE_ACCESS, LIFT_QUARANTINE, RECORD_BACKUP, RELEASE_BACKUP -> ADMIN_SOMEWHERE;
        };
    }

    /** For a request that has no path. */
    public void require(Rights rights) {
        require(rights, () -> {
            throw new IllegalStateException(this + " needs a table");
        });
    }

    public void require(Rights rights, Supplier<TableName> tableInPath) {
        switch (this) {
            case NOTHING -> {}
            case ANY_GRANT -> rights.requireAnyGrant();
            case COMMIT_SOMEWHERE -> rights.requireToCommit();
            case WRITE_SOMEWHERE -> rights.requireSomewhere(Privilege.WRITE);
            case READ_SOMEWHERE -> rights.requireSomewhere(Privilege.READ);
            case ADMIN_SOMEWHERE -> rights.requireSomewhere(Privilege.ADMIN);
            case READ_TABLE -> rights.require(Privilege.READ, tableInPath.get());
            case MONITOR -> rights.require(Privilege.MONITOR, Scope.ALL);
            case ADMIN -> rights.require(Privilege.ADMIN, Scope.ALL);
            case OPERATOR -> rights.requireOperator();
        }
    }
}
