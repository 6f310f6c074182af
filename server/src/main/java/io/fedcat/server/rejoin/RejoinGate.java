package io.fedcat.server.rejoin;

import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.GenerationStore;
import io.fedcat.server.storage.Position;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which Raft messages this node may send and receive, and whether it may answer clients. */
public final class RejoinGate implements DiskState.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(RejoinGate.class);

    private enum Phase {
        CLOSED,
        CATCHING_UP,
        CLEARED
    }

    private final Witness witness;
    private final GenerationStore generations;
    private volatile Phase phase = Phase.CLOSED;

    /** The generation of this node's witness; 0 while it has none. */
    private volatile long generation;

    /** The highest term that an earlier process of this node can have voted or acknowledged in. */
    private volatile long leastTerm;

    /** The log position that a candidate needs for this node's vote, until it is cleared. */
    private Position floor = Position.NONE;

    /** What this node knows that it acknowledged and no longer holds; null if it knows of no loss. */
    private @Nullable Position lost;

    /** Where the log ended when this process was cleared. */
    private Position clearedAt = Position.NONE;

    private boolean keptUp;

    /** Whether nothing that was saved lies beyond {@link #lost}. A restart forgets this, and needs a new proof. */
    private boolean lossIsBounded;

    private long term;
    private Position position = Position.NONE;

    public RejoinGate(Witness witness, GenerationStore generations) {
        this.witness = witness;
        this.generations = generations;
    }

    /** Called once the disk has been read. The gate stays closed, because the witness may be out of date. */
    public synchronized void start(long diskTerm, Position diskPosition, boolean diskIsEmpty) {
        term = diskTerm;
        position = diskPosition;
        lost = diskIsEmpty ? new Position(0, 1) : null;
        witness.read().ifPresent(promises -> {
            generation = promises.generation();
            if (position.isBehind(promises.acknowledged())) {
                LOG.warn(
                        "This disk ends at {}, but this node has acknowledged {}. It will not vote until it has caught up.",
                        position,
                        promises.acknowledged());
                lost = promises.acknowledged();
            }
        });
    }

    /** Opens the gate on what the witness says, once a majority has confirmed that the witness is current (clause 6). */
    public synchronized void resume() {
        Witness.Promises promises = witness.read().orElseThrow();
        open(promises.generation(), promises.term(), promises.floor());
    }

    /** Opens the gate on a counted round, with a witness of this generation (clause 2). */
    public synchronized void open(long witnessGeneration, long highestTerm, Position best) {
        if (phase != Phase.CLOSED) {
            return;
        }
        generation = witnessGeneration;
        // A witness that is out of date still shows a term that was reached.
        long witnessed = witness.read().map(Witness.Promises::term).orElse(0L);
        leastTerm = Math.max(Math.max(highestTerm, term), witnessed);
        replaceFloor(best);
        phase = Phase.CATCHING_UP;
        LOG.info("Open, from term {}, with a floor of {} and a witness of generation {}", leastTerm, floor, generation);
        clearIfCaughtUp();
    }

    /**
     * Takes in a later counted round, which may lower the floor (clause 2). Either floor covers all that earlier processes
     * promised. If each round raised it, a node that lags by one round would never be cleared.
     */
    public synchronized void learn(Position best) {
        if (phase == Phase.CATCHING_UP) {
            // Called even if the floor stays, since a vouch relies on it to write the witness.
            replaceFloor(best.isBehind(floor) ? best : floor);
            clearIfCaughtUp();
        }
    }

    /**
     * Takes in a proof that another voter's log, which ends here, holds all that was ever saved (clause 7). The loss then has
     * a known bound, so this node may vote. The bound stays as the least floor, since that voter's disk could still go back.
     */
    public synchronized void boundLossBy(Position completeLog) {
        if (phase == Phase.CATCHING_UP && knowsOfLoss()) {
            LOG.info(
                    "The only other voter holds all that was saved, up to {}, so this one may vote for it",
                    completeLog);
            lost = completeLog;
            lossIsBounded = true;
        }
    }

    /**
     * An operator's word that nothing saved lies beyond these, whatever is known or unknown (clause 8).
     *
     * @param witnessGeneration used only if the gate is still closed
     */
    public synchronized void vouch(long witnessGeneration, long highestTerm, Position best) {
        LOG.warn("An operator has vouched that nothing after {} was saved", best.max(position));
        lost = null;
        open(witnessGeneration, highestTerm, best);
        learn(best);
    }

    @Override
    public synchronized void stored(long newTerm, Position newPosition) {
        term = newTerm;
        position = newPosition;
        if (phase != Phase.CLOSED) {
            clearIfCaughtUp();
            keptUp |= phase == Phase.CLEARED && clearedAt.isBehind(position) && position.term() == term;
            tellWitness();
        }
    }

    /** For vote requests in either direction, given the candidate's term and position (clauses 3 and 7). */
    public synchronized boolean passesVote(long candidateTerm, Position candidate) {
        return candidateTerm > leastTerm && passesPreVote(candidate);
    }

    public synchronized boolean passesPreVote(Position candidate) {
        return phase != Phase.CLOSED && !knowsOfLoss() && !candidate.isBehind(floor);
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

    /** The generation of the witness that this node found or has made; 0 if there is none. */
    public long generation() {
        return generation;
    }

    /** What this node's disk knows of every member's witness. */
    public GenerationStore generations() {
        return generations;
    }

    public long leastTerm() {
        return leastTerm;
    }

    public synchronized Position floor() {
        return floor;
    }

    /**
     * Whether a leader has added an entry of its own term to this log since this process was cleared. Being cleared proves
     * less, since an old disk is cleared at once if all the others are empty. So does an entry of an earlier term, since a
     * leader that then gets its disk back may feed this log only in part.
     */
    public synchronized boolean hasKeptUp() {
        return keptUp;
    }

    public synchronized boolean knowsOfLoss() {
        return lost != null && !lossIsBounded;
    }

    private void replaceFloor(Position best) {
        // Whatever the others say, a known loss is not made good by their having lost it too.
        floor = best.max(position).max(lost == null ? Position.NONE : lost);
        tellWitness();
    }

    /** Clause 4. */
    private void clearIfCaughtUp() {
        if (phase == Phase.CATCHING_UP && term >= leastTerm && !position.isBehind(floor)) {
            floor = Position.NONE;
            lost = null;
            phase = Phase.CLEARED;
            clearedAt = position;
            LOG.info("Cleared, at {}", position);
        }
    }

    /**
     * Clause 5. The witness mirrors this gate, so that a restart changes the gate no more than a pause would. A floor that
     * could only rise would make the node wait for entries that a leader has told it to drop.
     */
    private void tellWitness() {
        witness.write(new Witness.Promises(
                generation,
                Math.max(term, leastTerm),
                floor.max(position),
                lost == null ? position : position.max(lost)));
    }
}
