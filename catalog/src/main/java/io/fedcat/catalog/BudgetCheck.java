package io.fedcat.catalog;

import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.budget.Use;
import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.retention.PinForecast;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/**
 * Refuses, in log order, what the voters could not hold. What the state machine has granted it must keep, and apply again at
 * each start, so this is the only moment at which it can say no. Code that loads a catalog never checks a budget.
 */
record BudgetCheck(State before, State after, Rights sender) {
    /** A namespace that is alone gets three quarters of a budget, and the next one three quarters of the rest. */
    private static final int MOST_TIMES_WHAT_IS_LEFT = 3;

    /** More than the shares of neighbours lose to division. */
    private static final int ROUNDING_BYTES = 8;

    private enum Budget {
        DEFINITIONS(
                "tables, columns, lanes and lately dropped sources",
                "Drop tables, or give the voters larger heaps",
                (state, namespace) -> state.tables().definitions(namespace)),
        WORKING_STATE(
                "manifests, recent writes to row stores and notes of progress",
                "Run the folders and movers, drop tables, or give the voters larger heaps",
                (state, namespace) -> state.tables().workingState(namespace)),
        HISTORY(
                "history",
                "Wait for the horizon to move, end an old pin with 'fedcat pin release', or give the voters more disk",
                (state, namespace) -> state.budgets().history(namespace)),
        CLAIMS(
                "claims",
                "Release claims, or give the voters larger heaps",
                (state, namespace) -> state.claims().charges().useBy(namespace)),
        GRANTS(
                "keys and grants",
                "Remove some, or give the voters larger heaps",
                (state, namespace) -> state.access().charges().useBy(namespace)),
        PINS(
                "pins",
                "Release pins, or give the voters larger heaps",
                (state, principal) -> state.pins().useBy(principal));

        private final String contents;
        private final String advice;

        @SuppressWarnings("ImmutableEnumChecker") // Each is a function without state.
        private final BiFunction<State, String, Use> use;

        Budget(String contents, String advice, BiFunction<State, String, Use> use) {
            this.contents = contents;
            this.advice = advice;
            this.use = use;
        }
    }

    /**
     * A namespace's part in a budget, or for pins a principal's.
     *
     * @param countedBytes what a fixed limit on their number allows. Under a large heap that limit comes first, so it is
     *     shared too.
     */
    private record Share(Budget budget, String owner, long limit, long countedBytes) {
        Use in(State state) {
            return budget.use.apply(state, owner);
        }

        long leftIn(State state) {
            return Math.min(limit, countedBytes) - in(state).total();
        }
    }

    /** @param changed the tables that the request has changed */
    void require(Request<?> request, List<TableName> changed) {
        Capacity capacity = after.budgets().capacity();
        String principal = sender.identity().principal();
        for (TableName table : changed) {
            requireRoomFor(table, capacity);
        }
        if (request instanceof AcquireClaim claim) {
            Share share = new Share(
                    Budget.CLAIMS,
                    claim.table().namespace(),
                    capacity.claimBytes(after.level()),
                    Claims.RUN_BYTES * Limits.claimedRuns(after.level()));
            require(share);
            if (!sender.has(Privilege.WRITE, Scope.ALL)) {
                requireRoomForNeighbours(share, principal, () -> after.claims().bytesHeldBy(principal));
            }
        } else if (request instanceof ChangeAccess change) {
            long allGrantsBytes = Access.GRANT_BYTES * Limits.GRANTS;
            for (Grant grant : change.addGrants()) {
                Share share =
                        new Share(Budget.GRANTS, Access.namespaceOf(grant), capacity.grantBytes(), allGrantsBytes);
                require(share);
                if (!sender.has(Privilege.ADMIN, new Scope(share.owner))) {
                    requireRoomForNeighbours(
                            share, grant.scope().text(), () -> after.access().bytesOfGrantsOn(grant.scope()));
                }
            }
            if (!change.addKeys().isEmpty()) {
                require(new Share(Budget.GRANTS, Scope.ALL.text(), capacity.grantBytes(), allGrantsBytes));
            }
        } else if (request instanceof TakePin take) {
            require(new Share(Budget.PINS, principal, capacity.pinBytes(), Capacity.NO_LIMIT));
            requireRoomFor(after.pins().get(take.name()));
        } else if (request instanceof RenewPin renewal) {
            requireRoomFor(after.pins().get(renewal.name()));
        }
    }

