package io.fedcat.server.gate;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.disk.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The reports of one round of recovery queries.
 *
 * @param peers those of the configuration file, which does not go back with the disk
 * @param own this node's report, which counts like the others
 */
record Survey(Member self, List<Member> peers, Report own, Map<Member, Report> answers) {
    Survey {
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
                .map(answer -> answer.getValue().position())
                .reduce(own.position(), Position::max);
    }

    long highestTerm() {
        return reports().mapToLong(Report::term).max().orElseThrow();
    }

    List<Member> silent() {
        return others().filter(voter -> !answers.containsKey(voter)).toList();
    }

    /**
     * Whether every other voter answered this round and the one before from the same process (clause 2). So all those
     * processes were alive at one moment, and none can have forgotten something that another has yet to learn.
     */
    boolean countsAfter(Survey previous) {
        return !voters().isEmpty()
                && others().allMatch(voter -> {
                    Report now = answers.get(voter);
                    Report before = previous.answers.get(voter);
                    return now != null && before != null && now.startId() == before.startId();
                });
    }

    /** A disk that says "you are alone" has nobody to contradict it, so then the configured peers are asked. */
    private Stream<Member> others() {
        if (voters().equals(List.of(self))) {
            return peers.stream();
        }
        return voters().stream().filter(voter -> !voter.name().equals(self.name()));
    }

    private Report best() {
        return reports().max(Report.BY_KNOWLEDGE).orElseThrow();
    }

    private Stream<Report> reports() {
        return Stream.concat(Stream.of(own), answers.values().stream());
    }
}
