package io.fedcat.cli.backup;

import io.fedcat.engines.verify.Finding;
import io.fedcat.engines.verify.Verifier;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What a restored table names that its stores no longer hold. */
record StoreCheck(TableName table, List<String> missing) {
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
        return new StoreCheck(table.name(), missing);
    }

    boolean passed() {
        return missing.isEmpty();
    }

    /**
     * The table's hold on a log may have moved on since the backup. The records would then be there to read today, and be
     * trimmed by another table's collector tomorrow.
     */
    private static List<String> holdAgain(Stores stores, Table table, Source log, long version) {
        try {
            LaneVector start = log.lanes().start();
            LaneVector floor = stores.log(table, log).join(version, start.size());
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