    private void requireRoomFor(TableName table, Capacity capacity) {
        String namespace = table.namespace();
        Tables tables = after.tables();
        long definitionLimit = capacity.definitionBytes(tables.allWorkingState(), after.level());
        long workingLimit = capacity.workingBytes(tables.allDefinitions(), after.level());
        boolean defines =
                !tables.hasDefinitionsOf(before.tables()) && isScarce(tables.allDefinitions(), definitionLimit);
        boolean works = isScarce(tables.allWorkingState(), workingLimit);
        boolean writes = isScarce(after.budgets().historyBytes(), capacity.historyBytes());

        if (!defines && !works && !writes) {
            return;
        }
        Share definitions = new Share(Budget.DEFINITIONS, namespace, definitionLimit, Capacity.NO_LIMIT);
        Share workingState = new Share(Budget.WORKING_STATE, namespace, workingLimit, Capacity.NO_LIMIT);
        Share history = new Share(Budget.HISTORY, namespace, capacity.historyBytes(), Capacity.NO_LIMIT);
        if (defines) {
            require(definitions);
        }
        if (works) {
            require(workingState);
        }
        if (writes) {
            require(history);
        }
        Scope whole = new Scope(namespace);
        if (!sender.has(Privilege.WRITE, whole) && !sender.has(Privilege.ALTER, whole)) {
            requireRoomForNeighbours(definitions, table.toString(), () -> tables.definitionsOf(table, after.level()));
            requireRoomForNeighbours(workingState, table.toString(), () -> tables.workingStateOf(table, after.level()));
            String principal = sender.identity().principal();
            requireRoomForNeighbours(history, principal, () -> after.budgets().historyOf(principal, namespace));
        }
    }

    /** While less than half of a budget is in use, nobody can be over a share of it, so no share need be added up. */
    private static boolean isScarce(long used, long limit) {
        return 2 * (used + ROUNDING_BYTES) > limit;
    }

    private void require(Share share) {
        Budget budget = share.budget;
        Use use = share.in(after);
        long left = share.leftIn(after);
        if ((use.total() <= share.limit && use.ofNamespace() <= MOST_TIMES_WHAT_IS_LEFT * left) || !raises(share)) {
            return;
        }
        if (use.total() > share.limit) {
            throw ErrorCode.OVER_BUDGET.exception(
                    "expected the catalog's %s to fit in %d KiB; found that they would take %d KiB. %s",
                    budget.contents, Math.max(0, share.limit) >> 10, use.total() >> 10, budget.advice);
        }
        if (!sender.has(Privilege.ADMIN, Scope.ALL)) {
            throw overShare(budget, share.owner, use.ofNamespace(), left);
        }
    }

    /** A namespace's share is shared by the same rule, so that a grant on one table is no way to stop the others. */
    private void requireRoomForNeighbours(Share share, String holder, LongSupplier heldBytes) {
        long used = share.in(after).ofNamespace();
        // Each byte that the namespace takes is also one less that is left.
        long left = (MOST_TIMES_WHAT_IS_LEFT * share.leftIn(after) - used) / (MOST_TIMES_WHAT_IS_LEFT + 1);
        long most = MOST_TIMES_WHAT_IS_LEFT * left;
        // The first test spares most commits the reading of their whole table.
        if (share.in(after).total() > most && raises(share) && heldBytes.getAsLong() > most) {
            throw overShare(share.budget, holder, heldBytes.getAsLong(), left);
        }
    }

    /** Only a request that raises a use is refused, so that a catalog which is over a budget can still shrink. */
    private boolean raises(Share share) {
        return share.in(after).ofNamespace() > share.in(before).ofNamespace();
    }

    private static CatalogException overShare(Budget budget, String holder, long bytes, long leftBytes) {
        return ErrorCode.OVER_BUDGET.exception(
                "expected the %s of '%s' to take at most %d times what is left for others; found %d KiB, with %d KiB left. %s",
                budget.contents,
                holder,
                MOST_TIMES_WHAT_IS_LEFT,
                bytes >> 10,
                Math.max(0, leftBytes) >> 10,
                budget.advice);
    }

    private void requireRoomFor(Pin pin) {
        if (!before.pins().outlast(pin)) {
            new PinForecast(
                            after.versions(),
                            after.horizon(),
                            after.budgets().writers(),
                            after.tables().namespaces())
                    .requireWithin(
                            after.budgets().capacity().pinnedBytes(),
                            pin.version(),
                            pin.expiresAtMs() - after.clockMs());
        }
    }
}
