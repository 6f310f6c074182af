package io.fedcat.catalog;

import io.fedcat.catalog.access.Permission;
import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.access.TenantPins;
import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.restore.Backups;
import io.fedcat.catalog.rules.Committer;
import io.fedcat.catalog.tables.Departures;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.DamagedMemory;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RecordBackup;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a request comes to: the state after it, and its outcome. Deciding is pure, so a refusal leaves no trace. */
record Decision(State state, Outcome<?> outcome, List<TableName> changed) {
    static Decision of(State state, RequestId id, Request<?> request, Rights rights) {
        try {
            Decision decision = decide(
                    state,
                    id,
                    request,
                    new Permission(rights, state.claims(), state.pins(), state.tables(), state.level()));
            new BudgetCheck(state, decision.state, rights).require(request, decision.changed);
            return decision;
        } catch (CatalogException refusal) {
            return refused(state, refusal.problem());
        } catch (BrokenInvariant | DamagedMemory broken) {
            throw broken;
        } catch (RuntimeException bug) {
            // Every replica meets the same bug at the same entry, and would meet it again on each restart. Only the
            // class is named, because the JVM may drop the message of an exception that it throws often.
            return refused(
                    state,
                    new Problem(
                            ErrorCode.INTERNAL,
                            "a bug in fedcat raised " + bug.getClass().getName() + "; please report it"));
        }
    }

    /** Whether the sender asked for something that is not theirs, or that may yet become another's. */
    boolean lackedARight(Request<?> request) {
        if (state.level().has(FormatLevel.LEVEL_16) && namesWhatDoesNotExistYet(request)) {
            return true;
        }
        if (outcome instanceof Outcome.Refused<?> refused) {
            return refused.code() == ErrorCode.FORBIDDEN;
        }
        return outcome.orThrow() instanceof Receipt.Renewed renewed
                && renewed.ended().stream().anyMatch(state.claims()::isLive);
    }

    private boolean namesWhatDoesNotExistYet(Request<?> request) {
        ErrorCode refusal = outcome instanceof Outcome.Refused<?> refused ? refused.code() : null;
        return refusal == ErrorCode.UNKNOWN_PIN
                || ((refusal != null || request instanceof RenewClaims)
                        && Permission.tokensOf(request)
                                .anyMatch(token -> token > state.claims().lastToken()));
    }

    static Decision skipped(State state) {
        return refused(
                state,
                new Problem(
                        ErrorCode.INTERNAL,
                        "a bug in fedcat kept the nodes from applying the request, so an operator skipped it"));
    }

    private static Decision decide(State state, RequestId id, Request<?> request, Permission permission) {
        String principal = permission.rights().identity().recorded();
        if (principal != null) {
            permission.require(request);
        }
        state.level().require(request.level(), "this request");
        return switch (RequestKind.of(request)) {
            case COMMIT -> commit(state, id, (Commit) request, permission.rights());
            case ACQUIRE_CLAIM -> acquire(state, (AcquireClaim) request, principal);
            case RENEW_CLAIMS -> renew(state, ((RenewClaims) request).tokens(), permission);
            case RELEASE_CLAIM -> released(state.with(state.claims().release(((ReleaseClaim) request).token())));
            case TAKE_PIN -> takePin(state, (TakePin) request, permission.rights());
            case RENEW_PIN -> renewPin(state, (RenewPin) request, permission.rights());
            case RELEASE_PIN -> released(state.with(state.pins().release(((ReleasePin) request).name())));
            case CHANGE_ACCESS ->
                saved(state.with(state.access().change((ChangeAccess) request)), new Receipt.AccessChanged());
            case FORGET_DEPARTURE -> forget(state, (ForgetDeparture) request);
            case RECORD_BACKUP -> recordBackup(state, (RecordBackup) request);
            case RELEASE_BACKUP -> released(state.with(state.backups().released()));
            case LIFT_QUARANTINE -> released(state.with(state.restores().lift(((LiftQuarantine) request).tables())));
        };
    }

