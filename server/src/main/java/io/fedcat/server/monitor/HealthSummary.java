package io.fedcat.server.monitor;

import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.report.TableHealth.Status;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/** The health of all tables at one look. It names all that are in trouble, since each asker may see only some, and the worst lags. */
public final class HealthSummary {
    private static final int MAX_LAGS = 10;
    private static final int MAX_WITH_BAD_RECORDS = 1000;

    /** How far the work on one source is behind. */
    public record Lag(TableName table, String source, long ms) {}

    private final Map<Status, Long> tables = new EnumMap<>(Status.class);
    private final Map<SourceKind, Double> rows = new EnumMap<>(SourceKind.class);
    private final Map<Status, List<TableName>> troubled = new EnumMap<>(Status.class);
    private final Queue<Lag> publishLags = new PriorityQueue<>(Comparator.comparingLong(Lag::ms));
    private final Queue<Lag> overdueHandOffs = new PriorityQueue<>(Comparator.comparingLong(Lag::ms));

    private final Queue<Map.Entry<TableName, Long>> badRecords = new PriorityQueue<>(Map.Entry.comparingByValue());

    private long otherBadRecords;

    HealthSummary() {}

    /** Must not be called once other threads can see the summary. */
    void add(TableHealth table) {
        tables.merge(table.status(), 1L, Long::sum);
        if (table.badRecords() > 0
                && badRecords.add(Map.entry(table.name(), table.badRecords()))
                && badRecords.size() > MAX_WITH_BAD_RECORDS) {
            otherBadRecords += badRecords.remove().getValue();
        }
        if (table.status().isTrouble()) {
            troubled.computeIfAbsent(table.status(), unused -> new ArrayList<>())
                    .add(table.name());
        }
        for (SourceHealth source : table.sources()) {
            if (source.rows() != null) {
                rows.merge(source.kind(), source.rows().doubleValue(), Double::sum);
            }
            keepWorst(publishLags, new Lag(table.name(), source.name(), source.publishLagMs()));
            keepWorst(overdueHandOffs, new Lag(table.name(), source.name(), source.overdueMs()));
        }
    }

    /** Puts the names in order, once all have been added. */
    void finish() {
        troubled.values().forEach(Collections::sort);
    }

    public long count(Status status) {
        return tables.getOrDefault(status, 0L);
    }

    /** The rows that pools have counted in all sources of a kind. */
    public double rows(SourceKind kind) {
        return rows.getOrDefault(kind, 0.0);
    }

    /** The tables that have a status, if that status is trouble. */
    public Stream<TableName> troubled(Status status) {
        return troubled.getOrDefault(status, List.of()).stream();
    }

    public Stream<Lag> publishLags() {
        return publishLags.stream();
    }

    public Stream<Lag> overdueHandOffs() {
        return overdueHandOffs.stream();
    }

    /** How many each table has ever set aside, for those with the most. */
    public Stream<Map.Entry<TableName, Long>> badRecords() {
        return badRecords.stream();
    }

    /** Those of all other tables together. */
    public long otherBadRecords() {
        return otherBadRecords;
    }

    private static void keepWorst(Queue<Lag> worst, Lag lag) {
        if (lag.ms > 0 && worst.add(lag) && worst.size() > MAX_LAGS) {
            worst.remove();
        }
    }
}
