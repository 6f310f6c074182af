package io.fedcat.recovery.restore;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.scan.verify.Finding;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What stands between a restored table and its stores. Finding it out writes nothing, since the stores may be a living catalog's.
 *
 * @param missing what the table names that its stores no longer hold
 * @param unchecked what could not be checked, which proves no loss
 * @param conflicts see {@link Rivals} and {@link LaterChanges#unstamped}
 * @param notices of changes that came after the backup, and that make it misleading
 */
public record StoreCheck(
        TableName table, List<String> missing, List<String> unchecked, List<String> conflicts, List<String> notices) {
    StoreCheck(TableName table, List<String> missing) {
        this(table, missing, List.of(), List.of(), List.of());
    }

    /**
     * Reads every row.
     *
     * @param version the restored catalog's first
     * @param backupVersion that of its backup
     * @param unnoticed see {@link io.fedcat.model.report.RestoreList#unnoticed}
     */
    public static StoreCheck beforeTakeover(
            Stores stores, Table table, long version, long backupVersion, boolean unnoticed) {
        StoreCheck check = ofRows(stores, table, backupVersion);
        List<String> conflicts = new ArrayList<>();
        List<String> notices = new ArrayList<>();
        // Last, so that the old catalog has had as long as possible to show itself.
        for (Source source : table.sources()) {
            try {
                LaterChanges later = new LaterChanges(stores, table, source);
                notices.addAll(later.noticed());
                if (source.kind() == SourceKind.LOG && check.passed() && (unnoticed || later.mayHaveLostNotices())) {
                    later.unstamped().ifPresent(conflicts::add);
                }
                Rivals rivals = Rivals.of(stores, table, source, version);
                rivals.withHigherNumbers().or(() -> rivals.stillAtWork(stores)).ifPresent(conflicts::add);
            } catch (StoreException e) {
                check = check.failing(source, "cannot be listed", e);
            }
        }
        return new StoreCheck(table.name(), check.missing, check.unchecked, conflicts, notices);
    }

    /** Reads every row. */
    public static StoreCheck ofRows(Stores stores, Table table) {
        return ofRows(stores, table, Long.MAX_VALUE);
    }

    private static StoreCheck ofRows(Stores stores, Table table, long backupVersion) {
        List<Finding> findings = Verifier.verify(stores, table, Verifier.LanesBegin.AT_THEIR_FIRST_ROW)
                .findings();
        StoreCheck check = ofBounds(stores, table, backupVersion)
                .lacking(detailsOf(findings, Finding.Kind.MISSING))
                .notChecking(detailsOf(findings, Finding.Kind.UNCHECKED));
        if (findings.stream().anyMatch(finding -> finding.kind() == Finding.Kind.MISFIT)) {
            // The verifier reads a split only up to its first misfit.
            for (Source source : table.sources()) {
                try {
                    if (source.kind() != SourceKind.FILES) {
                        EveryRow.read(stores, TableScan.of(table), source);
                    }
                } catch (StoreException e) {
                    check = check.failing(source, "cannot be read", e);
                }
            }
        }
        return check;
    }

    private static List<String> detailsOf(List<Finding> findings, Finding.Kind kind) {
        return findings.stream()
                .filter(finding -> finding.kind() == kind)
                .map(Finding::detail)
                .toList();
    }

    /** Reads bounds and listings, and no row. */
    static StoreCheck ofBounds(Stores stores, Table table, long backupVersion) {
        StoreCheck check = new StoreCheck(table.name(), List.of());
        for (Source source : table.sources()) {
            try {
                if (source.kind() == SourceKind.LOG) {
                    check = check.lacking(belowFloor(stores.log(table, source), source, backupVersion));
                }
                stores.requireSound(table, source);
            } catch (StoreException e) {
                check = check.failing(
                        source, OutOfReachException.mayExplain(e) ? "could not be checked" : "is not sound", e);
            }
        }
        return check;
    }

    private StoreCheck failing(Source source, String how, StoreException failure) {
        List<String> detail = List.of("'%s' %s: %s".formatted(source.name(), how, failure.getMessage()));
        return OutOfReachException.mayExplain(failure) ? notChecking(detail) : lacking(detail);
    }

    StoreCheck notChecking(List<String> more) {
        return new StoreCheck(
                table,
                missing,
                Stream.concat(unchecked.stream(), more.stream()).distinct().toList(),
                conflicts,
                notices);
    }

    StoreCheck lacking(List<String> more) {
        return new StoreCheck(
                table,
                Stream.concat(missing.stream(), more.stream()).distinct().toList(),
                unchecked,
                conflicts,
                notices);
    }

    StoreCheck conflictingWith(List<String> more) {
        return new StoreCheck(
                table,
                missing,
                unchecked,
                Stream.concat(conflicts.stream(), more.stream()).toList(),
                notices);
    }

    public boolean passed() {
        return missing.isEmpty() && unchecked.isEmpty() && conflicts.isEmpty() && notices.isEmpty();
    }

    /**
     * The table's hold on a log may have moved on since the backup. The records would then be there to read today, and be
     * trimmed by another table's collector tomorrow. Those that a salvage has published and kept are held again.
     */
    private static List<String> belowFloor(LogStore store, Source log, long backupVersion) {
        // The table will take the lanes that the log has gained since the backup, from their first positions on.
        int lanes = store.ends(log.lanes().count()).size();
        LaneVector start = log.lanes().start().edit(lanes).build();
        LaneVector floor = store.floor(lanes);
        LaneVector end = log.lanes().end().edit(lanes).build();
        LaneVector held = store.heldFrom(lanes, backupVersion);
        LaneVector first = store.firstPositions(lanes);
        return IntStream.range(0, start.size())
                .filter(lane ->
                        Math.max(held.get(lane), first.get(lane)) > start.get(lane) || end.get(lane) < floor.get(lane))
                .filter(lane -> start.get(lane) < floor.get(lane))
                .mapToObj(lane -> "lane %d of '%s' starts at %d, but a collector has let go of all below %d"
                        .formatted(lane, log.name(), start.get(lane), floor.get(lane)))
                .toList();
    }
}
