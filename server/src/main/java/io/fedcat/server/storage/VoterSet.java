package io.fedcat.server.storage;

import io.fedcat.model.cluster.Member;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The voters that a configuration entry names.
 *
 * @param outgoing those before a change that is under way, or none
 */
public record VoterSet(List<Member> current, List<Member> outgoing) {
    public static VoterSet of(List<Member> voters) {
        return new VoterSet(voters, List.of());
    }

    /** Both sides, by name. */
    public List<Member> all() {
        return Stream.concat(current.stream(), outgoing.stream())
                .distinct()
                .sorted(Comparator.comparing(Member::name))
                .toList();
    }

    public boolean isJoint() {
        return !outgoing.isEmpty();
    }

    /** Whether the node is a voter however the change ends. */
    public boolean keeps(Member node) {
        return current.contains(node) && (!isJoint() || outgoing.contains(node));
    }
}
