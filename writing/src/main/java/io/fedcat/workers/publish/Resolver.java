package io.fedcat.workers.publish;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.Blocking;
import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.KeyMemory;
import io.fedcat.stores.propose.PassingLook;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.SettingAside;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.keyed.ChangeRound;
import io.fedcat.workers.keyed.KeyIndex;
import io.fedcat.workers.keyed.Refusals;
import io.fedcat.workers.keyed.Resolution;
import io.fedcat.workers.keyed.StoppedLanes;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a keyed table's log. Each round decodes the new records, and commits them together with an edit that kills the rows which they
 * replace. It holds the edit claim only for that last part, so statements get their turns between rounds.
 */
final class Resolver {

    private static final long BYTES_PER_ROUND = 64 << 20;

    /** What stops a lane may go away without a commit, as when a record's Avro schema arrives. */
    private static final Duration RETRY_AFTER = Duration.ofSeconds(5);

    /** @param left how many more positions the lanes had */
    record Round(Optional<Problem> refusal, List<LaneRange> ranges, long left) {}

    private record Attempt(
            Turn turn,
            Screening screening,
            Table decodedUnder,
            Source log,
            List<LaneRange> grown,
            NewChanges changes,
            SettingAside bad,
            Refusals refusals) {}

    private record Stop(String advice, long schemaId, long atNanos) {}

    private final WorkerContext context;
    private @Nullable Inheritance inheritance;
    private final Segments segments;
    private final Map<Integer, Stop> stops = new ConcurrentSkipListMap<>();

    private final StoppedLanes backlogs;

    private @Nullable KeyIndex index;
    private volatile boolean hidesNulls;

    Resolver(WorkerContext context, Segments segments) {
        this.context = context;
        this.segments = segments;
        this.backlogs = new StoppedLanes(context.stores());
    }

    /** Why a lane is stopped, if any is. Any thread may ask. */
    Optional<String> obstacle() {
        return stops.values().stream().map(Stop::advice).findFirst();
    }

    /** What may be wrong with the rows, though no lane waits for it. Any thread may ask. */
    Optional<String> warning() {
        return Optional.of(
                        "a snapshot's rows may show a column's default for a null, since the converter writes the default for both. "
                                + ChangeRecords.TO_SHOW_NULLS)
                .filter(advice -> hidesNulls);
    }

    /** For a table that is no longer keyed, or no longer published here. */
    void forget() {
        if (index != null) {
            index.close();
        }
        index = null;
        hidesNulls = false;
        stops.clear();
        backlogs.close();
    }

    /** @param seen all the new records of all lanes, if they have been fetched already */
    Round publish(
            Turn turn, Screening screening, Table table, Block block, boolean withSegments, @Nullable LogTail seen) {
        KeyIndex keys = index == null ? new KeyIndex(context.stores(), KeyMemory.OF_PUBLISHERS) : index;
        index = keys;
        // Not under the edit claim, since it may read the whole table.
        keys.follow(table);
        // Stopped lanes are tried together, since each may wait for another.
        boolean retries = stops.values().stream().anyMatch(stop -> isDue(stop, table));
        List<Integer> lanes = block.lanes()
                .filter(lane -> retries || !stops.containsKey(lane))
                .boxed()
                .toList();
        while (!lanes.isEmpty()) {
            Optional<Round> round =
                    publishLanes(turn, screening, table, block, withSegments, lanes, stops.isEmpty() ? seen : null);
            if (round.isPresent()) {
                return round.get();
            }
            lanes = lanes.stream().filter(lane -> !stops.containsKey(lane)).toList();
        }
        return new Round(Optional.empty(), List.of(), 0);
    }

