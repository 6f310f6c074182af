package io.fedcat.server.gate;

import io.fedcat.server.disk.DiskState;
import io.fedcat.server.disk.Position;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which Raft messages this node may send and receive, and whether it may answer clients. */
public final class Gate implements DiskState.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Gate.class);

    private enum Phase {
        CLOSED,
        CATCHING_UP,
        CLEARED
    }

    private final Witness witness;
    private volatile Phase phase = Phase.CLOSED;

    /** The highest term that an earlier process of this node can have voted or acknowledged in. */
    private volatile long leastTerm;

    /** The log position that a candidate needs for this node's vote, until it is cleared. */
    private Position floor = Position.NONE;

    /** What this node knows that it acknowledged and no longer holds; null if it knows of no loss. */
    private @Nullable Position lost;

    private long term;
    private Position position = Position.NONE;

    public Gate(Witness witness) {
        this.witness = witness;
    }

    /** Called once the disk has been read. A witness stands in for the first counted round (clause 6). */
    public synchronized void start(long diskTerm, Position diskPosition, boolean diskIsEmpty) {
        term = diskTerm;
        position = diskPosition;
        lost = diskIsEmpty ? new Position(0, 1) : null;
        witness.read().ifPresent(promises -> {
            if (position.isBehind(promises.acknowledged())) {
                LOG.warn(
                        "This disk ends at {}, but this node has acknowledged {}. It will not vote until it has caught up.",
                        position,
                        promises.acknowledged());
                lost = promises.acknowledged();
            }
            learn(promises.term(), promises.floor());
        });
    }

    /** Takes in a counted round. The first one opens the gate; each one replaces the floor (clause 2). */
    public synchronized void learn(long highestTerm, Position best) {
        if (phase == Phase.CLEARED) {
            return;
        }
        // Whatever the others say, a known loss is not made good by their having lost it too.
        floor = best.max(position).max(lost == null ? Position.NONE : lost);
        if (phase == Phase.CLOSED) {
            leastTerm = Math.max(highestTerm, term);
        }
        tellWitness();
        if (phase == Phase.CLOSED) {
            phase = Phase.CATCHING_UP;
            LOG.info("Open, from term {} and with a floor of {}", leastTerm, floor);
        }
        clearIfCaughtUp();
    }

    /** An operator's word that nothing saved lies beyond these, whatever is known or unknown (clause 8). */
    public synchronized void vouch(long highestTerm, Position best) {
        LOG.warn("An operator has vouched that nothing after {} was saved", best.max(position));
        lost = null;
        witness.erase();
        learn(highestTerm, best);
    }

    @Override
    public synchronized void stored(long newTerm, Position newPosition) {
        term = newTerm;
        position = newPosition;
        if (phase != Phase.CLOSED) {
            clearIfCaughtUp();
            tellWitness();
        }
    }

    /** For vote requests in either direction, given the candidate's term and position (clauses 3 and 7). */
    public synchronized boolean passesVote(long candidateTerm, Position candidate) {
        return candidateTerm > leastTerm && passesPreVote(candidate);
    }

    public synchronized boolean passesPreVote(Position candidate) {
        return phase != Phase.CLOSED && lost == null && !candidate.isBehind(floor);
    }

    /** For appends, heartbeats, snapshots and TimeoutNow (clause 3). */
    public boolean passesLeader(long leaderTerm) {
        return phase != Phase.CLOSED && leaderTerm >= leastTerm;
    }

    public boolean isOpen() {
        return phase != Phase.CLOSED;
    }

    public boolean isCleared() {
        return phase == Phase.CLEARED;
    }

    public long leastTerm() {
        return leastTerm;
    }

    public synchronized Position floor() {
        return floor;
    }

    public synchronized boolean knowsOfLoss() {
        return lost != null;
    }

    /** Clause 4. */
    private void clearIfCaughtUp() {
        if (phase == Phase.CATCHING_UP && term >= leastTerm && !position.isBehind(floor)) {
            floor = Position.NONE;
            lost = null;
            phase = Phase.CLEARED;
            LOG.info("Cleared, at {}", position);
        }
    }

    /** Clause 5. */
    private void tellWitness() {
        witness.raise(Math.max(term, leastTerm), floor.max(position), lost == null ? position : position.max(lost));
    }
}
