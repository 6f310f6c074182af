package io.fedcat.server.audit;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.read.ReadIndexProtocol;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.state.LastMatch;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.VoterSet;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the new leader of three voters serve cuts while its only follower still applies a backlog. It runs on the peer loop.
 *
 * <p>A voter <b>attests</b> an entry when it gives out its hash there, and no entry is shown unless a majority has attested it. The
 * new leader holds the last entry at which it had the old leader's hash, so that one is corroborated. If two voters have left the
 * earlier terms without attesting a later entry, then none has been shown or ever will be under those terms, and it may be served.
 *
 * <p>Nothing of this is on disk, so an old disk cannot mislead it. A process that has just started knows no bound on what its
 * forerunners attested, until a read round has told it how far the log was committed.
 */
public final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

    /** Among more, two are no majority, and a second follower can stand in for one that is behind. */
    private static final int MOST_VOTERS = 3;

    private final RejoinGate gate;
    private final DiskState disk;
    private final ReplicatedCatalog machine;
    private final ReadIndexProtocol readIndex;

    private long attestedThrough;
    private boolean coversForerunners;
    private boolean inRound;

    public Succession(RejoinGate gate, DiskState disk, ReplicatedCatalog machine, ReadIndexProtocol readIndex) {
        this.gate = gate;
        this.disk = disk;
        this.machine = machine;
        this.readIndex = readIndex;
    }

    /** Whether this node may give out its hash at an entry, for the leader of that term. If so, it counts as having done it. */
    boolean attest(long leaderTerm, long index) {
        if (!gate.isOpen() || leaderTerm < term()) {
            return false;
        }
        attestedThrough = Math.max(attestedThrough, index);
        return true;
    }

    /** This node has attested an entry, and found its leader's hash there. */
    void matched(Member leader, long index) {
        machine.lastMatch().matched(index, leader, disk.voterSet());
    }

    /** The last entry that this voter may have attested before that term. It is empty unless that is known, and final. */
    OptionalLong attestedBefore(long leaderTerm) {
        return coversForerunners && gate.isCleared() && disk.term() >= leaderTerm
                ? OptionalLong.of(attestedThrough)
                : OptionalLong.empty();
    }

    /** Has a new leader reveal its last match, if it and one other voter have attested nothing beyond an entry. */
    void inherit(Leadership leadership, long attestedByBoth) {
        LastMatch.Match match = machine.lastMatch().get();
        if (match == null || match.entry().index() < attestedByBoth) {
            return;
        }
        VoterSet voters = match.voters();
        boolean sameVoters = !voters.isJoint()
                && voters.equals(disk.voterSet())
                && Set.copyOf(voters.current()).equals(Set.copyOf(leadership.voters()))
                && !machine.votersChangedSince(match.entry().index());
        if (sameVoters
                && voters.current().size() <= MOST_VOTERS
                && voters.current().contains(match.leader())
                && leadership.inherit(match.entry())) {
            LOG.info(
                    "Serving entry {}, which {} matched, until another voter has applied a later one",
                    match.entry().index(),
                    match.leader().name());
        }
    }

    private long term() {
        return Math.max(disk.term(), gate.leastTerm());
    }

    /** Called whenever there seems to be a leader, without which a round would fail. */
    void learnOfForerunners() {
        if (coversForerunners || inRound) {
            return;
        }
        inRound = true;
        var unused = readIndex.confirm(disk.voters()).whenComplete((confirmed, failure) -> {
            inRound = false;
            if (failure == null) {
                attestedThrough =
                        Math.max(attestedThrough, confirmed.committed().index());
                coversForerunners = true;
            }
        });
    }
}
