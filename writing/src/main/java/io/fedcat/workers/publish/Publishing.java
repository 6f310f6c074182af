package io.fedcat.workers.publish;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Futures;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.SettingAside;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A publisher's work under one claim, on one block of lanes. While those are busy, it first decodes their new records and writes
 * them to the cache, as {@link Segments}.
 */
final class Publishing implements AutoCloseable {
    private static final Set<ErrorCode> LASTING_REFUSALS = Set.of(ErrorCode.SOURCE_EXISTS, ErrorCode.WRONG_LOG);

    /** A block stays busy for so long after its last large round, and the log is asked for new lanes this often meanwhile. */
    private static final Duration BUSY_FOR = Duration.ofSeconds(2);

    /**
     * A larger backlog is published at once, and left to a renderer, since decoding it would hide the newest events for long. A smaller one
     * is not, since every reader would decode it, on the cores that the publisher needs to catch up.
     */
    private static final long MOST_DECODED = 16_000_000;

    /** A log's first records are published without segments if they are fewer. */
    private static final long LEAST_FIRST_BACKLOG = 16_384;

    enum Result {
        PUBLISHED,
        LANES_ADDED,
        /** The schema changed under an edit. The turn goes on, since a new one may take longer to begin than the next change to come. */
        OVERTAKEN,
        REFUSED
    }

    private final WorkerContext context;
    private final String source;
    private final Turn turn;
    private final Optional<LaneSet> share;
    private final Consumer<Source> onBusyRound;
    private final Block block;
    private final Intake intake;
    private final Segments segments;
    private final Screening screening;
    private final Resolver resolver;
    private boolean joined;
    private boolean unscreened;
    private boolean overtaken;
    private boolean busy;
    private boolean behind;
    private long largeAtNanos;
    private long checkedAtNanos;

    /**
     * @param share the turn's lanes, unless it is for all of them
     * @param onBusyRound is shown the log in each round that may write segments
     */
    Publishing(
            WorkerContext context,
            String source,
            Turn turn,
            Optional<LaneSet> share,
            Segments segments,
            Resolver resolver,
            Consumer<Source> onBusyRound) {
        LaneSet.Run lanes = turn.lanes().runs().get(0);
        this.context = context;
        this.source = source;
        this.turn = turn;
        this.share = share;
        this.onBusyRound = onBusyRound;
        this.block = new Block(source, lanes.first(), lanes.last());
        this.intake = new Intake(context.stores(), block);
        this.segments = segments;
        this.screening = new Screening(context, source, turn.token());
        this.resolver = resolver;
    }

    long token() {
        return turn.token();
    }

    boolean isFor(Optional<LaneSet> wanted) {
        return share.equals(wanted);
    }

    boolean isBusy() {
        return busy;
    }

    /** Whether the last round left records for the next. */
    boolean isBehind() {
        return behind;
    }

    /** Whether records wait that only further rounds will publish, since each must be decoded first. */
    boolean hasMoreToScreen() {
        return unscreened;
    }

    Result round() {
        unscreened = false;
        overtaken = false;
        turn.resume();
        Result result;
        try {
            result = publish(turn.table());
        } catch (NewFieldScreen.ColumnsNeeded needed) {
            result = addColumns(needed.change);
        }
        turn.rest();
        if (result == Result.REFUSED && overtaken) {
            intake.close();
            return Result.OVERTAKEN;
        }
        return result;
    }

    @Override
    public void close() {
        intake.close();
        turn.close();
    }

