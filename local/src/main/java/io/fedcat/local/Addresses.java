package io.fedcat.local;

import io.fedcat.local.net.Port;
import io.fedcat.model.cluster.Member;
import java.util.ArrayList;
import java.util.List;

/** Names the nodes of one cluster n1, n2 and so on, and holds their ports. */
final class Addresses implements AutoCloseable {
    private final List<Port> held = new ArrayList<>();

    /** The HTTP ports count up from the base, and the peer ports follow them. Empty if one of them is taken. */
    List<Member> from(int basePort, int nodes) {
        List<Port> ports = new ArrayList<>();
        for (int i = 0; i < 2 * nodes; i++) {
            Port.reserve(basePort + i).ifPresent(ports::add);
        }
        if (ports.size() < 2 * nodes) {
            ports.forEach(Port::close);
            return List.of();
        }
        List<Member> members = new ArrayList<>();
        for (int i = 0; i < nodes; i++) {
            members.add(member(i, ports.get(i), ports.get(nodes + i)));
        }
        return members;
    }

    Member anywhere(int index) {
        return member(index, Port.reserveAny(), Port.reserveAny());
    }

    static String name(int index) {
        return "n" + (index + 1);
    }

    @Override
    public void close() {
        held.forEach(Port::close);
    }

    private Member member(int index, Port http, Port peer) {
        held.addAll(List.of(http, peer));
        return new Member(name(index), Port.HOST, http.number(), peer.number());
    }
}
