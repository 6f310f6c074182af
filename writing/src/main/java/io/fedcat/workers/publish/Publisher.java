package io.fedcat.workers.publish;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Source;
import io.fedcat.workers.Goal;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Way.Progress;
import io.fedcat.workers.publish.Way.Result;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes what producers have appended to a log visible, all its lanes in one commit. No cut names a file of its, so it can keep
 * its claim from round to round. A second publisher stands by until that claim ends, unless the log is so heavy that they
 * share it by {@link Seats}. It gives the table a lane for each partition that the log gains.
 *
 * <p>Where the process watches the log, as a pool does, it sleeps between events and gives its claim up after some seconds without one. See {@link Vigil}.
 */
public final class Publisher extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofMillis(100);

    private static final Duration LONGEST_SLEEP = Duration.ofDays(1);

    /** A first round joins the log and checks it in full. For thousands of logs at once, that would hold up those that have events. */
    private static final int MOST_BEGUN_AT_ONCE = 200;

    private final TableClient catalog;
    private final String source;
    private final Seats seats;
    private final Vigil vigil;
    private final Publishing.Means means;
    private final Rehearsal rehearsal;
    private final Resolver resolver;
    private @Nullable Publishing publishing;
    private long beganAtNanos;
    private boolean wasRefused;

    /** The token of the last claim that it has released. */
    private long ended;

    public Publisher(WorkerContext context, String source, Duration every) {
        super(context, every);
        this.catalog = new TableClient(context);
        this.source = source;
        Segments segments = new Segments(context);
        this.rehearsal = new Rehearsal(context, source);
        this.resolver = new Resolver(context, segments);
        this.seats = new Seats(context, source);
        this.vigil = new Vigil(context, source);
        this.means = new Publishing.Means(segments, resolver, vigil, seats::observe);
    }

    /**
     * For a pool that has the log {@linkplain Joining#keepJoined joined} meanwhile.
     *
     * @param tables how many the pools share
     */
    public static Optional<Sleep> firstSleep(Source log, int tables) {
        return tables <= MOST_BEGUN_AT_ONCE
                ? Optional.empty()
                : Optional.of(Sleep.about(LONGEST_SLEEP).orGrowthOf(log.name()));
    }

    @Override
    public boolean round() {
        beganAtNanos = System.nanoTime();
        boolean failed = true;
        boolean more = false;
        try {
            more = vigil.beginRound(polls()) && publish();
            failed = false;
        } finally {
            vigil.endRound(!failed && !more && !wasRefused && !polls());
            // One that cannot reach the log must not keep out a standby that can.
            if (failed) {
                standDown();
            }
        }
        if (vigil.maySleep() && vigil.claimLeft().isZero()) {
            releaseClaim();
        }
        return more;
    }

    @Override
    public Optional<Sleep> sleep() {
        if (!vigil.maySleep()) {
            return Optional.empty();
        }
        Sleep sleep = publishing == null ? Sleep.about(LONGEST_SLEEP) : Sleep.upTo(vigil.claimLeft());
        return Optional.of(sleep.orGrowthOf(source));
    }

    /** Whether it needs rounds that the log's growth would not call for. */
    private boolean polls() {
        return (publishing != null && (publishing.isBusy() || !publishing.isFor(Optional.empty())))
                || seats.areWanted()
                || resolver.obstacle().isPresent();
    }

    /** Rounds with segments come less often, for larger and fewer files. */
    @Override
    public Duration pause() {
        if (publishing == null || !publishing.isBusy()) {
            return super.pause();
        }
        Duration left = super.pause().multipliedBy(5).dividedBy(2).minusNanos(System.nanoTime() - beganAtNanos);
        return publishing.isBehind() || left.isNegative() ? Duration.ZERO : left;
    }

    @Override
    public Optional<String> obstacle() {
        return resolver.obstacle().or(resolver::warning);
    }

    @Override
    protected Goal goal() {
        return LogGoal.now(context, source);
    }

    /** Whether the log has lately grown so fast that other processes should help. Any thread may ask. */
    public boolean wantsHelp() {
        return seats.areWanted();
    }

    @Override
    public void close() {
        resolver.forget();
        standDown();
    }

    /** Lets another publisher take over. It keeps a keyed table's index, so that it can go on at once if none does. */
    public void standDown() {
        try {
            endTurn();
        } finally {
            seats.leave();
        }
    }

    private boolean publish() {
        if (publishing == null || seats.mayChange()) {
            List<Claim> claims = catalog.claims();
            while (!rehearsal.isOver() && seats.countIn(claims) > 0) {
                rehearsal.round(seats.countIn(claims) + 1);
                claims = catalog.claims();
            }
            Optional<LaneSet> share = seats.share(claims);
            if (publishing != null && !publishing.isFor(share)) {
                endTurn();
            }
            if (publishing == null) {
                publishing = take(share, claims).orElse(null);
            }
        }
        wasRefused = false;
        if (publishing == null) {
            vigil.forgetCheck();
            return false;
        }
        rehearsal.end();
        seats.resume();
        Progress progress = publishing.round();
        seats.rest();
        Result result = progress.result();
        wasRefused = result == Result.REFUSED;
        if (wasRefused || result == Result.LANES_ADDED) {
            // Lanes that were added need a new claim too.
            endTurn();
        }
        return progress.hasMoreToScreen() || result == Result.LANES_ADDED || result == Result.OVERTAKEN;
    }

    /** It takes no claim over. Another publisher lets go of what is not its share, and an operator's repair must keep its claim. */
    private Optional<Publishing> take(Optional<LaneSet> share, List<Claim> claims) {
        boolean held = claims.stream()
                .filter(claim ->
                        claim.source().equals(source) && claim.kind() == ClaimKind.WRITE && claim.token() != ended)
                .anyMatch(claim -> share.isEmpty() || share.get().stream().anyMatch(claim.lanes()::contains));
        if (held) {
            return Optional.empty();
        }
        return Turn.tryTake(
                        share.isPresent() ? seats.briefly() : context,
                        source,
                        ClaimKind.WRITE,
                        share.orElse(LaneSet.NONE))
                .map(turn -> new Publishing(context, source, turn, share, means));
    }

    private void endTurn() {
        vigil.forgetCheck();
        releaseClaim();
    }

    private void releaseClaim() {
        Publishing ending = publishing;
        publishing = null;
        if (ending != null) {
            ended = ending.token();
            ending.close();
        }
    }
}
