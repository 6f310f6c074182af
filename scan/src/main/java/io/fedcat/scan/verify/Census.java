package io.fedcat.scan.verify;

import io.fedcat.data.row.Origin;
import io.fedcat.engines.splits.Split;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.Finding.Kind;
import io.fedcat.scan.verify.Runs.Run;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts which origins a scan has met, and keeps its findings. It is safe for any number of threads. */
final class Census {
    static final int LISTED_OF_A_KIND = 20;

    /** A lane that rows entered the table by. */
    record Lane(String source, int number) {
        String describe(Run run) {
            return "positions [%d, %d) of lane %d of '%s'".formatted(run.from(), run.to(), number, source);
        }
    }

    private final Table table;
    private final Verifier.LanesBegin lanesBegin;
    private final Map<Lane, Runs> seen = new HashMap<>();
    /** By source, how many dead origins no store has a row for. */
    private final Map<String, Long> deadAndGone = new HashMap<>();

    /** By log, how many of its skipped positions have been passed over. */
    private final Map<String, Long> unpublished = new HashMap<>();

    /** By log, how many positions have been passed over that count as skipped unless they were published and then discarded. */
    private final Map<String, Long> perhapsUnpublished = new HashMap<>();

    private final Map<String, Long> rows = new LinkedHashMap<>();
    private final Map<Kind, List<Finding>> listed = new EnumMap<>(Kind.class);
    private final Map<Kind, Long> affected = new EnumMap<>(Kind.class);

    Census(Table table, Verifier.LanesBegin lanesBegin) {
        this.table = table;
        this.lanesBegin = lanesBegin;
        table.sources().forEach(source -> rows.put(source.name(), 0L));
    }

    synchronized void saw(Lane lane, Run run, Split where) {
        for (Run repeated : runsOf(lane).add(run)) {
            report(
                    Kind.DUPLICATE,
                    repeated.to() - repeated.from(),
                    "%s appear again in %s".formatted(lane.describe(repeated), where));
        }
    }

    /** Call it after the scan, and before any dead origin. A log that returns under a new name has some below its start. */
    synchronized void passOverUnpublished(RowCounts counts, boolean salvaged) {
        for (Source log : table.sources()) {
            // A salvage also has a log return beyond some records, but those were lost.
            if (log.kind() == SourceKind.LOG && hadNamesake(log, counts) && !salvaged) {
                IntStream.range(0, log.lanes().count()).forEach(lane -> passOverDiscarded(log, lane, counts));
            }
            for (int lane = 0;
                    log.kind() == SourceKind.LOG
                            && !hadNamesake(log, counts)
                            && lane < log.lanes().count();
                    lane++) {
                long first = attachedAt(log, lane, counts);
                Runs met = runsOf(new Lane(log.name(), lane));
                // A truncated lane may have returned below what it had given before. Its holes are left to the counts.
                if (first > 0 && met.holesBelow(first).equals(List.of(new Run(0, first)))) {
                    met.add(new Run(0, first));
                    unpublished.merge(
                            log.name(), Math.max(0, first - counts.firstCounted(log.name(), lane)), Long::sum);
                }
            }
        }
    }

    /** No row entered between where a log was left and where it returned. The catalog keeps the latter only for the last such return. */
    private void passOverDiscarded(Source log, int number, RowCounts counts) {
        long returned = attachedAt(log, number, counts);
        List<Long> leftAt = counts.formerSources().stream()
                .filter(former -> former.name().equals(log.name())
                        && number < former.takenBelow().size())
                .map(former -> former.takenBelow().get(number))
                .filter(left -> left < returned)
                .sorted()
                .toList();
        Lane lane = new Lane(log.name(), number);
        for (Run hole : runsOf(lane).holesBelow(returned)) {
            leftAt.stream()
                    .filter(left -> left >= hole.from() && left < hole.to())
                    .reduce(Math::max)
                    .ifPresent(left -> {
                        Run between = new Run(left, hole.to());
                        runsOf(lane).add(between);
                        perhapsUnpublished.merge(log.name(), between.to() - left, Long::sum);
                        if (left < leftAt.get(leftAt.size() - 1)) {
                            report(
                                    Kind.UNCERTAIN,
                                    between.to() - left,
                                    lane.describe(between) + " may have been discarded when the log was detached");
                        }
                    });
        }
    }

    /** A log that has returned counts as attached where it first was, though its new name begins where the last one ended. */
    private static long attachedAt(Source source, int lane, RowCounts counts) {
        Stream<LaneVector> returned = counts.formerSources().stream()
                .filter(former -> former.identity() != null
                        && former.identity().equals(source.lanes().identity())
                        && !former.name().equals(source.name()))
                .map(RowCounts.FormerSource::takenBelow);
        return Stream.concat(Stream.ofNullable(counts.attachedAt().get(source.name())), returned)
                .filter(first -> lane < first.size())
                .mapToLong(first ->
                        Math.min(first.get(lane), source.lanes().start().get(lane)))
                .max()
                .orElse(0);
    }

