package io.fedcat.workers.correct;

import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps movers off some lanes, by holding their move claims. A large batch may always have some row at the edge that is
 * leaving, and would be refused until all its rows had left. A corrector takes the hold only once a mover has got
 * ahead of it, so the two alternate and neither starves.
 */
final class MoverHold implements AutoCloseable {
    private final WorkerContext context;
    private final String source;
    private final List<Turn> turns = new ArrayList<>();

    MoverHold(WorkerContext context, String source) {
        this.context = context;
        this.source = source;
    }

    /**
     * Waits for the hand-offs under way. It takes one lane at a time, as all may never be free at once, and in their
     * order, so that two correctors cannot wait for each other.
     */
    void take(List<Integer> lanes) {
        close();
        lanes.forEach(lane -> turns.add(Turn.await(context, source, ClaimKind.MOVE, LaneSet.of(lane))));
    }

    @Override
    public void close() {
        turns.forEach(Turn::close);
        turns.clear();
    }
}
