package io.fedcat.server.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.storage.DiskHealth;
import io.fedcat.server.storage.DiskState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks each other voter, ten times a second, how fast its disk and its processor are, and which voters it reaches. From the answers it decides
 * whether this voter's disk has stalled, how much time elections need, and which voters must be called through a relay. It runs on the peer loop.
 */
public final class HealthMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
    private static final byte[] QUESTION = {};
    private static final long CHECK_EVERY_MS = 100;
    private static final long TIMEOUT_MS = 1000;

    /** Silence is counted in checks and not in time, so that a pause of this process is not held against the others. */
    private static final int CHECKS_UNTIL_UNREACHABLE = 5;

    /** A voter stops offering to relay before the others start looking for a relay, so none is tried for a dead voter. */
    private static final int CHECKS_UNTIL_NOT_OFFERED = 3;

    /** An election waits for up to this many syncs in a row: two of appends, the candidate's vote, and a voter's term and vote. */
    private static final int SYNCS_PER_ELECTION = 5;

    /** An election makes three round trips until its winner is heard from, and one more if it must connect first. */
    private static final int ROUND_TRIPS_PER_ELECTION = 4;

    /** An election's syncs of this length fit in the default election timeout. */
    private static final long USUAL_SYNC_MS = 50;

    /** @param reached the voters that had answered its sender lately */
    private record Answer(
            VoterHealth sender, List<VoterHealth> reached, LogSummary log, int strainPercent, long atCheck) {
        boolean reaches(Member voter) {
            return reached.stream().anyMatch(each -> each.name().equals(voter.name()));
        }
    }

    private final Member self;
    private final Peers peers;
    private final RejoinGate gate;
    private final DiskState disk;
    private final Capacities capacities;
    private final ProcessorWatch processor;
    private final StallDetector detector = new StallDetector();

    /** The last answer of each voter that can be reached directly. */
    private final Map<Member, Answer> answers = new HashMap<>();

    private long checks;

    public HealthMonitor(
            Member self,
            Peers peers,
            RejoinGate gate,
            DiskState disk,
            Capacities capacities,
            ProcessorWatch processor) {
        this.self = self;
        this.peers = peers;
        this.gate = gate;
        this.disk = disk;
        this.capacities = capacities;
        this.processor = processor;
    }

    public void start() {
        peers.loop().scheduleWithFixedDelay(this::check, 0, CHECK_EVERY_MS, MILLISECONDS);
        peers.loop()
                .scheduleWithFixedDelay(
                        () -> processor.tick(
                                this::strainOfSuccessors, disk.voters().size()),
                        0,
                        Strain.TICK_MS,
                        MILLISECONDS);
    }

    public CompletableFuture<byte[]> answer(Member unusedAsker, byte[] unusedQuestion) {
        List<VoterHealth> reached = answers.values().stream()
                .filter(answer -> checks - answer.atCheck < CHECKS_UNTIL_NOT_OFFERED)
                .map(Answer::sender)
                .toList();
        ByteWriter out = new ByteWriter();
        own().write(out);
        out.list(reached, (item, voter) -> voter.write(item));
        return CompletableFuture.completedFuture(
                ownLog().write(out).number(processor.strainPercent()).toArray());
    }

    private void check() {
        checks++;
        List<Member> voters = disk.voters();
        List<Member> others =
                voters.stream().filter(voter -> !voter.equals(self)).toList();
        answers.keySet().retainAll(others);
        answers.values().removeIf(answer -> checks - answer.atCheck > CHECKS_UNTIL_UNREACHABLE);
        peers.useRelays(chooseRelays(others));
        LogSummary log = ownLog();
        List<VoterHealth> reachable = reachable(log);
        judgeDisk(
                reachable,
                log.sidesWith(answers.values().stream().map(Answer::log).toList()));
        reachable.stream()
                .filter(voter -> others.stream().anyMatch(other -> other.name().equals(voter.name())))
                .forEach(capacities::heard);
        peers.roundTrips().update(others, answers.size());
        others.forEach(this::ask);
    }

    private void ask(Member voter) {
        long askedNanos = System.nanoTime();
        peers.call(voter, MessageType.HEALTH, QUESTION, TIMEOUT_MS).thenAccept(bytes -> {
            peers.roundTrips().measured(voter, NANOSECONDS.toMillis(System.nanoTime() - askedNanos));
            ByteReader in = new ByteReader(bytes);
            answers.put(
                    voter,
                    new Answer(
                            VoterHealth.read(in),
                            in.list(VoterHealth::read),
                            LogSummary.read(in),
                            in.upTo(100),
                            checks));
        });
    }

    /** Of the voters that answer directly, are cleared, and store this term's entries on a sound disk. */
    private Map<Member, Integer> strainOfSuccessors() {
        Map<Member, Integer> strains = new HashMap<>();
        answers.forEach((voter, answer) -> {
            if (answer.sender.cleared()
                    && answer.sender.diskLatencyMs() <= StallDetector.TOLERATED_MS
                    && answer.log.end().term() == disk.term()) {
                strains.put(voter, answer.strainPercent);
            }
        });
        return strains;
    }

    /** For each voter that is silent, by its name, the first voter that reaches it. */
    private Map<String, Member> chooseRelays(List<Member> others) {
        Map<String, Member> relays = new HashMap<>();
        for (Member silent : others) {
            if (checks > CHECKS_UNTIL_UNREACHABLE && !answers.containsKey(silent)) {
                others.stream()
                        .filter(relay ->
                                answers.containsKey(relay) && answers.get(relay).reaches(silent))
                        .findFirst()
                        .ifPresent(relay -> relays.put(silent.name(), relay));
            }
        }
        return relays;
    }

    /**
     * The health of the other voters that answer, directly or to a relay. One that has stored nothing of this log's last term
     * is not relied on, since it may be in another history and never store anything.
     */
    private List<VoterHealth> reachable(LogSummary ownLog) {
        Map<String, VoterHealth> byName = new HashMap<>();
        answers.values().forEach(answer -> answer.reached.forEach(voter -> byName.put(voter.name(), voter)));
        answers.forEach((voter, answer) -> byName.put(
                voter.name(),
                answer.log.end().term() < ownLog.end().term() ? answer.sender.notCleared() : answer.sender));
        byName.remove(self.name());
        return List.copyOf(byName.values());
    }

    private void judgeDisk(List<VoterHealth> others, List<List<Member>> sides) {
        DiskHealth health = disk.health();
        VoterHealth own = own();
        boolean stalled = detector.check(own.diskLatencyMs(), others, sides);
        long majorityMs = StallDetector.quorumLatencyMs(
                        Stream.concat(others.stream(), Stream.of(own)).toList(), sides)
                .orElse(0);
        health.setMajorityLatencyMs(majorityMs);
        // A leader that has withdrawn must step down after the usual timeout, and so release the requests that it
        // holds.
        health.setElectionDelayMs(stalled ? 0 : electionDelayMs(Math.max(own.diskLatencyMs(), majorityMs)));
        if (stalled != health.isStalled()) {
            health.setStalled(stalled);
            LOG.warn(
                    stalled
                            ? "This node withdraws, because its disk takes {} ms to sync and a majority's disks are far faster"
                            : "This node takes part again. Its disk takes {} ms to sync",
                    own.diskLatencyMs());
        }
    }

    /** An election that this voter stands in waits for its own disk, for the disks of the fastest quorum, and for the network. */
    private long electionDelayMs(long syncMs) {
        return (syncMs <= USUAL_SYNC_MS ? 0 : SYNCS_PER_ELECTION * syncMs)
                + peers.roundTrips().allowanceMs(ROUND_TRIPS_PER_ELECTION);
    }

    private LogSummary ownLog() {
        return new LogSummary(disk.position(), disk.voterSet());
    }

    private VoterHealth own() {
        return new VoterHealth(self.name(), disk.health().latencyMs(), gate.isCleared(), capacities.own());
    }
}
