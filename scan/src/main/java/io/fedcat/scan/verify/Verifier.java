package io.fedcat.scan.verify;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.OriginTally;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.Census.Lane;
import io.fedcat.scan.verify.Finding.Kind;
import io.fedcat.scan.verify.Runs.Run;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks the one thing that the catalog takes on trust: that the stores hold what writers said they copied. It reads
 * every value of a table, and accounts for each row by its {@link Origin}.
 */
public final class Verifier {
    /** Where the table's lanes began, which a cut does not say. */
    public enum LanesBegin {
        AT_ZERO,
        /** For a log that was attached with a {@code start}. Rows lost before the first that remains go unnoticed. */
        AT_THEIR_FIRST_ROW
    }

    private final Stores stores;
    private final TableScan scan;
    private final Census census;
    private final Overlaps overlaps;
    private final DeadSet dead;

    private Verifier(Stores stores, Table table, LanesBegin lanesBegin) {
        this.stores = stores;
        this.scan = TableScan.of(table);
        this.census = new Census(table, lanesBegin);
        this.overlaps = new Overlaps(table, Overlaps.MAX_KEYS);
        this.dead = deadOf(stores, table, census);
    }

    private static DeadSet deadOf(Stores stores, Table table, Census census) {
        try {
            DeadSet dead = stores.deadRows().of(table);
            long repeated = table.edits().deadOrigins() - dead.size();
            if (repeated > 0) {
                census.report(Kind.DUPLICATE, repeated, "%d rows were deleted or updated twice".formatted(repeated));
            }
            return dead;
        } catch (StoreException e) {
            census.report(Finding.kindOf(e), 0, String.valueOf(e.getMessage()));
            return DeadSet.NONE;
        }
    }

    /**
     * Reads the table on all cores. A split that cannot be read is a finding, and the others are read all the same.
     *
     * @param counts from the table's version, or from a later one
     * @param salvaged whether the table is known to have given up rows. Those that may be lost then count as a gap.
     */
    public static Verification verify(
            Stores stores, Table table, LanesBegin lanesBegin, RowCounts counts, boolean salvaged) {
        Verifier verifier = new Verifier(stores, table, lanesBegin);
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .forEach(verifier::checkLog);
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .forEach(verifier::checkEmptyLanes);
        List<Split> splits = verifier.list();
        splits.parallelStream().forEach(verifier::read);
        if (table.keyed()) {
            verifier.checkKeys(splits);
        }
        verifier.overlaps
                .findings()
                .forEach(found -> verifier.census.report(found.kind(), found.rows(), found.detail()));
        table.sources().forEach(verifier::checkLocation);
        table.editStore().ifPresent(verifier::checkBadRecords);
        table.editStore().ifPresent(verifier::checkDeadCopies);
        verifier.census.passOverUnpublished(counts, salvaged);
        verifier.dead.forEach(verifier.census::sawDead);
        return verifier.census.conclude(stores, counts, salvaged);
    }

    public static Verification verify(Stores stores, Table table, LanesBegin lanesBegin, RowCounts counts) {
        return verify(stores, table, lanesBegin, counts, false);
    }

    /** Without the catalog's counts, it allows for the deletion of every row that was ever in one of the table's row stores. */
    public static Verification verify(Stores stores, Table table, LanesBegin lanesBegin) {
        boolean hasLog = table.sources().stream().anyMatch(source -> source.kind() == SourceKind.LOG);
        Map<String, Long> positions = new HashMap<>();
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .forEach(rows -> positions.put(
                        rows.name(), LongStream.of(rows.lanes().end().toArray()).sum()));
        long all = positions.values().stream().mapToLong(Long::longValue).sum();
        Map<String, Long> skipped = new HashMap<>();
        table.sources().forEach(source -> skipped.put(source.name(), RowCounts.UNCOUNTED));
        return verify(
                stores,
                table,
                lanesBegin,
                new RowCounts(
                        table.id(),
                        all,
                        hasLog ? positions : Map.of(),
                        skipped,
                        Map.of(),
                        List.of(),
                        List.of(),
                        0,
                        Map.of(),
                        Map.of()));
    }

    /** For a table whose lanes began at 0, as they do unless told otherwise. */
    public static Verification verify(Stores stores, Table table) {
        return verify(stores, table, LanesBegin.AT_ZERO);
    }

    private void checkKeys(List<Split> splits) {
        try {
            long repeated = RepeatedKeys.count(stores, scan.table(), splits);
            if (repeated > 0) {
                census.report(Kind.DUPLICATE, repeated, "%s rows have the key of another".formatted(repeated));
            }
        } catch (StoreException e) {
            census.report(Finding.kindOf(e), 0, "the keys cannot be compared: " + e.getMessage());
        }
    }

