package io.fedcat.workers.publish;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Way.Progress;
import io.fedcat.workers.publish.Way.Result;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A publisher's work under one claim, on one block of lanes. Each round learns how the log has grown, and picks the {@link Way} to publish
 * that. While the lanes are busy, their new records are first written to the cache, as {@link Segments}.
 */
final class Publishing implements AutoCloseable {
    /** A block stays busy for so long after its last large round, and the log is asked for new lanes this often meanwhile. */
    private static final Duration BUSY_FOR = Duration.ofSeconds(2);

    private static final Duration BUSY_ROUND = Duration.ofMillis(250);

    /**
     * A larger backlog is published at once, and left to a renderer, since decoding it would hide the newest events for long. A smaller one
     * is not, since every reader would decode it, on the cores that the publisher needs to catch up.
     */
    private static final long MOST_DECODED = 16_000_000;

    /** A log's first records are published without segments if they are fewer. */
    private static final long LEAST_FIRST_BACKLOG = 16_384;

    /** What outlasts a claim. */
    record Means(Segments segments, Resolver resolver, Vigil vigil, Consumer<Source> onBusyRound) {}

    private final WorkerContext context;
    private final String source;
    private final Turn turn;
    private final Optional<LaneSet> share;
    private final Means means;
    private final Block block;
    private final Commits commits;
    private final PlainWay plain;
    private final DecodedWay decoded;
    private final KeyedWay keyed;
    private boolean joined;
    private boolean busy;
    private boolean behind;
    private long largeAtNanos;
    private long checkedAtNanos;

    /** @param share the turn's lanes, unless it is for all of them */
    Publishing(WorkerContext context, String source, Turn turn, Optional<LaneSet> share, Means means) {
        LaneSet.Run lanes = turn.lanes().runs().get(0);
        Screening screening = new Screening(context, source, turn.token());
        this.context = context;
        this.source = source;
        this.turn = turn;
        this.share = share;
        this.means = means;
        this.block = new Block(source, lanes.first(), lanes.last());
        this.commits = new Commits(turn, source);
        this.plain = new PlainWay(commits);
        this.decoded = new DecodedWay(context, commits, block, means.segments, screening);
        this.keyed = new KeyedWay(means.resolver, turn, screening, block);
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

    Progress round() {
        turn.resume();
        Progress progress;
        try {
            progress = publish(turn.table());
        } catch (NewFieldScreen.ColumnsNeeded needed) {
            commits.addColumns(needed.change);
            progress = Progress.of(Result.OVERTAKEN);
        }
        turn.rest();
        if (progress.result() == Result.OVERTAKEN) {
            decoded.dropWhatWasReadAhead();
        }
        return progress;
    }

    @Override
    public void close() {
        decoded.dropWhatWasReadAhead();
        turn.close();
    }

    private Progress publish(Table table) {
        Source log = table.source(source);
        means.vigil.noteCut(table, log);
        int lanes = log.lanes().count();
        if (share.isPresent() ? block.last() >= lanes : block.last() != lanes - 1) {
            return Progress.of(Result.LANES_ADDED);
        }
        // Once is enough: a claim covers no lane, and no source, that came after it.
        boolean isNew = (!joined && !means.vigil.hasChecked(table)) || means.vigil.isHoldDoubted();
        if (isNew) {
            Joining.join(context, table, log);
        }
        joined = true;
        if (!table.keyed()) {
            means.resolver.forget();
        }
        LogStore store = context.stores().log(table, log);
        if (staysBusy(table, log, store)) {
            return publishBy(table.keyed() ? keyed : decoded, table, Growth.UNCHECKED);
        }
        Optional<LogTail> seen = isNew || share.isPresent() ? Optional.empty() : means.vigil.tail(store, log);
        Growth growth = seen.map(Growth::of)
                .orElseGet(() -> Growth.of(
                        block, log.lanes(), isNew ? store.check(log.lanes()) : store.checkGrownLanes(log.lanes())));
        if (isNew) {
            means.vigil.noteChecked(table);
        }
        return publish(table, log, growth);
    }

    /** Whether the last rounds were large, so that this one can fetch without a check. */
    private boolean staysBusy(Table table, Source log, LogStore store) {
        long now = System.nanoTime();
        busy = busy && now - largeAtNanos < BUSY_FOR.toNanos() && canWriteSegments(table);
        if (busy && now - checkedAtNanos < BUSY_FOR.toNanos()) {
            return true;
        }
        checkedAtNanos = now;
        return busy && isWithinReach(table, log, store.endsOfAll(log.lanes()));
    }

    private Progress publish(Table table, Source log, Growth growth) {
        int added = growth.addedLanes();
        // A new lane may have older records of a key than the others.
        if (added > 0 && table.keyed() && triesToAddLanes(table, added)) {
            return Progress.of(Result.LANES_ADDED);
        }
        long records = growth.positions();
        if (log.lanes().identity() == null && growth.identity() != null && isBacklogToDecode(table, records)) {
            // Segments name the identity, so one lane goes first to record that.
            LaneRange shortest = Collections.min(growth.ranges(), Comparator.comparingLong(LaneRange::length));
            return commits.publish(table, List.of(shortest), growth.identity(), Optional.empty())
                    ? publish(turn.table())
                    : Progress.of(Result.REFUSED);
        }
        busy = decodes(table, log, records)
                && (busy
                        || (context.segmenting().writes(means.vigil.inOneRound(records, Publisher.DEFAULT_EVERY))
                                && canWriteSegments(table)
                                && turn.level().has(FormatLevel.LEVEL_12)));
        decoded.expect(records);
        Progress progress = publishBy(wayFor(table, growth), table, growth);
        return added == 0
                ? progress
                : progress.with(commits.addLanes(table, added) ? Result.LANES_ADDED : Result.REFUSED);
    }

    private Way wayFor(Table table, Growth growth) {
        if (table.keyed()) {
            return busy || !growth.ranges().isEmpty() ? keyed : plain;
        }
        return busy || (growth.positions() > 0 && decoded.mustScreen(table)) ? decoded : plain;
    }

    private Progress publishBy(Way way, Table table, Growth growth) {
        Source log = table.source(source);
        if (busy && !table.keyed()) {
            means.onBusyRound.accept(log);
        }
        Progress progress = way.publish(table, growth, busy);
        behind = progress.isBehind();
        long records = means.vigil.inOneRound(Growth.positions(progress.ranges()), BUSY_ROUND);
        if (behind || context.segmenting().writes(records)) {
            largeAtNanos = System.nanoTime();
        }
        if (progress.result() == Result.PUBLISHED && !progress.ranges().isEmpty()) {
            means.vigil.notePublished(LaneRange.appended(log.lanes(), progress.ranges()), turn.savedVersion());
        }
        return progress;
    }

    private boolean triesToAddLanes(Table table, int added) {
        try {
            return commits.addLanes(table, added);
        } catch (CatalogException reportedByTheSecondTry) {
            return false;
        }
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

    private boolean isBacklogToDecode(Table table, long records) {
        return records >= LEAST_FIRST_BACKLOG
                && records <= MOST_DECODED
                && context.segmenting().writes(records)
                && !table.keyed()
                && !decoded.mustScreen(table);
    }

    private static boolean decodes(Table table, Source log, long records) {
        return records <= MOST_DECODED || log.setsAside() || table.keyed();
    }

    /** A segment names the log's identity, which the first publish records. */
    private boolean canWriteSegments(Table table) {
        return table.source(source).lanes().identity() != null
                && TableCache.homeOf(table).isPresent()
                && means.segments.areWorthTrying();
    }
}
