package io.fedcat.catalog.access;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.retention.Pins;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fenced;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Decides whether a write is its sender's to make. Like fencing, this happens in log order, so nothing applies under a
 * grant or key that was revoked before it, whichever node let it in.
 */
public record Permission(Rights rights, Claims claims, Pins pins, Tables tables, FormatLevel level) {
    public void require(Request<?> request) {
        RequiredGrants.check(rights, request);
        if (request instanceof Commit commit) {
            commit.changes().forEach(change -> forEachToken(change, this::requireHolder));
            commit.changes().forEach(this::requireToAddLanes);
            commit.changes().forEach(this::requireToFollow);
        } else if (request instanceof AcquireClaim claim) {
            requireToTakeOverPool(claim);
        } else if (request instanceof ReleaseClaim release) {
            requireToRelease(release.token());
        } else if (request instanceof TakePin) {
            int own = pins.countOf(rights.identity().principal());
            Limits.atMost("pins of one principal", own + 1L, Limits.PINS_PER_PRINCIPAL);
        } else if (request instanceof RenewPin renewal) {
            requireOverPin(renewal.name());
        } else if (request instanceof ReleasePin release) {
            requireOverPin(release.name());
        }
    }

    /** The others count as ended, so that one lost grant does not cost a client the claims that it renews together. */
    public boolean mayRenew(long token) {
        if (!claims.isLive(token)) {
            return false;
        }
        Claim claim = claims.asGranted(token);
        return rights.owns(claim.principal()) && rights.has(RequiredGrants.toHold(claim.kind()), claim.table());
    }

    /** Those of all the claims that a request names. */
    public static LongStream tokensOf(Request<?> request) {
        if (request instanceof Commit commit) {
            return commit.changes().stream().mapMultiToLong(Permission::forEachToken);
        }
        if (request instanceof RenewClaims renewal) {
            return renewal.tokens().stream().mapToLong(token -> token);
        }
        return request instanceof ReleaseClaim release ? LongStream.of(release.token()) : LongStream.empty();
    }

    private static void forEachToken(Change change, LongConsumer visitor) {
        if (change instanceof Fenced fenced) {
            visitor.accept(fenced.token());
        }
        if (change instanceof HandOff handOff && handOff.into() instanceof Destination.ToRows rows) {
            visitor.accept(rows.token());
        }
    }

    /** A pool may take an attached table to its owner's next snapshot, but not choose what is followed. */
    private void requireToFollow(Change change) {
        if (change instanceof AttachSource attach && attach.follows()) {
            boolean onlyFollows = Optional.ofNullable(tables.findTable(attach.table()))
                    .filter(table -> Following.isNextSnapshot(table, attach.source(), level))
                    .isPresent();
            if (!onlyFollows) {
                rights.require(Privilege.ALTER, attach.table());
            }
        }
    }

    /** Whoever may publish a log may follow it as it gains partitions. A row store's lanes are a matter of the table's design. */
    private void requireToAddLanes(Change change) {
        if (change instanceof AddLanes add) {
            TableState table = tables.find(add.table());
            boolean log = table != null
                    && table.table()
                            .find(add.source())
                            .filter(source -> source.kind() == SourceKind.LOG)
                            .isPresent();
            if (!log) {
                rights.require(Privilege.ALTER, add.table());
            }
        }
    }

    /**
     * Whoever holds the pool claim says how healthy the table is, so a tenant's writer must not be able to push the pool
     * aside. Pools take it from each other to balance and to rescue stuck tables, so they have a privilege of their own.
     * A writer of every table is no tenant, and needs none.
     */
    private void requireToTakeOverPool(AcquireClaim request) {
        if (request.kind() != ClaimKind.POOL || !request.force()) {
            return;
        }
        TableState table = tables.find(request.table());
        Claim held = table == null ? null : claims.poolClaimOn(table.table());
        if (held != null
                && held.source().equals(request.source())
                && !rights.owns(held.principal())
                && !rights.has(Privilege.WRITE, Scope.ALL)) {
            rights.require(Privilege.POOL, request.table());
        }
    }

    /** Tokens count upwards, so anybody can guess one. One that has ended is left for the fence to refuse. */
    private void requireHolder(long token) {
        if (claims.isLive(token) && !rights.owns(claims.asGranted(token).principal())) {
            throw ErrorCode.FORBIDDEN.exception(
                    "expected a claim that '%s' acquired; found token %d, which is another principal's",
                    rights.identity().principal(), token);
        }
    }

    private void requireToRelease(long token) {
        TableName table = claims.live(token).table();
        if (!rights.has(Privilege.ADMIN, table)) {
            requireHolder(token);
            rights.require(Privilege.WRITE, table);
        }
    }

    private void requireOverPin(String name) {
        if (!rights.owns(pins.get(name).principal())) {
            rights.require(Privilege.ADMIN, Scope.ALL);
        }
    }
}
