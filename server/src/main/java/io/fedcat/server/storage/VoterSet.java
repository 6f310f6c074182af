package io.fedcat.server.storage;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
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

    public static VoterSet read(ByteReader in) {
        return new VoterSet(readSide(in), readSide(in));
    }

    private static List<Member> readSide(ByteReader in) {
        return in.list(each -> Member.parse(each.text()));
    }

    public ByteWriter write(ByteWriter out) {
        for (List<Member> side : List.of(current, outgoing)) {
            out.list(side, (each, voter) -> each.text(voter.toString()));
        }
        return out;
    }

    /** The sets of which Raft needs a majority each. */
    public List<List<Member>> sides() {
        return isJoint() ? List.of(current, outgoing) : List.of(current);
    }

    public boolean isJoint() {
        return !outgoing.isEmpty();
    }

    /** Whether the node is a voter however the change ends. */
    public boolean keeps(Member node) {
        return current.contains(node) && (!isJoint() || outgoing.contains(node));
    }
}
