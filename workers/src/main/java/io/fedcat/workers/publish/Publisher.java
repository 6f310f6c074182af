package io.fedcat.workers.publish;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.cache.Block;
import io.fedcat.stores.cache.TableCache;
import io.fedcat.stores.row.BatchMemory;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes what producers have appended to a log visible, all lanes in one commit. No cut names a file of its, so it can keep
 * its claim from round to round. A second publisher stands by until that claim ends. It gives the table a lane for
 * each partition that the log gains.
 *
 * <p>While the log is busy, it first decodes the new records and writes them to the cache, as {@link Segments}.
 */
public final class Publisher extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofMillis(100);

    private static final Set<ErrorCode> LASTING_REFUSALS = Set.of(ErrorCode.SOURCE_EXISTS, ErrorCode.WRONG_LOG);

    /** A log stays busy for so long after its last large round, and is checked as a whole this often meanwhile. */
    private static final Duration BUSY_FOR = Duration.ofSeconds(2);

    /** A larger backlog is published at once, and left to a renderer, since decoding it would hide the newest events for seconds. */
    private static final long MOST_DECODED = 4_000_000;

    private static final long MOST_BYTES = 128 << 20;

    private final TableClient catalog;
    private final String source;
    private @Nullable Turn turn;
    private @Nullable Segments segments;
    private boolean joined;
    private boolean busy;
    private boolean behind;
    private long largeAtNanos;
    private long checkedAtNanos;
    private long beganAtNanos;

    private enum Result {
        PUBLISHED,
        LANES_ADDED,
        REFUSED
    }

    public Publisher(WorkerContext context, String source, Duration every) {
        super(context, every);
        this.catalog = new TableClient(context);
        this.source = source;
    }

    @Override
    public boolean round() {
        Result result = Result.REFUSED;
        beganAtNanos = System.nanoTime();
        try {
            if (turn == null && catalog.claims(source, ClaimKind.WRITE).isEmpty()) {
                turn = Turn.tryTake(context, source, ClaimKind.WRITE, LaneSet.NONE)
                        .orElse(null);
            }
            if (turn != null) {
                turn.resume();
                result = publish(turn);
                turn.rest();
            }
            return result == Result.LANES_ADDED;
        } finally {
            // One that cannot reach the log must not keep out a standby that can. Lanes that were added need a new
            // claim too.
            if (result != Result.PUBLISHED) {
                close();
            }
        }
    }

    /** Rounds with segments come less often, for larger and fewer files. */
    @Override
    public Duration pause() {
        Duration left = super.pause().multipliedBy(5).dividedBy(2).minusNanos(System.nanoTime() - beganAtNanos);
        return !busy ? super.pause() : behind || left.isNegative() ? Duration.ZERO : left;
    }

    @Override
    public void close() {
        Turn ending = turn;
        turn = null;
        joined = false;
        busy = false;
        if (ending != null) {
            ending.close();
        }
    }

    private Result publish(Turn turn) {
        Table table = turn.table();
        Source log = table.source(source);
        LaneVector published = log.lanes().end();
        boolean firstRound = !joined;
        if (firstRound) {
            // Once is enough: a claim covers no lane, and no source, that came after it.
            Joining.join(context, table, log);
            joined = true;
        }
        LogStore store = context.stores().log(table, log);
        Block block = new Block(source, 0, published.size() - 1);
        if (firstRound || segments == null) {
            segments = new Segments(context, block);
        }
        long now = System.nanoTime();
        busy = busy && now - largeAtNanos < BUSY_FOR.toNanos() && hasHome(table) && segments.areWorthTrying();
        if (busy && now - checkedAtNanos < BUSY_FOR.toNanos()) {
            return publishWithSegments(turn, table, block, segments) ? Result.PUBLISHED : Result.REFUSED;
        }
        checkedAtNanos = now;
        LogEnds ends = firstRound ? store.check(log.lanes()) : store.checkGrownLanes(log.lanes());
        LaneVector durable = ends.end();
        // A log that others published without an identity gets one from an empty range.
        boolean unidentified = log.lanes().identity() == null && !published.equals(LaneVector.zeros(published.size()));
        List<LaneRange> ranges = IntStream.range(0, published.size())
                .filter(lane -> durable.get(lane) > published.get(lane)
                        // A lane that was attached at its end gets its mark from an empty range.
                        || ends.revision().get(lane) != log.lanes().revisionOf(lane)
                        || (unidentified && lane == 0))
                .mapToObj(lane -> new LaneRange(
                        lane,
                        published.get(lane),
                        durable.get(lane),
                        ends.revision().get(lane)))
                .toList();
        long records = positions(ranges);
        busy = records <= MOST_DECODED
                && (busy
                        || (context.segmenting().writes(records)
                                && log.lanes().identity() != null
                                && hasHome(table)
                                && segments.areWorthTrying()
                                && turn.level().has(FormatLevel.LEVEL_12)));
        boolean saved = busy
                ? publishWithSegments(turn, table, block, segments)
                : ranges.isEmpty() || commit(turn, table, ranges, ends.identity());
        if (durable.size() == published.size()) {
            return saved ? Result.PUBLISHED : Result.REFUSED;
        }
        // In a commit of its own, so that the other lanes go on even if this publisher may not alter the table.
        int added = durable.size() - published.size();
        AddLanes more =
                new AddLanes(table.name(), table.schema().id(), source, published.size(), LaneVector.zeros(added));
        return isSaved(turn.commit(List.of(more), 0, added + " new lanes")) ? Result.LANES_ADDED : Result.REFUSED;
    }

    private boolean publishWithSegments(Turn turn, Table table, Block block, Segments files) {
        Source log = table.source(source);
        LogTail tail;
        Runnable onPublished = () -> {};
        try (BatchMemory records = BatchMemory.takeShare(MOST_BYTES)) {
            tail = context.stores()
                    .log(table, log)
                    .tail(log.lanes(), block.lanes().boxed().toList(), records.bytes());
            behind = false;
            if (positions(tail.grown()) > 0) {
                Segments.Round round = files.write(table, tail, BatchMemory.takeShare(records.bytes()));
                onPublished = round.onPublished();
                behind = round.bytes() >= records.bytes() / 3;
            }
        }
        if (context.segmenting().writes(positions(tail.grown()))) {
            largeAtNanos = System.nanoTime();
        }
        boolean saved = tail.grown().isEmpty() || commit(turn, table, tail.grown(), tail.identity());
        if (saved) {
            onPublished.run();
        }
        return saved;
    }

    private static boolean hasHome(Table table) {
        return TableCache.homeOf(table).isPresent();
    }

    private static long positions(List<LaneRange> ranges) {
        return ranges.stream().mapToLong(LaneRange::length).sum();
    }

    private boolean commit(Turn turn, Table table, List<LaneRange> ranges, @Nullable String identity) {
        long records = positions(ranges);
        String what = records + " positions";
        turn.report(Step.STAGED, records, what);
        Publish publish =
                new Publish(table.name(), source, turn.token(), table.schema().id(), ranges, identity);
        return isSaved(turn.commit(List.of(publish), Step.PUBLISHED, records, what));
    }

    /** Most refusals are lost races, which the next round mends. One that is about the log itself needs an operator. */
    private static boolean isSaved(Optional<Problem> refusal) {
        if (refusal.isPresent() && LASTING_REFUSALS.contains(refusal.get().code())) {
            throw new CatalogException(refusal.get());
        }
        return refusal.isEmpty();
    }
}
