package io.fedcat.cli.backup;

import io.fedcat.engines.verify.Finding;
import io.fedcat.engines.verify.Verifier;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** What a restored table names that its stores no longer hold. */
record StoreCheck(TableName table, List<String> missing) {
    /** How far a mover's clock may be ahead of the clock of the machine that restored. */
    private static final Duration CLOCK_SKEW = Duration.ofSeconds(10);

    /** Reads every row. The version is the restored catalog's first. */
    static StoreCheck of(Stores stores, Table table, long version) {
        List<String> missing = new ArrayList<>();
        for (Source source : table.sources()) {
            if (source.kind() == SourceKind.LOG) {
                missing.addAll(holdAgain(stores, table, source, version));
            }
        }
        Verifier.verify(stores, table, Verifier.LanesBegin.AT_THEIR_FIRST_ROW).findings().stream()
                .filter(finding -> finding.kind() == Finding.Kind.MISSING)
                .forEach(finding -> missing.add(finding.detail()));
        for (Source source : table.sources()) {
            if (source.kind() == SourceKind.FILES && !source.showsAttachedTable()) {
                useByOldCatalog(stores, table, source, version).ifPresent(missing::add);
            }
        }
        return new StoreCheck(table.name(), missing);
    }

    boolean passed() {
        return missing.isEmpty();
    }

    /**
     * A backup that is restored beside a living catalog names that catalog's stores, and its workers would delete from
     * them. The restored catalog's first version is the time of the restore in microseconds.
     */
    private static Optional<String> useByOldCatalog(Stores stores, Table table, Source files, long version) {
        Instant restoredAt = Instant.EPOCH.plus(version, ChronoUnit.MICROS);
        try {
            return stores.files(table, files)
                    .lastHandOffBelow(version)
                    .filter(time -> time.isAfter(restoredAt.plus(CLOCK_SKEW)))
                    .map(time ->
                            ("'%s' is still in use: the catalog that was backed up wrote to it at %s, after the restore at %s."
                                            + " Lifting the quarantine would destroy that catalog's rows")
                                    .formatted(files.name(), time, restoredAt));
        } catch (StoreException e) {
            return Optional.of("'%s' cannot be listed: %s".formatted(files.name(), e.getMessage()));
        }
    }

    /**
     * The table's hold on a log may have moved on since the backup. The records would then be there to read today, and be
     * trimmed by another table's collector tomorrow.
     */
    private static List<String> holdAgain(Stores stores, Table table, Source log, long version) {
        try {
            LogStore store = stores.log(table, log);
            // The table will take the lanes that the log has gained since the backup, from their first positions on.
            int lanes = store.ends(log.lanes().count()).size();
            LaneVector start = log.lanes().start().edit(lanes).build();
            LaneVector floor = store.join(version, lanes);
            return IntStream.range(0, start.size())
                    .filter(lane -> start.get(lane) < floor.get(lane))
                    .mapToObj(lane -> "lane %d of '%s' starts at %d, but a collector has let go of all below %d"
                            .formatted(lane, log.name(), start.get(lane), floor.get(lane)))
                    .toList();
        } catch (StoreException e) {
            return List.of("'%s' cannot be held: %s".formatted(log.name(), e.getMessage()));
        }
    }
}
