package io.fedcat.server.barrier;

import io.fedcat.server.disk.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Counts the answers of one round. There are two ways for it to succeed, and it takes whichever comes first. */
final class Tally {
    private final Map<String, Standing> answers = new HashMap<>(8);
    private final Position ownEnd;
    private final List<String> ownVoters;
    private final boolean ownEndIsApplied;

    /**
     * @param ownEnd where the asker's durable log ended before it asked; {@link Position#NONE} if it cannot vouch for that
     * @param ownVoters the voters according to that log
     */
    Tally(Position ownEnd, List<String> ownVoters, long appliedIndex) {
        this.ownEnd = ownEnd;
        this.ownVoters = ownVoters;
        this.ownEndIsApplied = appliedIndex >= ownEnd.index();
    }

    Optional<Confirmation> add(String voter, Standing answer) {
        answers.put(voter, answer);
        return byLeader().or(this::byLogs);
    }

    /**
     * A leader has answered, and a majority of its voters are in no later term. A later leader needs a majority in its own
     * term before it can commit, which would overlap this one. So the leader that answered knew of every commit.
     */
    private Optional<Confirmation> byLeader() {
        for (Map.Entry<String, Standing> each : answers.entrySet()) {
            Standing leader = each.getValue();
            if (leader.leads() && isMajority(leader.voters(), voter -> voter.term() <= leader.term())) {
                return Optional.of(
                        new Confirmation(new Position(leader.term(), leader.index()), each.getKey(), leader.voters()));
            }
        }
        return Optional.empty();
    }

    /**
     * A majority's logs end exactly where the asker's does. Whatever is committed is on a majority, so there is nothing
     * beyond that entry, whoever leads or if nobody does. The entry itself is committed if the asker has applied it, or if
     * that majority holds it while still in its term, which is all that its leader would have waited for.
     */
    private Optional<Confirmation> byLogs() {
        boolean agreed = ownEnd.index() > 0
                && isMajority(
                        ownVoters,
                        voter -> voter.logEnd().equals(ownEnd) && (ownEndIsApplied || voter.term() == ownEnd.term()));
        return agreed ? Optional.of(new Confirmation(ownEnd, null, ownVoters)) : Optional.empty();
    }

    private boolean isMajority(List<String> voters, Predicate<Standing> agrees) {
        int agreeing = 0;
        for (String voter : voters) {
            Standing answer = answers.get(voter);
            agreeing += answer != null && agrees.test(answer) ? 1 : 0;
        }
        return agreeing > voters.size() / 2;
    }
}
