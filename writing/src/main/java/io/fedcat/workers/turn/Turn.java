package io.fedcat.workers.turn;

import io.fedcat.client.HeldClaim;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Table;
import io.fedcat.workers.Patience;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work done under one claim: claim, read the table, write, commit, release.
 *
 * <p>A turn that writes to a store lasts for one piece of work, however that ends. So every token soon ends and its
 * orphans can be collected, nothing is staged again under a token whose last commit is in doubt, and writers of any
 * kind can share lanes without knowing of each other.
 *
 * <p>The claim is renewed only while the thread that took it makes progress; see {@link StallWatch}.
 */
public final class Turn implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Turn.class);

    private final WorkerContext context;
    private final TableClient catalog;
    private final HeldClaim held;
    private final StallWatch watch;
    private long savedVersion;

    private Turn(WorkerContext context, Claim claim) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.held = context.client().keepRenewed(claim);
        this.watch = new StallWatch(claim, context.claimTtl(), this::giveUp);
    }

    /**
     * Takes a turn, unless another has one on any of these lanes.
     *
     * @param lanes none for a file store
     */
    public static Optional<Turn> tryTake(WorkerContext context, String source, ClaimKind kind, LaneSet lanes) {
        Outcome<Receipt.Granted> outcome = acquire(context, source, kind, lanes, false);
        return isHeld(outcome) ? Optional.empty() : Optional.of(begin(context, outcome));
    }

    /**
     * Waits for a turn. It never takes a claim over: a live holder is about to finish, and a dead one's claim expires.
     *
     * @throws CatalogException naming the holder, if patience runs out
     */
    public static Turn await(WorkerContext context, String source, ClaimKind kind, LaneSet lanes) {
        // The catalog lets a correction pass the edit claim of its own holder, and unrelated workers may share a name.
        WorkerContext holder =
                kind == ClaimKind.EDIT ? context.withName("%.1000s, editing".formatted(context.name())) : context;
        return begin(context, acquireWithin(context.patience(), holder, source, kind, lanes));
    }

    /** As {@link #await} for the edit claim, but this worker's own corrections may pass it. */
    public static Turn awaitToCorrect(WorkerContext context, String source) {
        return begin(context, acquireWithin(context.patience(), context, source, ClaimKind.EDIT, LaneSet.NONE));
    }

    /**
     * Waits for one turn on several lanes. If they are not soon free at once, it {@linkplain Gathering gathers} them, and then takes over
     * its own claims.
     *
     * @param before how long to try without holding up the lanes' other writers
     * @throws CatalogException naming a holder, if patience runs out
     */
    public static Turn awaitAll(WorkerContext context, String source, ClaimKind kind, LaneSet lanes, Duration before) {
        Patience patience = new Patience(context.patience());
        Duration limit = before.compareTo(context.patience()) < 0 ? before : context.patience();
        Outcome<Receipt.Granted> all = acquireWithin(limit, context, source, kind, lanes);
        while (isHeld(all) && patience.pause()) {
            Optional<Integer> stuck;
            try (Gathering gathering = new Gathering(context, source, kind, lanes)) {
                stuck = gathering.gather();
                if (stuck.isEmpty()) {
                    return begin(context, acquire(context, source, kind, lanes, true));
                }
            }
            // Its holder may be dead. The other lanes' writers go on until its claim has ended.
            await(context, source, kind, LaneSet.of(stuck.get())).close();
            all = acquire(context, source, kind, lanes, false);
        }
        return begin(context, all);
    }

    /** Takes a turn on all lanes, and ends those of others. It is for an operator's repair: a publisher never ends its own. */
    public static Turn seize(WorkerContext context, String source, ClaimKind kind) {
        return begin(context, acquire(context, source, kind, LaneSet.NONE, true));
    }

    public long token() {
        return held.token();
    }

    /** As it was granted. */
    public Claim claim() {
        return held.claim();
    }

    public LaneSet lanes() {
        return held.claim().lanes();
    }

    /** Notes a piece of work that is too small to report, such as a row. */
    public void noteProgress() {
        Activity.ofThisThread().step();
    }

    /** After work that shows no progress, returns whether it was taken for a hang. The claim is then gone, and the next turn may take longer. */
    public boolean cameBackTooLate() {
        return watch.cameBackTooLate();
    }

    /** Keeps the claim between rounds, when no progress is due. */
    public void rest() {
        watch.watch(null);
    }

    /** Ends a rest. The work goes on on the calling thread. */
    public void resume() {
        watch.watch(Activity.ofThisThread());
    }

    /** The catalog's, as of now. */
    public FormatLevel level() {
        return catalog.level();
    }

    /** The table as of now. Only bounds read after the claim was granted are sure to include its last holder's work. */
    public Table table() {
        return catalog.table();
    }

    /**
     * Sends changes and waits for their outcome.
     *
     * @param rows how many rows they concern, and {@code what} they do, for the listener
     * @return why they were refused; empty if they were saved
     * @throws UnknownOutcomeException after which the turn must end, and delete nothing
     */
    public Optional<Problem> commit(List<? extends Change> changes, long rows, String what) {
        return commit(changes, Step.SAVED, rows, what);
    }

    /** As {@link #commit(List, long, String)}, for changes whose saving is a step of its own. */
    public Optional<Problem> commit(List<? extends Change> changes, Step onceSaved, long rows, String what) {
        return commit(null, changes, onceSaved, rows, what);
    }

    /** @param read the cut that the changes were made from, if they may be {@linkplain FollowedSnapshots carried over} */
    public Optional<Problem> commit(
            @Nullable Table read, List<? extends Change> changes, Step onceSaved, long rows, String what) {
        watch.reachedCommit();
        Outcome<Receipt.Committed> outcome = catalog.settle(
                new Commit(context.name(), List.copyOf(changes)),
                unknown -> report(Step.UNKNOWN, rows, unknown.message()));
        if (outcome instanceof Outcome.Unknown<Receipt.Committed> unknown) {
            throw new UnknownOutcomeException(unknown);
        }
        if (outcome instanceof Outcome.Refused<Receipt.Committed> refused) {
            Optional<List<Change>> carried = read != null && refused.code() == ErrorCode.SCHEMA_CHANGED
                    ? FollowedSnapshots.carryOver(changes, read, table())
                    : Optional.empty();
            if (carried.isPresent()) {
                return commit(read, carried.get(), onceSaved, rows, what);
            }
            Problem problem = new Problem(refused.code(), refused.message());
            report(Step.REFUSED, rows, problem.toString(), new CatalogException(problem));
            return Optional.of(problem);
        }
        savedVersion = outcome.orThrow().version();
        report(onceSaved, rows, what + " at version " + outcome.orThrow().version());
        return Optional.empty();
    }

    boolean hasSaved() {
        return savedVersion > 0;
    }

    /** That of the last commit that was saved in this turn, or 0. */
    public long savedVersion() {
        return savedVersion;
    }

    public void report(Step step, long rows, String detail) {
        report(step, rows, detail, null);
    }

    public void report(Step step, long rows, String detail, @Nullable RuntimeException cause) {
        noteProgress();
        String source = held.claim().source();
        context.listener()
                .on(new Event(step, context.name(), context.table(), source, lanes(), token(), rows, detail, cause));
    }

    /** Whatever the release's outcome, the claim is no longer renewed, and so it ends. */
    @Override
    public void close() {
        watch.stop();
        Activity.excusing(() -> held.release().join());
        report(Step.RELEASED, 0, "");
    }

    private void giveUp() {
        var unused = held.release();
        LOG.warn(
                "{} makes no progress on '{}' of {}, and gives up its claim {}. A store may hang",
                context.name(),
                held.claim().source(),
                context.table(),
                token());
    }

    private static Outcome<Receipt.Granted> acquireWithin(
            Duration limit, WorkerContext context, String source, ClaimKind kind, LaneSet lanes) {
        Patience patience = new Patience(limit);
        Outcome<Receipt.Granted> outcome = acquire(context, source, kind, lanes, false);
        while (isHeld(outcome) && patience.pause()) {
            outcome = acquire(context, source, kind, lanes, false);
        }
        return outcome;
    }

    private static Outcome<Receipt.Granted> acquire(
            WorkerContext context, String source, ClaimKind kind, LaneSet lanes, boolean force) {
        long ttlMs = context.claimTtl().toMillis();
        AcquireClaim request = new AcquireClaim(context.table(), source, kind, lanes, context.name(), ttlMs, force);
        return new TableClient(context).settle(request, unknown -> {});
    }

    private static boolean isHeld(Outcome<Receipt.Granted> outcome) {
        return outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.CLAIM_HELD;
    }

    private static Turn begin(WorkerContext context, Outcome<Receipt.Granted> outcome) {
        Turn turn = new Turn(context, outcome.orThrow().claim());
        try {
            turn.report(Step.CLAIMED, 0, "");
            return turn;
        } catch (RuntimeException e) {
            // The caller never gets this turn to close, and it would be renewed for ever.
            turn.close();
            throw e;
        }
    }
}
