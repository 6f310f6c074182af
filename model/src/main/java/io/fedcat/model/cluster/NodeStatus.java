package io.fedcat.model.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Omittable;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows by itself. No majority has confirmed it, so it is for operators and for finding nodes.
 *
 * @param leader the leader that it follows, or is
 * @param replicas the read replicas that it has heard from lately
 * @param waitingFor what keeps it from answering clients, and what to do about it; absent once it is cleared
 * @param version the newest that it has applied
 * @param firstLogIndex where its Raft log begins; it rises as snapshots let the log be truncated
 * @param level the catalog's format level, as far as it has applied the log
 * @param supportedLevel the newest that its release supports
 */
public record NodeStatus(
        String cluster,
        Member member,
        Role role,
        long term,
        @Omittable @Nullable Member leader,
        List<Member> voters,
        @Omittable List<Member> replicas,
        @Omittable @Nullable String waitingFor,
        long version,
        long firstLogIndex,
        long lastLogIndex,
        @Omittable FormatLevel level,
        @Omittable FormatLevel supportedLevel) {
    public enum Role {
        LEADER,
        FOLLOWER,
        CANDIDATE,
        /** Starting, and passing no Raft traffic until it has heard from the other voters. */
        CLOSED,
        /** A voter that is behind what the cluster may have saved with its help, or a read replica that is loading. */
        CATCHING_UP,
        /** Not a voter: waiting to be added, or removed. */
        OUTSIDER,
        /** A read replica that has caught up. */
        REPLICA;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public NodeStatus {
        voters = List.copyOf(voters);
        replicas = List.copyOf(replicas);
    }
}
