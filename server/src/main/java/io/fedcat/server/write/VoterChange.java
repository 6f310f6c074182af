package io.fedcat.server.write;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One voter to add or to remove. With neither, it only asks who the voters are.
 *
 * @param asOf that of a listing of the voters which was made while the sender still wanted the change; 0 for no such condition
 */
public record VoterChange(
        @Omittable @Nullable Member add,
        @Omittable @Nullable String remove,
        @Omittable long asOf) {
    public static final VoterChange NONE = new VoterChange(null, null);

    private static final int MAX_VOTERS = 7;

    public VoterChange(@Nullable Member add, @Nullable String remove) {
        this(add, remove, 0);
    }

    public VoterChange unlessChangedSince(long index) {
        return new VoterChange(add, remove, index);
    }

    boolean concerns(Member voter) {
        return voter.name().equals(add == null ? remove : add.name());
    }

    /** The voters afterwards. They differ by one at most. */
    List<Member> applyTo(List<Member> voters) {
        if (add == null) {
            List<Member> rest = voters.stream()
                    .filter(voter -> !voter.name().equals(remove))
                    .toList();
            if (rest.isEmpty()) {
                throw ErrorCode.BAD_MEMBERSHIP.exception("expected another voter to remain; found only %s", remove);
            }
            return rest;
        }
        if (voters.contains(add)) {
            return voters;
        }
        for (Member voter : voters) {
            if (voter.name().equals(add.name())
                    || (voter.host().equals(add.host()) && voter.peerPort() == add.peerPort())) {
                throw ErrorCode.BAD_MEMBERSHIP.exception(
                        "expected a new name and address; found the voter %s. Remove it first.", voter);
            }
        }
        if (voters.size() >= MAX_VOTERS) {
            throw ErrorCode.BAD_MEMBERSHIP.exception("expected at most %d voters; found that many already", MAX_VOTERS);
        }
        return Stream.concat(voters.stream(), Stream.of(add))
                .sorted(Comparator.comparing(Member::name))
                .toList();
    }
}
