package io.fedcat.server.barrier;

import io.fedcat.model.cluster.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Counts the answers of one round. It succeeds once a leader has answered and a majority of its voters are in no later
 * term. A later leader needs a majority in its own term before it can commit, and that would overlap this one. So it
 * cannot have committed before the round began, and the leader that answered knew of everything.
 */
final class Tally {
    private final Map<Member, Standing> answers = new HashMap<>(8);

    Optional<Confirmation> add(Member voter, Standing answer) {
        answers.put(voter, answer);
        for (Map.Entry<Member, Standing> each : answers.entrySet()) {
            Standing leader = each.getValue();
            if (leader.leads() && hasMajority(leader)) {
                return Optional.of(new Confirmation(each.getKey(), leader.term(), leader.index(), leader.voters()));
            }
        }
        return Optional.empty();
    }

    private boolean hasMajority(Standing leader) {
        int agreeing = 0;
        for (String name : leader.voters()) {
            agreeing += agrees(name, leader.term()) ? 1 : 0;
        }
        return agreeing > leader.voters().size() / 2;
    }

    private boolean agrees(String name, long term) {
        for (Map.Entry<Member, Standing> each : answers.entrySet()) {
            if (each.getKey().name().equals(name) && each.getValue().term() <= term) {
                return true;
            }
        }
        return false;
    }
}
