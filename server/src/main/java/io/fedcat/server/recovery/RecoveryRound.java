package io.fedcat.server.recovery;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.storage.Generations;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The reports of one round of recovery queries.
 *
 * @param peers those of the configuration file, which does not go back with the disk
 * @param own this node's report, which counts like the others
 */
record RecoveryRound(Member self, List<Member> peers, DiskReport own, Map<Member, DiskReport> answers) {
    RecoveryRound {
        answers = Map.copyOf(answers);
    }

    /** The voters according to the best log, since an old disk also has an old idea of whom to ask. */
    List<Member> voters() {
        return best().voters();
    }

    /** An outsider's log does not count. It may hold an entry that no voter has, and it can never lead to spread it. */
    Position bestPosition() {
        return answers.entrySet().stream()
                .filter(answer -> voters().contains(answer.getKey()))
                .map(answer -> answer.getValue().inUse())
                .reduce(own.inUse(), Position::max);
    }

    long highestTerm() {
        return reports().mapToLong(DiskReport::term).max().orElseThrow();
    }

    List<Member> silent() {
        return others().filter(voter -> !answers.containsKey(voter)).toList();
    }

    /**
     * Whether every other voter answered this round and the one before from the same process (clause 2). So all those
     * processes were alive at one moment, and none can have forgotten something that another has yet to learn.
     */
    boolean countsAfter(RecoveryRound previous) {
        return !voters().isEmpty() && others().allMatch(voter -> answeredBoth(previous, voter));
    }

    /**
     * Whether a majority, on each side of a change, answered this round and the one before from the same processes (clause
     * 6). They were all alive at one moment, so one of them had a good disk. An empty disk does not count, because it may
     * belong to a removed voter that has heard nothing since.
     */
    boolean hasQuorumAfter(RecoveryRound previous) {
        VoterSet voterSet = best().voterSet();
        return !voterSet.current().isEmpty()
                && Stream.of(voterSet.current(), voterSet.outgoing())
                        .allMatch(side -> side.isEmpty()
                                || side.stream()
                                                .filter(voter -> countsInQuorum(previous, voter))
                                                .count()
                                        > side.size() / 2);
    }

    /**
     * Where the other's log ends, if this node is one of two voters and the other provably holds all that was saved. Nothing is saved without both
     * of two voters, and the disk of a running process does not go back. So one that has kept up has missed nothing.
     */
    Optional<Position> completeLog() {
        return answers.entrySet().stream()
                .filter(answer -> {
                    DiskReport report = answer.getValue();
                    return report.keptUp()
                            && !report.voterSet().isJoint()
                            && voters().size() == 2
                            && voters().equals(report.voters())
                            && voters().containsAll(List.of(self, answer.getKey()));
                })
                .map(answer -> answer.getValue().stored())
                .findAny();
    }

    /** All that anyone who answered knows of the members' witnesses. */
    Generations generations() {
        return reports().map(DiskReport::generations).reduce(Generations.NONE, Generations::merge);
    }

    /** Whether this node's own disk, and every disk that answered, holds this generation of this node's witness. */
    boolean allRecorded(long generation) {
        return reports().allMatch(report -> report.generations().get(self) >= generation);
    }

    /** Whether most of these nodes answered, and were cleared. Then one of them holds each committed entry. */
    boolean heardMajorityOf(List<String> members) {
        long cleared = answers.entrySet().stream()
                .filter(answer -> answer.getValue().cleared()
                        && members.contains(answer.getKey().toString()))
                .count();
        return cleared > members.size() / 2;
    }

    private boolean countsInQuorum(RecoveryRound previous, Member voter) {
        DiskReport answer = answers.get(voter);
        return voter.equals(self) || (answer != null && !answer.voters().isEmpty() && answeredBoth(previous, voter));
    }

    private boolean answeredBoth(RecoveryRound previous, Member voter) {
        DiskReport now = answers.get(voter);
        DiskReport before = previous.answers.get(voter);
        return now != null && before != null && now.startId() == before.startId();
    }

    /**
     * Nobody contradicts a disk that says "you are alone", or whose other voters have since been removed and erased. So
     * then the configured peers are asked too.
     */
    private Stream<Member> others() {
        List<Member> others = voters().stream()
                .filter(voter -> !voter.name().equals(self.name()))
                .toList();
        long erased = others.stream()
                .map(answers::get)
                .filter(report -> report != null && report.voters().isEmpty())
                .count();
        return others.isEmpty() || 2 * erased >= voters().size()
                ? Stream.concat(others.stream(), peers.stream()).distinct()
                : others.stream();
    }

    private DiskReport best() {
        return reports().max(DiskReport.BY_KNOWLEDGE).orElseThrow();
    }

    private Stream<DiskReport> reports() {
        return Stream.concat(Stream.of(own), answers.values().stream());
    }
}
