package io.fedcat.catalog.access;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.retention.Pins;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fenced;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.table.TableName;

/**
 * Decides whether a write is its sender's to make. Like fencing, this happens in log order, so nothing applies under a
 * grant or key that was revoked before it, whichever node let it in.
 */
public record Permission(Rights rights, Claims claims, Pins pins) {
    /** The switch has no default, so that a new kind of request cannot be left unchecked. */
    public void require(Request<?> request) {
        Runnable check = switch (RequestKind.of(request)) {
            case COMMIT -> () -> ((Commit) request).changes().forEach(this::requireFor);
            case ACQUIRE_CLAIM -> () -> rights.require(Privilege.WRITE, ((AcquireClaim) request).table());
            case RENEW_CLAIMS -> () -> rights.requireSomewhere(Privilege.WRITE);
            case RELEASE_CLAIM -> () -> requireToRelease(((ReleaseClaim) request).token());
            case TAKE_PIN -> this::requireToPin;
            case RENEW_PIN -> () -> requireOverPin(((RenewPin) request).name());
            case RELEASE_PIN -> () -> requireOverPin(((ReleasePin) request).name());
            case CHANGE_ACCESS -> () -> requireFor((ChangeAccess) request);
            case LIFT_QUARANTINE ->
                () -> ((LiftQuarantine) request).tables().forEach(table -> rights.require(Privilege.ADMIN, table));
        };
        check.run();
    }

    /** The others count as ended, so that one lost grant does not cost a client the claims that it renews together. */
    public boolean mayRenew(long token) {
        if (!claims.isLive(token)) {
            return false;
        }
        Claim claim = claims.live(token);
        return rights.owns(claim.principal()) && rights.has(Privilege.WRITE, claim.table());
    }

    private void requireFor(Change change) {
        if (!(change instanceof Fenced fenced)) {
            rights.require(Privilege.ALTER, change.table());
            return;
        }
        rights.require(Privilege.WRITE, change.table());
        requireHolder(fenced.token());
        if (change instanceof HandOff handOff && handOff.into() instanceof Destination.ToRows rows) {
            requireHolder(rows.token());
        }
    }

    /** Tokens count upwards, so anybody can guess one. One that has ended is left for the fence to refuse. */
    private void requireHolder(long token) {
        if (claims.isLive(token) && !rights.owns(claims.live(token).principal())) {
            throw ErrorCode.FORBIDDEN.exception(
                    "expected a claim that '%s' acquired; found token %d, which is another principal's",
                    rights.identity().principal(), token);
        }
    }

    private void requireToRelease(long token) {
        rights.requireSomewhere(Privilege.WRITE);
        TableName table = claims.live(token).table();
        if (!rights.has(Privilege.ADMIN, table)) {
            requireHolder(token);
            rights.require(Privilege.WRITE, table);
        }
    }

    private void requireToPin() {
        rights.requireSomewhere(Privilege.READ);
        String self = rights.identity().principal();
        long own =
                pins.all().stream().filter(pin -> self.equals(pin.principal())).count();
        Limits.atMost("pins of one principal", own + 1, Limits.PINS_PER_PRINCIPAL);
    }

    private void requireOverPin(String name) {
        rights.requireSomewhere(Privilege.READ);
        if (!rights.owns(pins.get(name).principal())) {
            rights.require(Privilege.ADMIN, Scope.ALL);
        }
    }

    /** A key acts as its principal in every namespace, so only an admin of them all may make one. */
    private void requireFor(ChangeAccess change) {
        if (!change.addKeys().isEmpty() || !change.removeKeys().isEmpty()) {
            rights.require(Privilege.ADMIN, Scope.ALL);
        }
        change.addGrants().forEach(grant -> rights.require(Privilege.ADMIN, grant.scope()));
        change.removeGrants().forEach(grant -> rights.require(Privilege.ADMIN, grant.scope()));
    }
}
