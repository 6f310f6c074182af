package io.fedcat.scan.changes;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * How far a job has read a table. The rows that came later are those whose origins lie beyond its ends.
 *
 * @param ends by log and row store
 * @param attachedIn by source, the oldest schema that set one of its fields. It tells a source from a later one of its name.
 * @param formerSources how many logs and row stores had been detached
 * @param firstToken files with a lower token hold no later row
 * @param salvage see {@link io.fedcat.engines.splits.SalvageNote#tagOf}
 * @param dead how many of the origins that are not later than this were dead
 */
public record ChangeCursor(
        CatalogId catalogId,
        long tableId,
        long restoredAt,
        long version,
        Map<String, LaneVector> ends,
        Map<String, Long> attachedIn,
        int formerSources,
        long written,
        long resetAt,
        long firstToken,
        @Omittable long salvage,
        @Omittable long dead) {
    static ChangeCursor at(Table table, long version, RowCounts counts, long firstToken, long salvage, DeadSet dead) {
        Map<String, LaneVector> ends = new TreeMap<>();
        Map<String, Long> attachedIn = new TreeMap<>();
        for (Source source : table.sources()) {
            if (source.kind() != SourceKind.FILES) {
                ends.put(source.name(), source.lanes().end());
            }
            if (source.kind() != SourceKind.FILES || source.showsAttachedTable()) {
                attachedIn.put(
                        source.name(),
                        source.mapping().stream().mapToLong(Field::since).min().orElse(0));
            }
        }
        Edits edits = table.edits();
        return new ChangeCursor(
                table.catalogId(),
                table.id(),
                table.restoredAt(),
                version,
                ends,
                attachedIn,
                counts.formerSources().size(),
                edits.written(),
                edits.resetAt(),
                firstToken,
                salvage,
                deadBelow(ends, edits.written(), dead));
    }

    /** Whether rows that are not later than this have died since. The dead only grow, so their number tells. */
    boolean hasLostRows(DeadSet now, ChangeCursor later) {
        Map<String, LaneVector> all = new TreeMap<>(ends);
        later.ends.keySet().forEach(source -> all.putIfAbsent(source, LaneVector.EMPTY));
        return deadBelow(all, written, now) > dead;
    }

    private static long deadBelow(Map<String, LaneVector> ends, long written, DeadSet dead) {
        return dead.size()
                - deadFrom(dead, Edits.SOURCE, lane -> written)
                - ends.entrySet().stream()
                        .mapToLong(end -> deadFrom(
                                dead,
                                end.getKey(),
                                lane -> lane < end.getValue().size()
                                        ? end.getValue().get(lane)
                                        : 0))
                        .sum();
    }

    private static long deadFrom(DeadSet dead, String source, IntToLongFunction first) {
        return dead.renamed(source, lane -> Long.MAX_VALUE, source).size()
                - dead.renamed(source, first, source).size();
    }

    /** Says why origins cannot tell what has changed from here to there, if they cannot. */
    Optional<String> obstacleTo(ChangeCursor later, RowCounts counts) {
        if (!catalogId.equals(later.catalogId) || tableId != later.tableId) {
            return Optional.of("it is another table's, or the table was created again");
        }
        if (restoredAt != later.restoredAt || version > later.version || written > later.written) {
            return Optional.of("the catalog was restored or has gone back");
        }
        if (salvage != later.salvage) {
            return Optional.of("the table has been salvaged since");
        }
        if (resetAt != later.resetAt) {
            return Optional.of("a salvage has brought deleted rows back");
        }
        // A new log or row store only brings later rows, unless the table has had its name before.
        boolean onlyGained = formerSources == later.formerSources
                && later.attachedIn.entrySet().containsAll(attachedIn.entrySet())
                && later.attachedIn.keySet().stream()
                        .filter(name -> !attachedIn.containsKey(name))
                        .allMatch(name -> later.ends.containsKey(name)
                                && counts.formerSources().stream()
                                        .noneMatch(former -> former.name().equals(name)));
        return onlyGained
                ? Optional.empty()
                : Optional.of("a source was detached, replaced or attached again, or history was attached");
    }

    /** The first position of a lane that is later than this. */
    long endOf(String source, int lane) {
        LaneVector end = ends.getOrDefault(source, LaneVector.EMPTY);
        return source.equals(Edits.SOURCE) ? written : lane < end.size() ? end.get(lane) : 0;
    }
}
