package io.fedcat.catalog.tables;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Edit;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.report.BackedUpLanes;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.VectorDelta;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * A table's {@link RowCounts}. They are in no cut, since no query needs them.
 *
 * @param correctedAt the version of its last correction from format level 12 on, or 0
 */
public record Tally(
        long deleted,
        TreePMap<String, Long> notIngested,
        TreePMap<String, Long> skipped,
        TreePMap<String, LaneVector> countedFrom,
        List<BackedUpLanes> backedUp,
        long correctedAt,
        Authorship authorship,
        TreePMap<String, RowCounts.Ingested> ingested) {
    private static final List<Authorship> AUTHORSHIPS = List.of(Authorship.values());

    static final Tally NONE = new Tally(
            0, TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), List.of(), 0, Authorship.NONE, TreePMap.empty());

    public Tally plusDeleted(long rows) {
        return new Tally(
                add(deleted, rows), notIngested, skipped, countedFrom, backedUp, correctedAt, authorship, ingested);
    }

    public Tally withCorrectionAt(long version) {
        return new Tally(deleted, notIngested, skipped, countedFrom, backedUp, version, authorship, ingested);
    }

    public Tally after(Edit edit) {
        return new Tally(
                deleted, notIngested, skipped, countedFrom, backedUp, correctedAt, authorship.after(edit), ingested);
    }

    public Tally plusNotIngested(String rowStore, LongStream positions) {
        return new Tally(
                deleted,
                plus(notIngested, rowStore, positions),
                skipped,
                countedFrom,
                backedUp,
                correctedAt,
                authorship,
                ingested);
    }

    /** Keeps what {@link #without} would forget of a row store. */
    public Tally detaching(Source rowStore, long version) {
        long positions = LongStream.of(rowStore.lanes().end().toArray()).reduce(0, Tally::add);
        long rows = Math.max(0, positions - notIngested.getOrDefault(rowStore.name(), 0L));
        return new Tally(
                deleted,
                notIngested,
                skipped,
                countedFrom,
                backedUp,
                correctedAt,
                authorship,
                ingested.plus(rowStore.name(), new RowCounts.Ingested(rows, version)));
    }

    public Tally plusSkipped(String log, LongStream positions) {
        return new Tally(
                deleted,
                notIngested,
                plus(skipped, log, positions),
                countedFrom,
                backedUp,
                correctedAt,
                authorship,
                ingested);
    }

    /** Gives up the count of a log's earlier positions, so that the later ones can still be accounted for. */
    public Tally countingAnew(String log, LaneVector from) {
        return new Tally(
                deleted,
                notIngested,
                skipped.minus(log),
                countedFrom.plus(log, from),
                backedUp,
                correctedAt,
                authorship,
                ingested);
    }

    /** @param table as the backup has it */
    Tally afterRestore(long restoredAt, Table table) {
        Map<String, LaneVector> ends = new HashMap<>();
        Map<String, LaneVector> revisions = new HashMap<>();
        for (Source source : table.sources()) {
            if (source.kind() == SourceKind.ROWS) {
                ends.put(source.name(), source.lanes().end());
                revisions.put(source.name(), source.lanes().revision());
            }
        }
        List<BackedUpLanes> all = Stream.concat(
                        backedUp.stream(), Stream.of(new BackedUpLanes(restoredAt, ends, revisions)))
                .toList();
        return new Tally(deleted, notIngested, skipped, countedFrom, all, correctedAt, authorship, ingested);
    }

    /** For a backup of an earlier release, which stopped counting a log for good. */
    Tally countingAnewWhatIsUncounted(TableState state) {
        Map<String, LaneVector> starts = new HashMap<>();
        for (LogIntake.DetachedLog log : state.intake().detached()) {
            starts.put(
                    log.source(),
                    log.former() == null
                            ? log.takenBelow()
                            : log.former().log().lanes().start());
        }
        state.table().sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .forEach(log -> starts.put(log.name(), log.lanes().start()));
        Tally tally = this;
        for (Map.Entry<String, LaneVector> log : starts.entrySet()) {
            if (skipped.getOrDefault(log.getKey(), 0L) == RowCounts.UNCOUNTED) {
                tally = tally.countingAnew(log.getKey(), log.getValue());
            }
        }
        return tally;
    }

    public Tally without(String source) {
        return new Tally(
                deleted,
                notIngested.minus(source),
                skipped.minus(source),
                countedFrom.minus(source),
                backedUp.stream().map(lanes -> lanes.without(source)).toList(),
                correctedAt,
                authorship,
                ingested);
    }

    /** For a table from a backup that has no counts. They are as high as they can have been, so that no sound table fails. */
    static Tally atMost(TableState state) {
        boolean hasHadLog = !state.intake().detached().isEmpty()
                || state.table().sources().stream().anyMatch(source -> source.kind() == SourceKind.LOG);
        Tally tally = NONE.plusDeleted(state.detachedRowStores().isEmpty() ? 0 : Long.MAX_VALUE);
        for (Source source : state.table().sources()) {
            if (source.kind() == SourceKind.ROWS) {
                long positions = LongStream.of(source.lanes().end().toArray()).reduce(0, Tally::add);
                tally = tally.plusDeleted(positions)
                        .plusNotIngested(source.name(), LongStream.of(hasHadLog ? positions : 0));
            } else if (source.kind() == SourceKind.LOG && startsAboveZero(source)) {
                tally = tally.plusSkipped(source.name(), LongStream.of(RowCounts.UNCOUNTED));
            }
        }
        for (LogIntake.DetachedLog log : state.intake().detached()) {
            tally = tally.plusSkipped(log.source(), LongStream.of(RowCounts.UNCOUNTED));
        }
        return tally;
    }

    /** Its {@link MemorySum}. The lanes have their own. */
    long checksum() {
        long sum = MemorySum.add(deleted, correctedAt);
        if (notIngested.size() + skipped.size() + countedFrom.size() + backedUp.size() + ingested.size() == 0) {
            return sum;
        }
        sum = MemorySum.add(sum, sumOf(notIngested, Long::longValue));
        sum = MemorySum.add(sum, sumOf(skipped, Long::longValue));
        sum = MemorySum.add(sum, sumOf(countedFrom, LaneVector::size));
        sum = MemorySum.add(sum, sumOf(ingested, count -> MemorySum.add(count.rows(), count.detachedAt())));
        for (BackedUpLanes lanes : backedUp) {
            sum = MemorySum.add(sum, lanes.restoredAt());
        }
        return sum;
    }

    private static <V> long sumOf(TreePMap<String, V> bySource, ToLongFunction<V> number) {
        long sum = 0;
        for (Map.Entry<String, V> each : bySource.entrySet()) {
            sum += MemorySum.add(number.applyAsLong(each.getValue()), each.getKey());
        }
        return sum;
    }

    void write(ByteWriter out) {
        out.number(deleted).number(notIngested.size());
        notIngested.forEach((rowStore, positions) -> out.text(rowStore).number(positions));
        out.number(skipped.size());
        skipped.forEach((log, positions) -> out.text(log).number(positions));
        writeVectors(out, countedFrom);
        out.list(backedUp, (item, lanes) -> {
            writeVectors(item.number(lanes.restoredAt()), lanes.ends());
            writeVectors(item, lanes.revisions());
        });
        if (out.level().has(FormatLevel.LEVEL_12)) {
            out.number(correctedAt);
        }
        if (out.level().has(FormatLevel.LEVEL_14)) {
            out.number(AUTHORSHIPS.indexOf(authorship));
        }
        if (out.level().has(FormatLevel.LEVEL_15)) {
            out.number(ingested.size());
            ingested.forEach(
                    (rowStore, count) -> out.text(rowStore).number(count.rows()).number(count.detachedAt()));
        }
    }

    private static void writeVectors(ByteWriter out, Map<String, LaneVector> bySource) {
        out.number(bySource.size());
        new TreeMap<>(bySource)
                .forEach((source, vector) -> VectorDelta.write(out.text(source), LaneVector.EMPTY, vector));
    }

    private static TreePMap<String, LaneVector> readVectors(ByteReader in) {
        TreePMap<String, LaneVector> bySource = TreePMap.empty();
        for (long left = in.number(); left > 0; left--) {
            bySource = bySource.plus(in.text(), VectorDelta.read(in, LaneVector.EMPTY));
        }
        return bySource;
    }

    static Tally read(ByteReader in) {
        Tally tally = NONE.plusDeleted(in.number());
        for (long left = in.number(); left > 0; left--) {
            tally = tally.plusNotIngested(in.text(), LongStream.of(in.number()));
        }
        for (long left = in.number(); left > 0; left--) {
            tally = tally.plusSkipped(in.text(), LongStream.of(in.number()));
        }
        TreePMap<String, LaneVector> countedFrom = readVectors(in);
        List<BackedUpLanes> backedUp =
                List.copyOf(in.list(item -> new BackedUpLanes(item.number(), readVectors(item), readVectors(item))));
        return new Tally(
                tally.deleted,
                tally.notIngested,
                tally.skipped,
                countedFrom,
                backedUp,
                in.level().has(FormatLevel.LEVEL_12) ? in.number() : 0,
                in.level().has(FormatLevel.LEVEL_14) ? in.oneOf(AUTHORSHIPS) : Authorship.NONE,
                readIngested(in));
    }

    private static TreePMap<String, RowCounts.Ingested> readIngested(ByteReader in) {
        TreePMap<String, RowCounts.Ingested> byRowStore = TreePMap.empty();
        for (long left = in.level().has(FormatLevel.LEVEL_15) ? in.number() : 0; left > 0; left--) {
            byRowStore = byRowStore.plus(in.text(), new RowCounts.Ingested(in.number(), in.number()));
        }
        return byRowStore;
    }

    private static boolean startsAboveZero(Source log) {
        return LongStream.of(log.lanes().start().toArray()).anyMatch(start -> start > 0);
    }

    private static TreePMap<String, Long> plus(TreePMap<String, Long> counts, String source, LongStream positions) {
        long sum = positions.reduce(counts.getOrDefault(source, 0L), Tally::add);
        return sum == 0 ? counts : counts.plus(source, sum);
    }

    /** A client may name positions near the largest number. */
    private static long add(long sum, long more) {
        return more > Long.MAX_VALUE - sum ? Long.MAX_VALUE : sum + more;
    }
}
