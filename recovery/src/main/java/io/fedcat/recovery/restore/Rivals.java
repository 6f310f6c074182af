package io.fedcat.recovery.restore;

import io.fedcat.model.report.RestoreList;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.Traces;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/**
 * Signs that a quarantined table's store belongs to another catalog. They mean nothing once the table has been lifted, since its
 * own writers then leave the same.
 *
 * @param restoredAt the restored catalog's first version, which is the time of the restore in microseconds
 */
record Rivals(Table table, Source source, Traces traces, long restoredAt) {
    /** How far a store's clock may be ahead of the clock of the machine that restored. */
    private static final Duration CLOCK_SKEW = Duration.ofSeconds(10);

    static Rivals of(Stores stores, Table table, Source source, long restoredAt) {
        Traces traces = source.showsAttachedTable()
                ? Traces.NONE
                : stores.open(table, source).traces(restoredAt);
        return new Rivals(table, source, traces, restoredAt);
    }

    /** A backup that is restored beside a living catalog names that catalog's stores. */
    Optional<String> stillAtWork(Stores stores) {
        Instant restore = Instant.EPOCH.plus(restoredAt, ChronoUnit.MICROS);
        // A log has no traces of its own, but an ingest stamps its records.
        return traces.lastOlderWrite()
                .or(() -> Optional.of(restore.plus(CLOCK_SKEW).plusMillis(1))
                        .filter(time -> source.kind() == SourceKind.LOG
                                && new LaterChanges(stores, table, source).wasIngestedSince(time)))
                .filter(time -> time.isAfter(restore.plus(CLOCK_SKEW)))
                .map(time ->
                        ("'%s' is still in use: the catalog that was backed up wrote to it at %s or later, after the restore at %s."
                                        + " Lifting the quarantine would shut that catalog out of its stores. If it has stopped, or if"
                                        + " the store was copied since the restore, run: fedcat backup accept %s --yes")
                                .formatted(source.name(), time, restore, table.name()));
    }

    Optional<String> withHigherNumbers() {
        return traces.highestToken() <= restoredAt
                ? Optional.empty()
                : Optional.of(
                        ("'%s' has seen the token %d, and so would refuse this catalog, which began at %d. Another restore"
                                        + " has taken it over, later or on a faster clock. If that catalog has stopped, restore again with:"
                                        + " --clock %s")
                                .formatted(
                                        source.name(),
                                        traces.highestToken(),
                                        restoredAt,
                                        RestoreList.clockAbove(traces.highestToken())));
    }
}