    private static Decision commit(State state, RequestId id, Commit commit, Rights sender) {
        for (Change change : commit.changes()) {
            if (!(change instanceof DropTable)) {
                state.restores().requireNotQuarantined(change.table());
            }
        }
        long version = state.version() + 1;
        Committer.Result result = Committer.decide(
                commit,
                id,
                sender.identity().recorded(),
                version,
                state.clockMs(),
                state.tables(),
                state.claims(),
                state.budgets().capacity(),
                new Committer.RuleSet(
                        state.level(), state.backups().exist(), state.restores().inheritedThrough()));
        State next = state.with(result, sender);
        for (TableName name : result.changed()) {
            if (state.restores().quarantined().contains(name)) {
                next = droppedInQuarantine(next, name);
            }
        }
        return new Decision(next, new Outcome.Saved<>(new Receipt.Committed(version)), result.changed());
    }

    /** The name is free again. The stores were never taken over and may be a living catalog's, so no collector may vacate them. */
    private static State droppedInQuarantine(State state, TableName name) {
        Tables tables = state.tables();
        return state.with(tables.with(tables.departures().without(name, state.version())))
                .with(state.restores().lift(List.of(name)));
    }

    private static Decision recordBackup(State state, RecordBackup request) {
        Backups backups = state.backups();
        if (request.copy()) {
            return released(state.with(backups.copied()));
        }
        Long version = request.version();
        if (version == null) {
            return released(backups.isSet() ? state : state.with(backups.recorded(state.version())));
        }
        state.requireVersion(version);
        if (!backups.isSet()) {
            // Nothing has held the collectors back since it was taken.
            state.horizon().requireRetained(version);
        }
        return released(state.with(backups.recorded(version)));
    }

    private static Decision forget(State state, ForgetDeparture request) {
        state.restores().requireNotQuarantined(request.table());
        Departures departures = state.tables().departures().freed(request, state.freeable());
        return released(state.with(state.tables().with(departures)));
    }

    private static Decision acquire(State state, AcquireClaim request, @Nullable String principal) {
        state.restores().requireNotQuarantined(request.table());
        Table table = state.tables().getTable(request.table());
        Source source = table.source(request.source());
        if (request.kind() == ClaimKind.EDIT) {
            table.requireEditStore(source);
        }
        Claims claims = state.claims().grant(request, principal, table, state.clockMs(), state.level());
        return saved(state.with(claims), new Receipt.Granted(claims.live(claims.lastToken())));
    }

    private static Decision renew(State state, List<Long> tokens, Permission permission) {
        List<Long> ended = new ArrayList<>(0);
        List<Long> own = new ArrayList<>(tokens.size());
        for (Long token : tokens) {
            (permission.mayRenew(token) ? own : ended).add(token);
        }
        return saved(state.with(state.claims().renew(own, state.clockMs())), new Receipt.Renewed(List.copyOf(ended)));
    }

    private static Decision takePin(State state, TakePin request, Rights sender) {
        long version = Objects.requireNonNullElse(request.version(), state.version());
        state.requireVersion(version);
        state.horizon().requireRetained(version);
        Pin pin = new Pin(
                request.name(),
                version,
                request.holder(),
                state.clockMs() + request.ttlMs(),
                sender.identity().recorded(),
                state.pins().nextToken());
        return pinned(state.with(state.pins().take(pin, deadlineOf(state, pin, sender))), pin.name());
    }

    /** Never shortens the pin: cuts read through it were promised the time that it had. */
    private static Decision renewPin(State state, RenewPin request, Rights sender) {
        Pin old = state.pins().get(request.name());
        long expiresAtMs = state.clockMs() + request.ttlMs();
        if (expiresAtMs <= old.expiresAtMs()) {
            return pinned(state, old.name());
        }
        Pin pin = new Pin(old.name(), old.version(), old.holder(), expiresAtMs, old.principal(), old.token());
        return pinned(
                state.with(state.pins().release(old.name()).take(pin, deadlineOf(state, pin, sender))), pin.name());
    }

    private static long deadlineOf(State state, Pin pin, Rights sender) {
        return new TenantPins(
                        state.pins(),
                        state.horizon(),
                        state.tables().namespaces(),
                        state.budgets().capacity().maxTenantPinMs())
                .deadlineOf(pin, sender, state.clockMs());
    }

    private static Decision pinned(State state, String name) {
        return saved(state, new Receipt.Pinned(state.pins().get(name)));
    }

    private static Decision released(State state) {
        return saved(state, new Receipt.Released());
    }

    private static Decision saved(State state, Receipt receipt) {
        return new Decision(state, new Outcome.Saved<>(receipt), List.of());
    }

    private static Decision refused(State state, Problem problem) {
        return new Decision(state, new Outcome.Refused<>(problem.code(), problem.message()), List.of());
    }
}
