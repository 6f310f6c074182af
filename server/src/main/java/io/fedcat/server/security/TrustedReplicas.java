package io.fedcat.server.security;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.SecurityConfig;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The read replicas to which a voter may send clients, and so their credentials. Each is named with its address, so that a
 * stolen certificate is of no use anywhere else. The file is followed, so a replica joins or leaves without a restart.
 */
public final class TrustedReplicas {
    private TrustedReplicas() {}

    public static Predicate<Member> of(NodeConfig atStart, Supplier<NodeConfig> now) {
        if (atStart.security() == null) {
            return any -> true;
        }
        return replica -> {
            SecurityConfig security = now.get().security();
            return security != null && security.replicas().contains(replica);
        };
    }
}
