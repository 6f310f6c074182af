package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.Rules;
import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Every table at every version, worked out from the saved commits alone. */
final class Replay {
    private final Map<TableName, NavigableMap<Long, Optional<TableState>>> tables = new HashMap<>();
    private final long certainThrough;

    /** @param certainThrough the last version that no commit of unknown outcome can have come before */
    Replay(Recording recording, Ledger ledger, long certainThrough, Findings findings) {
        this.certainThrough = certainThrough;
        ledger.commits().headMap(certainThrough, true).forEach((version, saved) -> {
            Rules.Verdict verdict = Rules.judge(saved.commit(), version, table -> at(table, version - 1));
            verdict.tables().forEach((table, state) -> changes(table).put(version, state));
            verdict.breaches()
                    .forEach(breach ->
                            findings.violated(breach.promise(), breach.reason() + ", yet this was saved: " + saved));
            if (saved.commit().changes().stream().anyMatch(HandOff.class::isInstance)) {
                findings.kept(Promise.EVERY_ROW_ONCE);
                findings.kept(Promise.MOVES_CHANGE_NO_ROW);
            }
        });
    }

    boolean covers(long version) {
        return version <= certainThrough;
    }

    Optional<TableState> at(TableName table, long version) {
        return Optional.ofNullable(changes(table).floorEntry(version)).flatMap(Map.Entry::getValue);
    }

    /** The versions above {@code after}, and up to {@code through}, of the commits to a table. */
    Set<Long> versions(TableName table, long after, long through) {
        return changes(table)
                .subMap(after, false, Math.max(after, through), true)
                .keySet();
    }

    private NavigableMap<Long, Optional<TableState>> changes(TableName table) {
        return tables.computeIfAbsent(table, key -> new TreeMap<>());
    }
}
