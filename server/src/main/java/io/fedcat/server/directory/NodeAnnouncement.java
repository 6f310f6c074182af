package io.fedcat.server.directory;

import io.fedcat.model.cluster.Listing;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.List;

/**
 * What a running node says of itself.
 *
 * @param share how much of a full load of readers it is ready for, in percent
 */
public record NodeAnnouncement(Member member, String zone, NodeStatus.Role role, int share) {
    private static final List<NodeStatus.Role> ROLES = List.of(NodeStatus.Role.values());

    static NodeAnnouncement read(ByteReader in) {
        return new NodeAnnouncement(
                Member.parse(in.text()), NodeConfig.checkZone(in.text()), in.oneOf(ROLES), in.upTo(Listing.FULL_SHARE));
    }

    ByteWriter write(ByteWriter out) {
        return out.text(member.toString())
                .text(zone)
                .number(ROLES.indexOf(role))
                .number(share);
    }

    /** Whether it is a voter that has caught up. */
    public boolean canFeed() {
        return switch (role) {
            case LEADER, FOLLOWER, CANDIDATE -> true;
            default -> false;
        };
    }
}