    private Result publish(Table table) {
        Source log = table.source(source);
        tellWatch(table, List.of());
        int lanes = log.lanes().count();
        if (share.isPresent() ? block.last() >= lanes : block.last() != lanes - 1) {
            return Result.LANES_ADDED;
        }
        boolean firstRound = !joined;
        if (firstRound) {
            // Once is enough: a claim covers no lane, and no source, that came after it.
            Joining.join(context, table, log);
            joined = true;
        }
        if (!table.keyed()) {
            resolver.forget();
        }
        long now = System.nanoTime();
        busy = busy && now - largeAtNanos < BUSY_FOR.toNanos() && canWriteSegments(table);
        LogStore store = context.stores().log(table, log);
        if (busy
                && now - checkedAtNanos >= BUSY_FOR.toNanos()
                && isWithinReach(table, log, store.endsOfAll(log.lanes()))) {
            checkedAtNanos = now;
        }
        if (busy && now - checkedAtNanos < BUSY_FOR.toNanos()) {
            return decodeAndPublish(table) ? Result.PUBLISHED : Result.REFUSED;
        }
        checkedAtNanos = now;
        LogEnds ends = firstRound ? store.check(log.lanes()) : store.checkGrownLanes(log.lanes());
        int added = ends.end().size() - lanes;
        // A new lane may have older records of a key than the others.
        if (added > 0 && table.keyed() && triesToAddLanes(table, added)) {
            return Result.LANES_ADDED;
        }
        List<LaneRange> ranges = grown(log.lanes(), ends);
        long records = positions(ranges);
        if (log.lanes().identity() == null
                && ends.identity() != null
                && !NewFieldScreen.isNeeded(store, table, log)
                && isBacklogToDecode(table, log, ranges)) {
            // Segments name the identity, so one lane goes first to record that.
            LaneRange shortest = Collections.min(ranges, Comparator.comparingLong(LaneRange::length));
            return commit(table, List.of(shortest), ends.identity(), Optional.empty())
                    ? publish(turn.table())
                    : Result.REFUSED;
        }
        busy = decodes(table, log, records)
                && (busy
                        || (context.segmenting().writes(records)
                                && canWriteSegments(table)
                                && turn.level().has(FormatLevel.LEVEL_12)));
        intake.close();
        intake.expect(records);
        boolean saved = (busy
                        || (table.keyed() && !ranges.isEmpty())
                        || ((log.setsAside() || NewFieldScreen.isNeeded(store, table, log)) && records > 0))
                ? decodeAndPublish(table)
                : ranges.isEmpty() || commit(table, ranges, ends.identity(), Optional.empty());
        if (added == 0) {
            return saved ? Result.PUBLISHED : Result.REFUSED;
        }
        return addLanes(table, added) ? Result.LANES_ADDED : Result.REFUSED;
    }

    private Result addColumns(AddFields change) {
        Optional<Problem> refusal =
                turn.commit(List.of(change), 0, "columns for " + change.fields().size() + " new fields");
        if (refusal.isPresent() && refusal.get().code() != ErrorCode.SCHEMA_CHANGED) {
            throw new StoreException("'%s' waits for new columns: %s"
                    .formatted(source, refusal.get().message()));
        }
        overtaken = true;
        return Result.REFUSED;
    }

    private boolean triesToAddLanes(Table table, int added) {
        try {
            return addLanes(table, added);
        } catch (CatalogException reportedByTheSecondTry) {
            return false;
        }
    }

    /** In a commit of its own, so that the other lanes go on even if this publisher may not alter the table. */
    private boolean addLanes(Table table, int added) {
        AddLanes more = new AddLanes(
                table.name(),
                table.schema().id(),
                source,
                table.source(source).lanes().count(),
                LaneVector.zeros(added));
        return isSaved(turn.commit(List.of(more), 0, added + " new lanes"));
    }

    /** Whether the log has gained no lane, and this block no backlog that is published without segments. */
    private boolean isWithinReach(Table table, Source log, LaneVector ends) {
        return ends.size() == log.lanes().count()
                && decodes(
                        table,
                        log,
                        block.lanes()
                                .mapToLong(lane ->
                                        ends.get(lane) - log.lanes().end().get(lane))
                                .sum());
    }

    private boolean isBacklogToDecode(Table table, Source log, List<LaneRange> ranges) {
        long records = positions(ranges);
        return records >= LEAST_FIRST_BACKLOG
                && records <= MOST_DECODED
                && context.segmenting().writes(records)
                && !log.setsAside()
                && !table.keyed();
    }

    private static boolean decodes(Table table, Source log, long records) {
        return records <= MOST_DECODED || log.setsAside() || table.keyed();
    }

    private List<LaneRange> grown(LaneBounds shown, LogEnds ends) {
        LaneVector published = shown.end();
        // A log that others published without an identity gets one from an empty range.
        boolean unidentified = shown.identity() == null && !published.equals(LaneVector.zeros(published.size()));
        return block.lanes()
                .filter(lane -> ends.end().get(lane) > published.get(lane)
                        // A lane that was attached at its end gets its mark from an empty range.
                        || ends.revision().get(lane) != shown.revisionOf(lane)
                        || (unidentified && lane == 0))
                .mapToObj(lane -> new LaneRange(
                        lane,
                        published.get(lane),
                        ends.end().get(lane),
                        ends.revision().get(lane)))
                .toList();
    }

    /** A segment names the log's identity, which the first publish records. */
    private boolean canWriteSegments(Table table) {
        return table.source(source).lanes().identity() != null
                && TableCache.homeOf(table).isPresent()
                && segments.areWorthTrying();
    }

