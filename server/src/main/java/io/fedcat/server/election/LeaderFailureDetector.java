package io.fedcat.server.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.storage.DiskHealth;
import io.fedcat.server.storage.DiskState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a lost leader in a fraction of the election timeout. The library waits out that timeout, and a random extra
 * against split votes. Here each follower keeps asking the leader whether it is there. Once a majority doubts it, they
 * compare logs, and the one that is sure to win stands at once.
 *
 * <p>An election is safe at any time, since nothing rests on a lease. If this misjudges, it costs an election; if it
 * fails to act, the library's timer does. That timer is held back while the leader is trusted here. All of it runs on the peer loop.
 */
public final class LeaderFailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderFailureDetector.class);
    private static final byte[] QUESTION = {};
    private static final long TIMEOUT_MS = 1000;

    /** Time for one follower's election to reach the next. */
    private static final int LOOKS_PER_TURN = 5;

    private final Member self;
    private final Network peers;
    private final DiskState disk;
    private final Candidacy candidacy;
    private final long lookNanos;
    private final SuspicionTimeout tolerance = new SuspicionTimeout();

    /** What the other voters have said since the last look. */
    private final Map<String, LeaderProbeReply> heard = new HashMap<>();

    private long term;
    private @Nullable Member leader;
    private boolean leaderHungUp;

    /** Counted in looks and not in time, so that a node's own pause is not held against the leader. */
    private int silentLooks;

    private long silentSinceNanos = System.nanoTime();

    /** Looks that the leader has answered since its last Raft message. It may be able to answer, and yet not to send. */
    private int unfedLooks;

    private long messagesFromLeaders;

    /** For how many looks this node could have served in place of a leader that replays. */
    private int readyLooks;

    /** The last leader that fell silent and was replaced, until it answers again. */
    private @Nullable Member replaced;

    private int looksSinceReplacedSpoke;

    private long lastLookNanos = System.nanoTime();

    public LeaderFailureDetector(NodeConfig config, Network peers, DiskState disk, Candidacy candidacy) {
        this.self = config.member();
        this.peers = peers;
        this.disk = disk;
        this.candidacy = candidacy;
        this.lookNanos = MILLISECONDS.toNanos(config.electionTimeoutMs()) / SuspicionTimeout.LOOKS_PER_ELECTION_TIMEOUT;
    }

    public void start() {
        peers.loop().scheduleWithFixedDelay(this::look, lookNanos, lookNanos, NANOSECONDS);
    }

    /** A voter whose disk has stalled answers as a dead voter would. So it is replaced if it leads, and is never waited for. */
    public CompletableFuture<byte[]> answer(Member unusedAsker, byte[] unusedQuestion) {
        return disk.health().isStalled()
                ? CompletableFuture.failedFuture(DiskHealth.stall())
                : CompletableFuture.completedFuture(probeReply().encode());
    }

    private void look() {
        long now = System.nanoTime();
        tolerance.fade();
        looksSinceReplacedSpoke++;
        tolerance.paused((double) (now - lastLookNanos) / lookNanos - 1);
        lastLookNanos = now;
        if (term != disk.term()) {
            term = disk.term();
            tolerance.electionHeld();
            trust(null);
        }
        if (candidacy.role() == NodeStatus.Role.LEADER
                || !candidacy.isFit()
                || disk.health().isStalled()
                || !disk.voters().contains(self)) {
            trust(null);
            advise(false);
            return;
        }
        if (leader == null) {
            // One that dies before it has answered a look is then known to be gone, and not just silent.
            leader = disk.voters().stream()
                    .filter(voter -> candidacy.isLedBy(voter, term))
                    .findAny()
                    .orElse(null);
        }
        countIfUnfed();
        standIfHeir();
        heard.clear();
        silentLooks++;
        advise(leader != null && !doubts());
        ask(leader == null || doubts() ? disk.voters() : List.of(leader));
    }

    private void countIfUnfed() {
        long messages = candidacy.messagesFromLeaders();
        if (messages != messagesFromLeaders || leader == null) {
            messagesFromLeaders = messages;
            unfedLooks = 0;
        } else if (silentLooks == 0) {
            unfedLooks++;
        }
    }

    private void advise(boolean trustsLeader) {
        candidacy.advise(trustsLeader, NANOSECONDS.toMillis((long) (tolerance.looksForPauses() * lookNanos)));
    }

    private void ask(List<Member> voters) {
        for (Member voter : voters) {
            if (!voter.equals(self)) {
                peers.call(voter, MessageType.LOOK, QUESTION, TIMEOUT_MS)
                        .thenApply(answer -> LeaderProbeReply.decode(voter.name(), answer))
                        .whenComplete((probeReply, failure) -> {
                            if (failure == null) {
                                hear(voter, probeReply);
                            } else {
                                leaderHungUp |= voter.equals(leader);
                                replaced = voter.equals(replaced) ? null : replaced;
                            }
                        });
            }
        }
    }

    private void hear(Member voter, LeaderProbeReply probeReply) {
        if (voter.equals(replaced)) {
            tolerance.replacedInVain(looksSinceReplacedSpoke);
            replaced = null;
        }
        if (probeReply.isLeader() && probeReply.term() >= term) {
            if (voter.equals(leader)) {
                tolerance.waitedOut(silentLooks);
            }
            trust(voter);
            relieveIfReplaying(probeReply);
            return;
        }
        heard.put(voter.name(), probeReply);
        // Until all but the lost leader have spoken, a fitter one may be about to. The next look waits no longer.
        if (leader != null
                && !voter.equals(leader)
                && heard.size() >= disk.voters().size() - 2) {
            standIfHeir();
        }
    }

    /**
     * After an outage, the longest log may be on a voter that has just restarted. Once it has been elected and has passed
     * that log on, up to the entry that opens its term, a follower that has applied it all is sure to win. Such followers take turns, by their names.
     */
    private void relieveIfReplaying(LeaderProbeReply elected) {
        boolean ready = elected.mood() == LeaderProbeReply.Mood.REPLAYS
                && elected.logEnd().term() == term
                && elected.logEnd().equals(disk.position())
                && !isReplaying();
        readyLooks = ready ? readyLooks + 1 : 0;
        if (ready && readyLooks > LOOKS_PER_TURN * followersBeforeThis(elected.voter())) {
            LOG.info("The leader of term {} is still applying its log, so this node stands", term);
            readyLooks = 0;
            candidacy.stand(term);
        }
    }

    private long followersBeforeThis(String elected) {
        return disk.voters().stream()
                .map(Member::name)
                .filter(name -> !name.equals(elected) && name.compareTo(self.name()) < 0)
                .count();
    }

    private boolean isReplaying() {
        return candidacy.isReplaying(disk.position().index());
    }

    private void standIfHeir() {
        if (doubts() && probeReply().isHeirAmong(heard.values(), disk.voters().size())) {
            LOG.info(
                    "A majority has lost sight of the leader of term {}, so this node stands. It has waited {} ms, in {}"
                            + " looks. Recent pauses called for {} looks, and slow disks or links for {}",
                    term,
                    NANOSECONDS.toMillis(System.nanoTime() - silentSinceNanos),
                    silentLooks,
                    Math.round(tolerance.looks()),
                    looksForDelay());
            candidacy.stand(term);
            trust(null);
        }
    }

    private void trust(@Nullable Member newLeader) {
        if (leader != null
                && !leader.equals(newLeader)
                && !leader.equals(replaced)
                && !leaderHungUp
                && silentLooks >= SuspicionTimeout.LEAST) {
            // The questions that it has left open will soon be answered, or fail.
            replaced = leader;
            looksSinceReplacedSpoke = silentLooks;
        }
        unfedLooks = Objects.equals(leader, newLeader) ? unfedLooks : 0;
        leader = newLeader;
        leaderHungUp = false;
        silentLooks = 0;
        silentSinceNanos = System.nanoTime();
        // A leader that only answers must not wipe out what the others say of it.
        if (unfedLooks == 0) {
            heard.clear();
        }
    }

    /**
     * On slow disks or links a follower waits longer. Until its appends are synced, its log's end moves, and several followers in turn
     * would each find that they are the fittest. It still waits only half as long as the library's timer, so as to go first.
     */
    private boolean doubts() {
        long looksForDelay = looksForDelay();
        boolean silent = silentLooks >= looksForDelay + (leaderHungUp ? 0 : tolerance.looks());
        boolean unfed =
                unfedLooks >= looksForDelay + SuspicionTimeout.LOOKS_PER_ELECTION_TIMEOUT + tolerance.looksForPauses();
        return term == disk.term() && (silent || unfed);
    }

    private long looksForDelay() {
        return MILLISECONDS.toNanos(disk.health().electionDelayMs()) / 2 / lookNanos;
    }

    private LeaderProbeReply probeReply() {
        LeaderProbeReply.Mood mood = switch (candidacy.role()) {
            case LEADER -> isReplaying() ? LeaderProbeReply.Mood.REPLAYS : LeaderProbeReply.Mood.LEADS;
            case CANDIDATE -> LeaderProbeReply.Mood.STANDS;
            default -> doubts() ? LeaderProbeReply.Mood.DOUBTS : LeaderProbeReply.Mood.CONTENT;
        };
        return new LeaderProbeReply(self.name(), disk.term(), mood, disk.position());
    }
}