    private void checkDeadCopies(Source home) {
        try {
            for (String copy : stores.files(scan.table(), home)
                    .deadFiles()
                    .damagedCopies(scan.table().edits())) {
                census.report(
                        Kind.ENDANGERED,
                        0,
                        "%s, one of a dead file's two copies, is damaged. To write it again from the other: fedcat collector --once %s"
                                .formatted(copy, scan.table().name()));
            }
        } catch (StoreException e) {
            census.report(Finding.kindOf(e), 0, failed(home, e));
        }
    }

    private void checkBadRecords(Source home) {
        try {
            if (home.files().edits().any()) {
                stores.files(scan.table(), home).badRecords().requireAll();
            }
        } catch (StoreException e) {
            census.report(Finding.kindOf(e), 0, failed(home, e));
        }
    }

    private static String failed(Source source, StoreException failure) {
        return "'%s' %s: %s"
                .formatted(
                        source.name(),
                        Finding.kindOf(failure) == Kind.MISSING ? "is not sound" : "could not be checked",
                        failure.getMessage());
    }

    private void checkLocation(Source source) {
        try {
            stores.ownLocations().require(scan.table(), source);
        } catch (StoreException e) {
            census.report(
                    OutOfReachException.behind(e).isPresent() ? Kind.UNCHECKED : Kind.ENDANGERED,
                    0,
                    String.valueOf(e.getMessage()));
        }
    }

    /** This finds what reading cannot: a log that shows no rows was replaced or truncated, or one is to be compacted. */
    private void checkLog(Source log) {
        try {
            stores.log(scan.table(), log).check(log.lanes());
        } catch (StoreException e) {
            census.report(Finding.kindOf(e), 0, failed(log, e));
        }
    }

    /** A lane that shows no rows has no split, but its store may have lost writes all the same. */
    private void checkEmptyLanes(Source rows) {
        try {
            for (int lane = 0; lane < rows.lanes().count(); lane++) {
                LaneRange shown = LaneRange.shownBy(rows, lane);
                if (shown.from() == shown.to() && shown.revision() > 0) {
                    stores.rows(scan.table(), rows).requireHeld(shown);
                }
            }
        } catch (StoreException e) {
            census.report(Finding.kindOf(e), 0, failed(rows, e));
        }
    }

    private List<Split> list() {
        List<Split> splits = new ArrayList<>();
        Set<String> paths = new HashSet<>();
        for (Source source : scan.table().sources()) {
            try (Stream<Split> listed = scan.splits(stores, source)) {
                listed.forEach(split -> {
                    // Attached files have no origins, so only their names can show that they are read twice.
                    if (split instanceof Split.OfFile file
                            && !paths.add(file.file().path())) {
                        census.report(Kind.DUPLICATE, split.mostRows(), split + " is listed twice");
                    } else {
                        splits.add(split);
                    }
                });
            } catch (StoreException e) {
                census.report(
                        Finding.kindOf(e),
                        0,
                        "the files of '%s' cannot be listed: %s".formatted(source.name(), e.getMessage()));
            }
        }
        return splits;
    }

    private void read(Split split) {
        try (BatchReader rows = scan.stored(stores, split)) {
            long count = count(rows, split);
            if (scan.table().source(split.source()).hasOwnersDeletes()) {
                count += scan.mask(stores, split).rangeCardinality(0, split.mostRows());
            }
            if (split instanceof Split.OfFile && count != split.mostRows()) {
                census.report(
                        Kind.MISSING,
                        Math.abs(split.mostRows() - count),
                        "expected %d rows in %s; found %d".formatted(split.mostRows(), split, count));
            }
        } catch (MisfitException e) {
            census.report(Kind.MISFIT, 1, String.valueOf(e.getMessage()));
        } catch (StoreException e) {
            census.report(
                    Finding.kindOf(e), split.mostRows(), "%s cannot be read: %s".formatted(split, e.getMessage()));
        }
    }

    /** Tells the census of whole runs rather than of rows, so that threads seldom meet there. */
    private long count(BatchReader rows, Split split) {
        OriginTally origins = new OriginTally(
                (name, run) -> census.saw(new Lane(name, run.lane()), new Run(run.from(), run.to()), split));
        long count = 0;
        int source = scan.table().sources().stream().map(Source::name).toList().indexOf(split.source());
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            count += batch.size();
            Batch live = dead.dropFrom(batch);
            census.counted(split, live.size());
            overlaps.saw(source, live);
            origins.add(batch);
        }
        origins.finish();
        return count;
    }
}
