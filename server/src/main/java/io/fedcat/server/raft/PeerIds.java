package io.fedcat.server.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import io.fedcat.model.cluster.Member;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Members as the library's peer ids, {@code name@host:peerPort:httpPort}. The library treats the host and the last
 * number as opaque, so its configuration entries carry all that clients and peers need to find a node.
 */
final class PeerIds {
    private PeerIds() {}

    static PeerId of(Member member) {
        return new PeerId(member.name() + "@" + member.host(), member.peerPort(), member.httpPort());
    }

    static Configuration configuration(List<Member> voters) {
        return new Configuration(voters.stream().map(PeerIds::of).toList());
    }

    static Member member(PeerId peer) {
        return Member.parse(peer.getIp() + ":" + peer.getIdx() + ":" + peer.getPort());
    }

    static List<Member> members(Stream<PeerId> peers) {
        return peers.map(PeerIds::member)
                .distinct()
                .sorted(Comparator.comparing(Member::name))
                .toList();
    }

    static Member parse(String peer) {
        return member(PeerId.parsePeer(peer));
    }

    static List<Member> parse(List<String> peers) {
        return members(peers.stream().map(PeerId::parsePeer));
    }

    static String name(Endpoint endpoint) {
        return endpoint.getIp().substring(0, endpoint.getIp().indexOf('@'));
    }

    static String host(Endpoint endpoint) {
        return endpoint.getIp().substring(endpoint.getIp().indexOf('@') + 1);
    }
}
