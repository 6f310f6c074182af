package io.fedcat.catalog.access;

import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Fenced;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestKind;

/**
 * The grants that a write needs, as far as the request alone tells. A node checks them where the write enters, and the
 * state machine checks them again as a part of {@link Permission}.
 */
public final class RequiredGrants {
    private RequiredGrants() {}

    /**
     * The switch has no default, so that a new kind of request cannot be left unchecked.
     *
     * @throws CatalogException {@code forbidden}
     */
    public static void check(Rights rights, Request<?> request) {
        Runnable check = switch (RequestKind.of(request)) {
            case COMMIT -> () -> ((Commit) request).changes().forEach(change -> checkChange(rights, change));
            case ACQUIRE_CLAIM ->
                () -> rights.require(toHold(((AcquireClaim) request).kind()), ((AcquireClaim) request).table());
            case RENEW_CLAIMS, RELEASE_CLAIM -> () -> rights.requireSomewhere(Privilege.WRITE);
            case TAKE_PIN, RENEW_PIN, RELEASE_PIN -> () -> rights.requireSomewhere(Privilege.READ);
            case CHANGE_ACCESS -> () -> checkAccess(rights, (ChangeAccess) request);
            case FORGET_DEPARTURE -> () -> rights.require(Privilege.WRITE, ((ForgetDeparture) request).table());
            case RECORD_BACKUP, RELEASE_BACKUP -> () -> rights.require(Privilege.ADMIN, Scope.ALL);
            case LIFT_QUARANTINE ->
                () -> ((LiftQuarantine) request).tables().forEach(table -> rights.require(Privilege.ADMIN, table));
        };
        check.run();
    }

    static Privilege toHold(ClaimKind kind) {
        return kind == ClaimKind.EDIT ? Privilege.EDIT : Privilege.WRITE;
    }

    private static void checkChange(Rights rights, Change change) {
        if (change instanceof Edit) {
            // The catalog cannot see which origins a dead file holds, so a screening publisher needs it too.
            rights.require(Privilege.EDIT, change.table());
        }
        if (change instanceof AttachSource attach && attach.follows() && rights.has(Privilege.POOL, change.table())) {
            // Permission asks for more unless the source was followed already.
            return;
        }
        if (change instanceof AddFields && rights.has(Privilege.POOL, change.table())) {
            // Its own rule refuses it unless the table's definition asks for it.
            return;
        }
        if (change instanceof AddLanes && rights.has(Privilege.ALTER, change.table())) {
            return;
        }
        // A publisher adds a lane for each partition that its log gains. Permission asks for more in a row store.
        boolean writes = change instanceof Fenced || change instanceof SetProgress || change instanceof AddLanes;
        rights.require(writes ? Privilege.WRITE : Privilege.ALTER, change.table());
    }

    /** A key acts as its principal in every namespace, so only an admin of them all may make one. */
    private static void checkAccess(Rights rights, ChangeAccess change) {
        if (!change.addKeys().isEmpty() || !change.removeKeys().isEmpty()) {
            rights.require(Privilege.ADMIN, Scope.ALL);
        }
        change.addGrants().forEach(grant -> rights.require(Privilege.ADMIN, grant.scope()));
        change.removeGrants().forEach(grant -> rights.require(Privilege.ADMIN, grant.scope()));
    }
}
