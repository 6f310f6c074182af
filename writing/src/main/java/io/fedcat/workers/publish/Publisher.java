package io.fedcat.workers.publish;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.workers.Goal;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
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
 */
public final class Publisher extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofMillis(100);

    private final TableClient catalog;
    private final String source;
    private final Seats seats;
    private final Segments segments;
    private final Rehearsal rehearsal;
    private final Resolver resolver;
    private @Nullable Publishing publishing;
    private long beganAtNanos;

    /** The token of the last claim that it has released. */
    private long ended;

    public Publisher(WorkerContext context, String source, Duration every) {
        super(context, every);
        this.catalog = new TableClient(context);
        this.source = source;
        this.segments = new Segments(context);
        this.rehearsal = new Rehearsal(context, source);
        this.resolver = new Resolver(context, segments);
        this.seats = new Seats(context, source);
    }

    @Override
    public boolean round() {
        beganAtNanos = System.nanoTime();
        boolean failed = true;
        try {
            boolean more = publish();
            failed = false;
            return more;
        } finally {
            // One that cannot reach the log must not keep out a standby that can.
            if (failed) {
                standDown();
            }
        }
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
        if (publishing == null) {
            return false;
        }
        rehearsal.end();
        seats.resume();
        Publishing.Result result = publishing.round();
        seats.rest();
        boolean more = publishing.hasMoreToScreen();
        if (result == Publishing.Result.OVERTAKEN) {
            return true;
        }
        if (result != Publishing.Result.PUBLISHED) {
            // Lanes that were added need a new claim too.
            endTurn();
        }
        return more || result == Publishing.Result.LANES_ADDED;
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
                .map(turn -> new Publishing(context, source, turn, share, segments, resolver, seats::observe));
    }

    private void endTurn() {
        Publishing ending = publishing;
        publishing = null;
        if (ending != null) {
            ended = ending.token();
            ending.close();
        }
    }
}
