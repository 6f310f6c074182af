package io.fedcat.local;

import io.fedcat.local.net.Flow;
import io.fedcat.local.net.Proxy;
import io.fedcat.model.cluster.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The links between the nodes of a proxied cluster. Each node dials each other through a proxy of its own. Clients
 * reach every node whatever happens here; put a {@link Proxy} before a node's URL to trouble them.
 */
public final class Network {
    private record Link(String caller, String callee) {}

    private final List<String> names;
    private final Map<Link, Proxy> proxies = new HashMap<>();

    Network(List<Member> members) {
        names = members.stream().map(Member::name).toList();
        for (Member callee : members) {
            others(callee.name())
                    .forEach(caller ->
                            proxies.put(new Link(caller, callee.name()), Proxy.to(callee.host(), callee.peerPort())));
        }
    }

    /** Loses all that one node sends to another, be it a request or a reply. The other direction still works. */
    public void drop(LocalNode from, LocalNode to) {
        flows(from.name(), to.name()).forEach(Flow::drop);
    }

    /** Parts two nodes in both directions. Any third node is then a bridge between them. */
    public void sever(LocalNode one, LocalNode other) {
        sever(one.name(), other.name());
    }

    /** Parts a node from all the others. */
    public void isolate(LocalNode node) {
        isolate(List.of(node));
    }

    /** Parts some nodes from all the others. They still reach each other. */
    public void isolate(Collection<LocalNode> side) {
        List<String> inside = side.stream().map(LocalNode::name).toList();
        names.stream()
                .filter(name -> !inside.contains(name))
                .forEach(outside -> inside.forEach(name -> sever(name, outside)));
    }

    /** Delays all that one node sends to another. */
    public void delay(LocalNode from, LocalNode to, Duration delay) {
        flows(from.name(), to.name()).forEach(flow -> flow.delay(delay));
    }

    /** Ends the loss and delay of what one node sends to another. */
    public void heal(LocalNode from, LocalNode to) {
        flows(from.name(), to.name()).forEach(Flow::heal);
    }

    /** Ends all loss and delay. */
    public void heal() {
        proxies.values().forEach(Proxy::heal);
    }

    /** The addresses that a node must dial for its peers. */
    Map<String, String> routesOf(String caller) {
        Map<String, String> routes = new HashMap<>();
        others(caller)
                .forEach(callee -> routes.put(callee, proxy(caller, callee).address()));
        return routes;
    }

    void close() {
        proxies.values().forEach(Proxy::close);
    }

    private void sever(String one, String other) {
        Stream.concat(flows(one, other), flows(other, one)).forEach(Flow::drop);
    }

    private Stream<Flow> flows(String from, String to) {
        return Stream.of(proxy(from, to).requests(), proxy(to, from).replies());
    }

    private Stream<String> others(String name) {
        return names.stream().filter(other -> !other.equals(name));
    }

    private Proxy proxy(String caller, String callee) {
        Proxy proxy = proxies.get(new Link(caller, callee));
        if (proxy == null) {
            throw new IllegalArgumentException("Expected two different nodes; found " + caller + " and " + callee);
        }
        return proxy;
    }
}