    private static boolean hadNamesake(Source source, RowCounts counts) {
        return counts.formerSources().stream().anyMatch(former -> former.name().equals(source.name()));
    }

    /** Call it after the scan. A dead row may be in a store still, or have been dropped. */
    synchronized void sawDead(Origin origin) {
        if (runsOf(new Lane(origin.source(), origin.lane()))
                .add(new Run(origin.position(), origin.position() + 1))
                .isEmpty()) {
            deadAndGone.merge(origin.source(), 1L, Long::sum);
        }
    }

    synchronized void counted(Split split, long count) {
        rows.merge(split.source(), count, Long::sum);
    }

    synchronized void report(Kind kind, long count, String detail) {
        affected.merge(kind, count, Long::sum);
        List<Finding> findings = listed.computeIfAbsent(kind, none -> new ArrayList<>());
        if (findings.size() < LISTED_OF_A_KIND) {
            findings.add(new Finding(kind, count, detail));
        }
    }

    /** Call it once, after the scan. */
    synchronized Verification conclude(Stores stores, RowCounts counts, boolean salvaged) {
        // Rows that could not be read would all show as holes, and bury the finding that explains them.
        if (Stream.of(Kind.MISSING, Kind.UNCHECKED, Kind.MISFIT).noneMatch(affected::containsKey)) {
            reportHoles(stores, counts, salvaged);
        }
        return new Verification(
                Collections.unmodifiableMap(rows),
                listed.values().stream().flatMap(List::stream).toList(),
                Collections.unmodifiableMap(affected));
    }

    /** A deleted row leaves no mark, so the rows that are absent are a gap only if they outnumber the deletions. */
    private void reportHoles(Stores stores, RowCounts counts, boolean salvaged) {
        Lane written = new Lane(Edits.SOURCE, 0);
        runsOf(written)
                .holesBelow(table.edits().written())
                .forEach(hole -> report(Kind.GAP, hole.to() - hole.from(), written.describe(hole) + " have no row"));
        Map<String, Long> absent = new LinkedHashMap<>();
        for (Source source : table.sources()) {
            if (source.kind() != SourceKind.FILES) {
                absent.putAll(absentFrom(source, stores, counts, salvaged));
            }
        }
        counts.formerSources().stream()
                .filter(former -> table.find(former.name()).isEmpty())
                .collect(Collectors.toMap(
                        RowCounts.FormerSource::name, former -> former, (first, later) -> first, TreeMap::new))
                .values()
                .forEach(former -> absent.putAll(absentFrom(former, counts)));
        new TreeMap<>(counts.ingested()).forEach((rowStore, ingested) -> absent.putAll(absentFrom(rowStore, ingested)));
        counts.formerSources().stream()
                .filter(former -> former.takenBelow().size() == 0
                        && table.find(former.name()).isEmpty())
                .filter(rowStore -> !counts.ingested().containsKey(rowStore.name()))
                .forEach(rowStore -> reportUncounted(rowStore.name(), salvaged));
        Kind kind = sum(absent) > counts.deleted() ? Kind.GAP : Kind.DELETED;
        absent.forEach((detail, count) -> report(kind, count, detail));
    }