    /** One process resolves all lanes, so it asks for no help. */
    private boolean resolve(Table table) {
        Resolver.Round round = resolver.publish(turn, screening, table, block, busy);
        unscreened = round.left() > 0 && resolver.obstacle().isEmpty();
        behind = unscreened;
        if (behind || context.segmenting().writes(round.positions())) {
            largeAtNanos = System.nanoTime();
        }
        return isEditSaved(round.refusal());
    }

    private boolean decodeAndPublish(Table table) {
        if (table.keyed()) {
            return resolve(table);
        }
        Source log = table.source(source);
        if (busy) {
            onBusyRound.accept(log);
        }
        Decoding.Screen screen = log.setsAside()
                ? new Decoding.Screen(
                        SettingAside.screening(context.stores(), table, source, turn.token()),
                        new ConcurrentHashMap<>(),
                        turn::noteProgress)
                : null;
        NewRecords records = intake.next(table, screen);
        // Its files are written while the segments are.
        CompletableFuture<Optional<Edit>> killing = CompletableFuture.supplyAsync(
                () -> screen == null ? Optional.empty() : editOf(table, screen),
                screen != null && busy ? Segments.THREADS : Runnable::run);
        behind = records.left() > records.positions() / 8;
        if (behind && screen == null) {
            intake.readAhead(table, records);
        }
        Runnable onPublished = () -> {};
        if (busy && records.positions() > 0) {
            onPublished = segments.write(table, block, records);
        } else {
            records.close();
        }
        if (behind || context.segmenting().writes(records.positions())) {
            largeAtNanos = System.nanoTime();
        }
        boolean saved =
                records.grown().isEmpty() || commit(table, records.grown(), records.identity(), Futures.await(killing));
        if (saved) {
            onPublished.run();
        }
        if (screen != null) {
            if (!saved || Futures.await(killing).isEmpty()) {
                screen.bad().abandon();
            }
            screen.stopped().values().stream().findAny().ifPresent(why -> {
                throw new StoreException(
                        "%d lanes of '%s' are not published, for a record that may be sound"
                                .formatted(screen.stopped().size(), source),
                        why);
            });
        }
        if (!records.stopped().isEmpty()) {
            throw new StoreException(
                    "%d lanes of '%s' are not published, for a record that may need another schema"
                            .formatted(records.stopped().size(), source),
                    records.stopped().get(0));
        }
        if (screen != null || NewFieldScreen.isNeeded(context.stores().log(table, log), table, log)) {
            unscreened = saved && records.positions() > 0 && (busy ? behind : records.left() > 0);
        }
        return saved;
    }

    private Optional<Edit> editOf(Table table, Decoding.Screen screen) {
        DeadSet bad = screen.bad().saveOnly(lane -> !screen.stopped().containsKey(lane));
        return bad.isEmpty() ? Optional.empty() : Optional.of(screening.edit(table, bad));
    }

    private static long positions(List<LaneRange> ranges) {
        return ranges.stream().mapToLong(LaneRange::length).sum();
    }

    private boolean commit(Table table, List<LaneRange> ranges, @Nullable String identity, Optional<Edit> killing) {
        long records = positions(ranges);
        String what = records + " positions";
        turn.report(Step.STAGED, records, what);
        Publish publish =
                new Publish(table.name(), source, turn.token(), table.schema().id(), ranges, identity);
        List<Change> changes = new ArrayList<>(List.of(publish));
        killing.ifPresent(changes::add);
        boolean saved = isSaved(turn.commit(table, changes, Step.PUBLISHED, records, what));
        if (saved) {
            tellWatch(table, ranges);
        }
        return saved;
    }

    private void tellWatch(Table table, List<LaneRange> published) {
        Source log = table.source(source);
        context.stores()
                .watches()
                .of(table, log)
                .ifPresent(watch -> watch.published(LaneRange.appended(log.lanes(), published)));
    }

    private boolean isEditSaved(Optional<Problem> refusal) {
        overtaken = refusal.isPresent() && refusal.get().code() == ErrorCode.SCHEMA_CHANGED;
        return isSaved(refusal);
    }

    /** Most refusals are lost races, which the next round mends. One that is about the log itself needs an operator. */
    private static boolean isSaved(Optional<Problem> refusal) {
        if (refusal.isPresent() && LASTING_REFUSALS.contains(refusal.get().code())) {
            throw new CatalogException(refusal.get());
        }
        return refusal.isEmpty();
    }
}
