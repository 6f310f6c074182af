package io.fedcat.workers.publish;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Source;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How the publishers of a heavy log divide its lanes. Each holds a <em>seat</em>: a pool claim on one lane after the first, which allows
 * nothing and only shows that its holder is alive. The shares follow from the seats, so all agree on them without talking. Seats and
 * shares are claimed briefly, so the others soon take over from a publisher that dies.
 *
 * <p>A pool that holds a table by all the lanes of the log leaves no seat.
 */
final class Seats {
    private static final Duration BRIEFLY = Duration.ofMillis(1500);
    private static final int MOST = 32;

    private static final Duration MEASURED_OVER = Duration.ofSeconds(2);
    private static final Duration HEAVY_FOR = Duration.ofSeconds(30);
    private static final Duration RETRY_AFTER = Duration.ofMillis(500);

    /** The table's own pool also merges, moves and collects, so it publishes so much of what another does. */
    private static final double SHARE_OF_OWNER = 0.6;

    /** Beside so many others, that work alone is as much as one's share, so the owner keeps only one lane. */
    private static final int OTHERS_THAT_FREE_THE_OWNER = 2;

    private final WorkerContext context;
    private final String source;
    private @Nullable Turn seat;
    private long refusedAtNanos = System.nanoTime() - RETRY_AFTER.toNanos();
    private boolean hasLooked;
    private long published = -1;
    private long publishedAtNanos;
    private volatile long heavyAtNanos = System.nanoTime() - HEAVY_FOR.toNanos();

    Seats(WorkerContext context, String source) {
        this.context = context;
        this.source = source;
    }

    /** Measures how fast the whole log grows. */
    void observe(Source log) {
        long now = System.nanoTime();
        long total = LongStream.of(log.lanes().end().toArray()).sum();
        if (published < 0 || now - publishedAtNanos >= MEASURED_OVER.toNanos()) {
            double rate = published < 0 ? 0 : (double) (total - published) * 1e9 / (double) (now - publishedAtNanos);
            if (log.lanes().count() > 1 && context.segmenting().shares(rate)) {
                heavyAtNanos = now;
            }
            published = total;
            publishedAtNanos = now;
        }
    }

    boolean areWanted() {
        return System.nanoTime() - heavyAtNanos < HEAVY_FOR.toNanos();
    }

    /** Whether {@link #share} must be asked although the publisher has a claim. */
    boolean mayChange() {
        return seat != null || (areWanted() && System.nanoTime() - refusedAtNanos >= RETRY_AFTER.toNanos());
    }

    /** Takes or leaves a seat, and gives its lanes. It is empty for a publisher without one, which publishes all lanes or none. */
    Optional<LaneSet> share(List<Claim> claims) {
        List<Claim> pools = claims.stream()
                .filter(claim ->
                        claim.kind() == ClaimKind.POOL && claim.source().equals(source))
                .toList();
        List<Claim> seats = new ArrayList<>(
                pools.stream().filter(claim -> !claim.lanes().contains(0)).toList());
        Turn own = seat;
        if (own == null && isInvitedBy(seats)) {
            heavyAtNanos = System.nanoTime();
        }
        if (own != null && (!areWanted() || seats.stream().noneMatch(claim -> claim.token() == own.token()))) {
            leave();
            seats.removeIf(claim -> claim.token() == own.token());
        }
        if (!areWanted()) {
            return Optional.empty();
        }
        int lanes = new TableClient(context).table().source(source).lanes().count();
        if (seat == null) {
            take(pools, lanes).map(Turn::claim).ifPresent(seats::add);
        }
        Turn taken = seat;
        String owner = claims.stream()
                .filter(claim -> claim.kind() == ClaimKind.POOL && !seats.contains(claim))
                .map(Claim::holder)
                .findFirst()
                .orElse("");
        return taken == null ? Optional.empty() : Optional.of(shareOf(taken.token(), seats, owner, lanes));
    }

    long countIn(List<Claim> claims) {
        return claims.stream()
                .filter(claim -> claim.kind() == ClaimKind.POOL
                        && claim.source().equals(source)
                        && !claim.lanes().contains(0))
                .count();
    }

    /** For the claims of a publisher that has a seat. */
    WorkerContext briefly() {
        return context.withClaimTtl(Collections.min(List.of(BRIEFLY, context.claimTtl())));
    }

    /** A publisher that hangs loses its seat as it does its claim. */
    void resume() {
        if (seat != null) {
            seat.resume();
        }
    }

    void rest() {
        if (seat != null) {
            seat.rest();
        }
    }

    void leave() {
        Turn ending = seat;
        seat = null;
        if (ending != null) {
            ending.close();
        }
    }

    /** A standby has seen nothing of the log, so it believes a seat that is new to it. Old ones would keep each other seated for ever. */
    private boolean isInvitedBy(List<Claim> seats) {
        boolean invited = !hasLooked && !seats.isEmpty() && context.segmenting() != Segmenting.NEVER;
        hasLooked = !seats.isEmpty();
        return invited;
    }

    private Optional<Turn> take(List<Claim> pools, int lanes) {
        refusedAtNanos = System.nanoTime();
        Optional<Turn> taken = IntStream.concat(
                        IntStream.rangeClosed(MOST + 1, 2 * MOST), IntStream.rangeClosed(1, MOST))
                .filter(lane -> lane < lanes)
                .filter(lane -> pools.stream().noneMatch(claim -> claim.lanes().contains(lane)))
                .boxed()
                .findFirst()
                .flatMap(lane -> Turn.tryTake(briefly(), source, ClaimKind.POOL, LaneSet.of(lane)));
        seat = taken.orElse(null);
        rest();
        return taken;
    }

    /** An earlier release would divide the lanes otherwise, and leave some to nobody. It sits only on the first {@link #MOST}. */
    private static boolean freeTheOwner(List<Claim> seats, String owner) {
        return seats.stream().filter(seat -> !seat.holder().equals(owner)).count() >= OTHERS_THAT_FREE_THE_OWNER
                && seats.stream().allMatch(seat -> seat.lanes().runs().get(0).first() > MOST);
    }

    /** Neighbouring lanes, at least one, in the order of the seats. */
    static LaneSet shareOf(long token, List<Claim> seats, String owner, int lanes) {
        List<Claim> ordered = seats.stream()
                .sorted(Comparator.comparingInt(
                        claim -> claim.lanes().runs().get(0).first()))
                .toList();
        double[] passed = new double[ordered.size() + 1];
        int own = 0;
        double ofOwner = freeTheOwner(seats, owner) ? 0 : SHARE_OF_OWNER;
        for (int i = 0; i < ordered.size(); i++) {
            passed[i + 1] = passed[i] + (ordered.get(i).holder().equals(owner) ? ofOwner : 1);
            own = ordered.get(i).token() == token ? i : own;
        }
        int spare = lanes - ordered.size();
        IntUnaryOperator first = i -> i + (int) Math.round(spare * passed[i] / passed[ordered.size()]);
        return new LaneSet(List.of(new LaneSet.Run(first.applyAsInt(own), first.applyAsInt(own + 1) - 1)));
    }
}