    /** The rows that entered the table by a source and are in none, as descriptions with their counts. */
    private Map<String, Long> absentFrom(Source source, Stores stores, RowCounts counts, boolean salvaged) {
        Map<String, Long> absent = new LinkedHashMap<>();
        long trimmed = 0;
        long unexplained = 0;
        for (int number = 0; number < source.lanes().count(); number++) {
            Lane lane = new Lane(source.name(), number);
            List<Run> rowless = runsOf(lane).holesBelow(source.lanes().end().get(number)).stream()
                    .filter(hole -> hole.from() > 0 || lanesBegin == Verifier.LanesBegin.AT_ZERO)
                    .toList();
            Holes holes = Holes.explain(stores, table, source, number, rowless, attachedAt(source, number, counts));
            holes.absent().forEach(hole -> absent.put(lane.describe(hole) + " have no row", hole.to() - hole.from()));
            long counted = counts.firstCounted(source.name(), number);
            for (Run hole : holes.unknown()) {
                Run uncounted = new Run(hole.from(), Math.min(hole.to(), counted));
                if (uncounted.from() < uncounted.to()) {
                    report(Kind.SKIPPED, uncounted.to() - uncounted.from(), lane.describe(uncounted) + " have no row");
                }
            }
            trimmed += positionsFrom(counted, holes.unknown());
            unexplained += positionsFrom(
                            counted,
                            runsOf(lane).holesBelow(source.lanes().start().get(number)))
                    - positionsFrom(counted, holes.absent());
        }
        // The log cannot say what it has trimmed, but the hand-offs have counted the positions without a record.
        long skipped = Math.max(
                0, counts.skipped().getOrDefault(source.name(), 0L) - unpublished.getOrDefault(source.name(), 0L));
        long lost = Math.min(trimmed, Math.max(0, unexplained) - skipped);
        // They have also counted bad records and deletes. Those are dead, and so explain no hole, but look like dropped
        // rows.
        long mayBeDead = table.keyed() || source.setsAside() || table.edits().setAside() > 0 || salvaged
                ? Math.min(skipped, deadAndGone.getOrDefault(source.name(), 0L))
                : 0;
        long surelySkipped = Math.max(0, skipped - mayBeDead - perhapsUnpublished.getOrDefault(source.name(), 0L));
        long inDoubt = Math.min(trimmed, Math.max(0, unexplained) - surelySkipped) - Math.max(0, lost);
        if (inDoubt > 0) {
            report(
                    salvaged ? Kind.GAP : Kind.UNCERTAIN,
                    inDoubt,
                    "up to %d of the positions that '%s' has trimmed may have lost their rows%s"
                            .formatted(inDoubt, source.name(), salvaged ? " to a salvage" : ""));
        }
        if (lost > 0) {
            absent.put(
                    "%d of the positions that '%s' has trimmed held a record, and have no row"
                            .formatted(lost, source.name()),
                    lost);
        }
        // Rows that are handed into a row store keep the origins that they had, so its positions have none.
        long notIngested = counts.notIngested().getOrDefault(source.name(), 0L);
        if (source.kind() == SourceKind.ROWS && !absent.isEmpty() && hadNamesake(source, counts)) {
            report(
                    Kind.UNCERTAIN,
                    sum(absent),
                    "'%s' has since been detached, with the count of the rows that were handed into it"
                            .formatted(source.name()));
            return Map.of();
        }
        if (notIngested == 0) {
            return absent;
        }
        long ingested = sum(absent) - notIngested;
        return ingested <= 0
                ? Map.of()
                : Map.of(
                        "%d of the rows that were ingested into '%s' are in no source"
                                .formatted(ingested, source.name()),
                        ingested);
    }

    /** For a detached log. One of which the scan has met no origin may have been attached after this version. */
    private Map<String, Long> absentFrom(RowCounts.FormerSource log, RowCounts counts) {
        if (seen.keySet().stream().noneMatch(lane -> lane.source().equals(log.name()))) {
            return Map.of();
        }
        long lost = -counts.skipped().getOrDefault(log.name(), 0L);
        for (int lane = 0; lane < log.takenBelow().size(); lane++) {
            lost += positionsFrom(
                    counts.firstCounted(log.name(), lane),
                    runsOf(new Lane(log.name(), lane))
                            .holesBelow(log.takenBelow().get(lane)));
        }
        return absentFromDetached(log.name(), lost);
    }

    private Map<String, Long> absentFrom(String rowStore, RowCounts.Ingested ingested) {
        long met = seen.entrySet().stream()
                .filter(lane -> lane.getKey().source().equals(rowStore))
                .mapToLong(lane -> positionsFrom(0, lane.getValue().all()))
                .sum();
        return absentFromDetached(rowStore, table.changedAt() < ingested.detachedAt() ? 0 : ingested.rows() - met);
    }

    /** Its holes may be rows that were handed into it, and a salvage may have given up its last ones. */
    private void reportUncounted(String rowStore, boolean salvaged) {
        long holes = seen.entrySet().stream()
                .filter(lane -> lane.getKey().source().equals(rowStore))
                .map(lane -> lane.getValue().all())
                .mapToLong(runs -> runs.stream().mapToLong(Run::to).reduce(0, Math::max) - positionsFrom(0, runs))
                .sum();
        if (holes > 0 || salvaged) {
            report(
                    Kind.UNCERTAIN,
                    holes,
                    "'%s' was detached below format level 15, so nothing says how many rows were ingested into it"
                            .formatted(rowStore));
        }
    }

    private static Map<String, Long> absentFromDetached(String source, long lost) {
        return lost <= 0
                ? Map.of()
                : Map.of(
                        "%d of the rows that came from the detached '%s' are in no source".formatted(lost, source),
                        lost);
    }

    private static long positionsFrom(long first, List<Run> runs) {
        return runs.stream()
                .mapToLong(run -> Math.max(0, run.to() - Math.max(run.from(), first)))
                .sum();
    }

    private static long sum(Map<String, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** The authors' lanes share their positions. */
    private Runs runsOf(Lane lane) {
        return seen.computeIfAbsent(
                lane.source().equals(Edits.SOURCE) ? new Lane(Edits.SOURCE, 0) : lane, none -> new Runs());
    }
}
