package io.fedcat.workers.turn;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.workers.Patience;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Claims on some lanes of a source, taken as they fall free. Beside busy writers, many lanes may never be free at once. Whoever gathers
 * holds lane 0 first, so that two cannot wait for each other.
 */
final class Gathering implements AutoCloseable {
    /** How long some lanes are kept from their writers for the sake of the others. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    private final WorkerContext context;
    private final String source;
    private final ClaimKind kind;
    private final List<Turn> turns = new ArrayList<>();
    private final BitSet lacking = new BitSet();

    Gathering(WorkerContext context, String source, ClaimKind kind, LaneSet lanes) {
        this.context = context;
        this.source = source;
        this.kind = kind;
        lanes.stream().forEach(lacking::set);
    }

    /** Gives a lane that stayed held, or nothing once this holds them all. */
    Optional<Integer> gather() {
        Patience patience = new Patience(LONGEST_WAIT);
        while (turns.isEmpty()) {
            if (!take(LaneSet.of(0)) && !patience.pause()) {
                return Optional.of(0);
            }
        }
        patience = new Patience(LONGEST_WAIT);
        while (!lacking.isEmpty()) {
            BitSet free = (BitSet) lacking.clone();
            new TableClient(context)
                    .claims(source, kind).stream()
                            .map(Claim::lanes)
                            .forEach(held -> held.runs().forEach(run -> free.clear(run.first(), run.last() + 1)));
            if ((free.isEmpty() || !take(LaneSet.of(free.stream().toArray()))) && !patience.pause()) {
                return Optional.of(lacking.nextSetBit(0));
            }
        }
        return Optional.empty();
    }

    private boolean take(LaneSet lanes) {
        Optional<Turn> turn = Turn.tryTake(context, source, kind, lanes);
        turn.ifPresent(taken -> {
            turns.add(taken);
            lanes.stream().forEach(lacking::clear);
        });
        return turn.isPresent();
    }

    @Override
    public void close() {
        turns.forEach(Turn::close);
    }
}