    /** It is empty if a lane has stopped in a backlog, since the others were then held back to its time. */
    private Optional<Round> publishLanes(
            Turn turn,
            Screening screening,
            Table table,
            Block block,
            boolean withSegments,
            List<Integer> lanes,
            @Nullable LogTail seen) {
        Source log = table.source(block.source());
        KeyIndex keys = requireNonNull(index);
        try (BatchMemory memory = BatchMemory.takeShare(BYTES_PER_ROUND)) {
            LogStore store = context.stores().log(table, log);
            // No lane may overtake one that waits for a schema.
            LogTail tail = NewFieldScreen.apply(
                    store,
                    seen != null ? seen : store.tailInStep(log.lanes(), lanes, memory.bytes()),
                    table,
                    log,
                    why -> {
                        throw why;
                    });
            SettingAside bad = SettingAside.screening(context.stores(), table, log.name(), turn.token());
            Refusals refusals = new Refusals(log, bad);
            NewChanges changes =
                    new NewChanges(tail, ChangeRecords.of(table, log), refusals, PassingLook.at(table, log), memory);
            stops.keySet()
                    .removeIf(
                            lane -> lanes.contains(lane) || lane >= log.lanes().count());
            List<LaneRange> grown = new ArrayList<>(tail.grown());
            while (!grown.isEmpty()) {
                try {
                    grown.forEach(changes::requireNoKnownFailure);
                    backlogs.follow(table, log, stops.keySet());
                    backlogs.requireNoneOvertaken(new ChangeRound(
                            context.stores(), table, log, changes.format(), grown, changes::read, refusals));
                    Runnable onPublished =
                            withSegments ? segments.write(table, block, changes.asRows(grown)) : () -> {};
                    Optional<Problem> refusal =
                            commit(new Attempt(turn, screening, table, log, grown, changes, bad, refusals), keys);
                    if (refusal.isEmpty()) {
                        onPublished.run();
                    } else {
                        bad.abandon();
                    }
                    return Optional.of(new Round(refusal, grown, tail.left()));
                } catch (StoreException e) {
                    if (!(e instanceof RecordFailure at) || !grown.removeIf(range -> range.lane() == at.lane())) {
                        throw e;
                    }
                    stop(table, at.lane(), e);
                    if (tail.left() > 0) {
                        bad.abandon();
                        return Optional.empty();
                    }
                }
            }
            return Optional.of(new Round(Optional.empty(), List.of(), 0));
        }
    }

    private Optional<Problem> commit(Attempt attempt, KeyIndex keys) {
        Turn turn = attempt.turn;
        Table decodedUnder = attempt.decodedUnder;
        Source log = attempt.log;
        List<LaneRange> grown = attempt.grown;
        NewChanges changes = attempt.changes;
        try (EditTurn editing = EditTurn.await(context.withListener(event -> {}), decodedUnder)) {
            StagedEdit staged = editing.begin();
            Table table = staged.table();
            if (table.restoredAt() != decodedUnder.restoredAt()
                    || !table.source(log.name())
                            .lanes()
                            .end()
                            .equals(log.lanes().end())) {
                return Optional.of(new Problem(
                        ErrorCode.BOUND_BEHIND,
                        "expected the table as it was when its new records were read; found it changed"));
            }
            if (table.schema().id() != decodedUnder.schema().id()) {
                return Optional.of(new Problem(
                        ErrorCode.SCHEMA_CHANGED,
                        "expected the schema under which the new records were read; found another"));
            }
            Resolution resolution = Resolution.of(
                    new ChangeRound(
                            context.stores(),
                            table,
                            table.source(log.name()),
                            changes.format(),
                            grown,
                            changes::read,
                            attempt.refusals),
                    keys,
                    backlogs.unreadBelow(),
                    () -> clockFor(table));
            DeadSet setAside = attempt.bad
                    .saveOnly(lane -> !stops.containsKey(lane))
                    .minus(context.stores().deadRows().of(table));
            Edit edit = resolution.stage(staged, setAside);
            Publish publish = new Publish(
                    table.name(), log.name(), turn.token(), table.schema().id(), grown, changes.identity());
            String what = Growth.positions(grown) + " positions"
                    + (resolution.outdated() == 0 ? "" : ", " + resolution.outdated() + " of them outdated");

            List<Change> all = setAside.isEmpty()
                    ? List.of(edit, publish)
                    : List.of(edit, publish, attempt.screening.edit(table, setAside));
            Optional<Problem> refusal = editing.commit(turn, all, Step.PUBLISHED, Growth.positions(grown), what);
            if (refusal.isEmpty()) {
                hidesNulls = resolution.hidesNulls().orElse(hidesNulls);
                keys.apply(resolution, edit);
            }
            return refusal;
        }
    }

    /** Nothing after a record may be published while its key is unknown. */
    private void stop(Table table, int lane, StoreException why) {
        String advice = "%s. Lane %s publishes nothing until %s"
                .formatted(
                        why.getMessage(),
                        lane,
                        SettingAside.isBad(why)
                                ? "the column is widened, remapped or dropped, or the log sets bad records aside"
                                : "that is mended");
        stops.put(lane, new Stop(advice, table.schema().id(), System.nanoTime()));
        context.reportFailure(why);
    }

    private static boolean isDue(Stop stop, Table table) {
        return stop.schemaId != table.schema().id() || System.nanoTime() - stop.atNanos >= RETRY_AFTER.toNanos();
    }

    private Clock clockFor(Table table) {
        if (inheritance == null
                || inheritance.tableId != table.id()
                || !inheritance.clock.level().has(FormatLevel.LEVEL_18)) {
            inheritance =
                    new Inheritance(table.id(), Blocking.await(context.client().clock()));
        }
        return inheritance.clock;
    }

    /** From level 18 on, what the clock says of one table's past never changes. */
    private record Inheritance(long tableId, Clock clock) {}
}
