package io.fedcat.model.cluster;

import io.fedcat.model.codec.Omittable;
import java.util.List;

/**
 * The voters, as a majority has confirmed them.
 *
 * @param asOf in a listing, the entry of the log at which it was made. A change that names it is refused if the voters have changed since
 */
public record Voters(
        Member leader, List<Member> voters, @Omittable long asOf) {
    public Voters {
        voters = List.copyOf(voters);
    }
}
