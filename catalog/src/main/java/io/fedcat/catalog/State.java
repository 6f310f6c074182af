package io.fedcat.catalog;

import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.budget.Budgets;
import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.history.Versions;
import io.fedcat.catalog.outcomes.Outcomes;
import io.fedcat.catalog.restore.Backups;
import io.fedcat.catalog.restore.Restores;
import io.fedcat.catalog.retention.Horizon;
import io.fedcat.catalog.retention.Pins;
import io.fedcat.catalog.rules.Committer;
import io.fedcat.catalog.tables.Departures;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.table.TableName;

/** All that replicas agree on. Each part is immutable and has one concern. */
record State(
        FormatLevel level,
        long clockMs,
        Tables tables,
        Versions versions,
        Claims claims,
        Pins pins,
        Horizon horizon,
        Outcomes outcomes,
        Access access,
        Restores restores,
        Budgets budgets,
        Backups backups) {
    static State empty(FormatLevel level) {
        return new State(
                level,
                0,
                Tables.EMPTY,
                Versions.EMPTY,
                Claims.EMPTY,
                Pins.EMPTY,
                Horizon.START,
                Outcomes.EMPTY,
                Access.EMPTY,
                Restores.NONE,
                Budgets.UNLIMITED,
                Backups.NONE);
    }

    long version() {
        return versions.last();
    }

    /** A {@link MemorySum} of the numbers that no table, claim or other entry covers with its own. */
    long sumOfCounters() {
        long sum = MemorySum.add(version(), clockMs);
        sum = MemorySum.add(MemorySum.add(sum, horizon.version()), horizon.retentionMs());
        sum = MemorySum.add(MemorySum.add(sum, claims.lastToken()), tables.lastId());
        sum = MemorySum.add(MemorySum.add(sum, restores.plainKeysThrough()), restores.inheritedThrough());
        return MemorySum.add(sum, level.number());
    }

    boolean isCollectionPaused() {
        return backups.pauseAt(horizon.version());
    }

    /** Which departed sources may be freed now. */
    Departures.Freeable freeable() {
        return (table, version, fromMs) -> version <= horizon.version()
                && fromMs <= clockMs
                && (version >= restores.lastVersion() || wasRestored(table) || hasTakenOver());
    }

    /**
     * If not, this may be a trial copy, and the catalog that was backed up may still have cuts of its dropped tables. An empty
     * quarantine does not tell by itself, since a drop ends a table's quarantine too.
     */
    private boolean hasTakenOver() {
        return restores.quarantined().isEmpty() && tables.names().stream().anyMatch(this::wasRestored);
    }

    private boolean wasRestored(TableName name) {
        long id = tables.idOf(name);
        return id != 0 && id < restores.lastVersion();
    }

    /** Moves the clock forward, never back, and ends what has expired by then. */
    State at(long stampMs) {
        if (stampMs <= clockMs) {
            return this;
        }
        return new State(
                level,
                stampMs,
                tables,
                versions,
                claims.expire(stampMs),
                pins.expire(stampMs),
                horizon,
                outcomes,
                access,
                restores,
                budgets,
                backups);
    }

    /**
     * The one place where a level begins, by a tick or by a restore. Whatever a new level starts or converts belongs here. It
     * may be reached from any earlier level, in one step.
     */
    State raisedTo(FormatLevel wanted) {
        return level.has(wanted)
                ? this
                : new State(
                        wanted,
                        clockMs,
                        tables.raised(level, wanted),
                        versions,
                        claims,
                        pins,
                        horizon,
                        outcomes,
                        access,
                        restoresAt(wanted),
                        budgets,
                        backups);
    }

    private Restores restoresAt(FormatLevel higher) {
        Restores raised = higher.has(FormatLevel.LEVEL_15) && !level.has(FormatLevel.LEVEL_12)
                ? restores.withPlainKeysThrough(version())
                : restores;
        return higher.has(FormatLevel.LEVEL_18) && !level.has(FormatLevel.LEVEL_18)
                ? raised.withInheritedThrough(tables.lastId())
                : raised;
    }

    /** Moves the horizon, and forgets what has fallen behind it. */
    State tick(Command.Tick tick) {
        BrokenInvariant.unless(
                tick.appliedVersion() <= version(), "this replica to have every version that the leader had", tick);
        Horizon moved = horizon.retaining(tick.retentionMs())
                .marked(clockMs, tick.appliedVersion())
                .advance(clockMs, pins.oldestVersion());
        Versions kept = versions.forgetBelow(moved.version()).sealAt(tick.segmentBytes());
        return new State(
                level,
                clockMs,
                tables.identified(tick.candidateId())
                        .forgetOld(horizon.version(), moved.version(), clockMs, backups.pauseAt(moved.version()), level)
                        .packingIdle(moved.withoutPins(), level),
                kept,
                claims,
                pins,
                moved,
                outcomes.forgetOld(clockMs),
                access,
                restores,
                budgets.ticked(tick.capacity(), kept.bytes(), kept.bytesAfter(moved.withoutPins())),
                backups);
    }

    State with(Committer.Result commit, Rights sender) {
        return new State(
                level,
                clockMs,
                commit.tables(),
                versions.plus(commit.entry()),
                commit.claims(),
                pins,
                horizon,
                outcomes,
                access,
                restores,
                budgets.committed(
                        commit.changed(),
                        commit.entry().length,
                        sender.has(Privilege.ADMIN, Scope.ALL)
                                ? null
                                : sender.identity().principal()),
                backups);
    }

    State with(Tables newTables) {
        return new State(
                level, clockMs, newTables, versions, claims, pins, horizon, outcomes, access, restores, budgets,
                backups);
    }

    State with(Versions newVersions) {
        return new State(
                level,
                clockMs,
                tables,
                newVersions,
                claims,
                pins,
                horizon,
                outcomes,
                access,
                restores,
                budgets,
                backups);
    }

    State with(Claims newClaims) {
        return new State(
                level, clockMs, tables, versions, newClaims, pins, horizon, outcomes, access, restores, budgets,
                backups);
    }

    State with(Pins newPins) {
        return new State(
                level, clockMs, tables, versions, claims, newPins, horizon, outcomes, access, restores, budgets,
                backups);
    }

    State with(Outcomes newOutcomes) {
        return new State(
                level,
                clockMs,
                tables,
                versions,
                claims,
                pins,
                horizon,
                newOutcomes,
                access,
                restores,
                budgets,
                backups);
    }

    State with(Access newAccess) {
        return new State(
                level, clockMs, tables, versions, claims, pins, horizon, outcomes, newAccess, restores, budgets,
                backups);
    }

    State with(Restores newRestores) {
        return new State(
                level,
                clockMs,
                tables,
                versions,
                claims,
                pins,
                horizon,
                outcomes,
                access,
                newRestores,
                budgets,
                backups);
    }

    /** A source that departed before or during a pause gets its whole week once that ends. */
    State with(Backups newBackups) {
        Tables resumed = isCollectionPaused() && !newBackups.pauseAt(horizon.version())
                ? tables.with(tables.departures().waitingAnew(horizon.version(), clockMs))
                : tables;
        return new State(
                level,
                clockMs,
                resumed,
                versions,
                claims,
                pins,
                horizon,
                outcomes,
                access,
                restores,
                budgets,
                newBackups);
    }

    /** Fails unless this catalog has had that version. */
    void requireVersion(long version) {
        versions.requireReached(version);
        restores.requireNotLost(version);
    }
}
