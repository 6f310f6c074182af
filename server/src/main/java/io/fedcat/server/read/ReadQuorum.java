package io.fedcat.server.read;

import io.fedcat.server.storage.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Counts the answers of one round. There are two ways for it to succeed, and it takes whichever comes first. */
final class ReadQuorum {
    private final Map<String, ReadIndexReply> answers = new HashMap<>(8);
    private final Position settled;
    private final long settledHash;
    private final List<String> ownVoters;

    /**
     * @param settled where the asker's log ends, if a leader has revealed that entry; otherwise {@link Position#NONE}
     * @param settledHash the running hash that the leader gave for that entry
     * @param ownVoters the voters according to that log
     */
    ReadQuorum(Position settled, long settledHash, List<String> ownVoters) {
        this.settled = settled;
        this.settledHash = settledHash;
        this.ownVoters = ownVoters;
    }

    Optional<Confirmation> add(String voter, ReadIndexReply answer) {
        answers.put(voter, answer);
        return byLeader().or(this::byLogs);
    }

    /**
     * A leader has answered, and a majority of its voters are in no later term. A later leader needs a majority in its own
     * term before it can commit, which would overlap this one. So the leader that answered knew of every commit.
     */
    private Optional<Confirmation> byLeader() {
        for (Map.Entry<String, ReadIndexReply> each : answers.entrySet()) {
            ReadIndexReply leader = each.getValue();
            if (leader.leads() && isMajority(leader.voters(), voter -> voter.term() <= leader.term())) {
                return Optional.of(new Confirmation(
                        new Position(leader.term(), leader.revealed()),
                        leader.hash(),
                        new Position(leader.term(), leader.committed()),
                        each.getKey(),
                        leader.voters(),
                        Set.copyOf(answers.keySet())));
            }
        }
        return Optional.empty();
    }

    /**
     * A majority's logs end at an entry that a leader has revealed. Whatever is committed is on a majority, so there
     * is nothing beyond it, whoever leads or if nobody does.
     *
     * <p>An entry that is not known to be revealed will not do, even when a majority holds it and so it must be committed. Serving
     * it would put this node ahead of what the leader reports, and the next read {@link #byLeader} would go back.
     */
    private Optional<Confirmation> byLogs() {
        boolean agreed = settled.index() > 0
                && isMajority(ownVoters, voter -> voter.logEnd().equals(settled));
        return agreed
                ? Optional.of(
                        new Confirmation(settled, settledHash, settled, null, ownVoters, Set.copyOf(answers.keySet())))
                : Optional.empty();
    }

    private boolean isMajority(List<String> voters, Predicate<ReadIndexReply> agrees) {
        int agreeing = 0;
        for (String voter : voters) {
            ReadIndexReply answer = answers.get(voter);
            agreeing += answer != null && agrees.test(answer) ? 1 : 0;
        }
        return agreeing > voters.size() / 2;
    }
}
