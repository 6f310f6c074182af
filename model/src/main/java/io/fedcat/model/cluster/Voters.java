package io.fedcat.model.cluster;

import java.util.List;

/** The voters, as a majority has confirmed them. */
public record Voters(Member leader, List<Member> voters) {
    public Voters {
        voters = List.copyOf(voters);
    }
}
