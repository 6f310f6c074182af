package io.fedcat.server.storage;

import io.fedcat.model.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What this node's disk holds of Raft's state. The stores report each write here once it is durable and before the
 * library hears of it, so the listener knows of a vote or an entry before any peer can.
 */
public final class DiskState {
    public interface Listener {
        void stored(long term, Position position);
    }

    /** The disk at one moment. */
    public record View(long term, Position position, List<Member> voters, VoterSet voterSet) {}

    private final Listener listener;
    private final DiskHealth health = new DiskHealth();

    /** Each configuration entry, by its index. */
    private final NavigableMap<Long, VoterSet> configurations = new TreeMap<>();

    private Position logEnd = Position.NONE;
    private Position snapshotEnd = Position.NONE;
    private volatile long term;
    private volatile long firstIndex = 1;
    private volatile Position position = Position.NONE;
    private volatile Position sent = Position.NONE;
    private volatile VoterSet voterSet;
    private volatile List<Member> voters;

    public DiskState(List<Member> founders, Listener listener) {
        this.listener = listener;
        this.voters = founders;
        this.voterSet = VoterSet.of(founders);
        configurations.put(0L, voterSet);
    }

    /** It shows no write that the listener has yet to hear of. */
    public synchronized View view() {
        return new View(term, position, voters, voterSet);
    }

    public DiskHealth health() {
        return health;
    }

    public long term() {
        return term;
    }

    /** The end of the log, or of the snapshot if that is later. */
    public Position position() {
        return position;
    }

    /**
     * The position that this node may be counting acknowledgements up to. A leader sends entries while it writes them,
     * so a follower can have acknowledged, and then lost, an entry that the leader's own disk does not hold yet.
     */
    public Position positionInUse() {
        Position lastSent = sent;
        return lastSent.term() == term ? position.max(lastSent) : position;
    }

    public long firstIndex() {
        return firstIndex;
    }

    /** The voters of the last configuration, committed or not, and on either side of a change. Empty on an empty disk. */
    public List<Member> voters() {
        return voters;
    }

    public VoterSet voterSet() {
        return voterSet;
    }

    /**
     * Whether this log has finished removing the node, and the candidate's ends in the middle of that change. The first half
     * is committed then, so the remaining voters decide alone, and the node may grant a vote that promises nothing. It must,
     * too: it can no longer stand, and might be needed by a candidate that its longer log would make it refuse.
     */
    public synchronized boolean waivesVote(Member node, Position candidate) {
        Map.Entry<Long, VoterSet> shared = configurations.floorEntry(candidate.index());
        return shared != null
                && candidate.term() == position.term()
                && shared.getValue().outgoing().contains(node)
                && shared.getValue().current().equals(voters)
                && !voters.contains(node)
                && configurations.tailMap(candidate.index(), false).size() == 1;
    }

    /** Called by the leader before it sends entries. */
    public synchronized void sending(Position last) {
        sent = sent.max(last);
    }

    public synchronized void termStored(long newTerm) {
        term = newTerm;
        listener.stored(term, position);
    }

    public synchronized void configurationStored(long index, VoterSet members) {
        configurations.put(index, members);
    }

    /** After an append, or a truncation that has removed every later entry. */
    public synchronized void logEndsAt(Position end) {
        logEnd = end;
        configurations
                .tailMap(Math.max(end.index(), snapshotEnd.index()), false)
                .clear();
        publish();
    }

    public void logBeginsAt(long index) {
        firstIndex = index;
    }

    public synchronized void snapshotStored(Position end, VoterSet members) {
        if (end.index() > snapshotEnd.index()) {
            snapshotEnd = end;
            configurations.put(end.index(), members);
            configurations.headMap(end.index(), false).clear();
            publish();
        }
    }

    private void publish() {
        position = logEnd.max(snapshotEnd);
        VoterSet last = configurations.lastEntry().getValue();
        if (!last.equals(voterSet)) {
            voterSet = last;
            voters = last.all();
        }
        listener.stored(term, position);
    }
}
