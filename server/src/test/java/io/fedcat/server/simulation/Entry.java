package io.fedcat.server.simulation;

import io.fedcat.model.cluster.Member;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An entry of the log.
 *
 * @param voters those in force from this entry on
 * @param configures whether it sets them. Such an entry never reaches the state machine.
 */
record Entry(long term, Voters voters, boolean configures) {

    /** @param outgoing those before a change that is under way, or none */
    record Voters(List<Member> current, List<Member> outgoing) {
        static Voters of(List<Member> members) {
            return new Voters(members, List.of());
        }

        boolean isJoint() {
            return !outgoing.isEmpty();
        }

        List<Member> all() {
            return Stream.concat(current.stream(), outgoing.stream())
                    .distinct()
                    .sorted(Comparator.comparing(Member::name))
                    .toList();
        }

        boolean agree(Predicate<Member> agrees) {
            return isMajority(current, agrees) && (!isJoint() || isMajority(outgoing, agrees));
        }

        private static boolean isMajority(List<Member> members, Predicate<Member> agrees) {
            return members.stream().filter(agrees).count() > members.size() / 2;
        }
    }
}
