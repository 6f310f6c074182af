package io.fedcat.server.http;

import io.fedcat.model.access.Identity;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The budget for what connections take by themselves: their objects, their TLS state, and the small requests that no other
 * budget counts. Each connection is charged a fixed price, from before its handshake until it closes.
 *
 * <p>When the budget is spent, a new connection displaces the oldest one that has shown no credential. Principals cannot
 * spend all of it, because each may hold only as much as the principals leave free.
 *
 * <p>It is thread-safe.
 */
final class ConnectionMemory {
    /** The most heap that a client can make a connection hold without being charged elsewhere. */
    private static final int BYTES_WITH_SECURITY = 32 << 10;

    /** What an ordinary connection takes. A node without security trusts its clients. */
    private static final int BYTES_WITHOUT_SECURITY = 8 << 10;

    private final long capacity;
    private final boolean secured;

    /** The connections that have shown no credential, oldest first. */
    private final Set<Channel> strangers = new LinkedHashSet<>();

    private final Map<Channel, String> owners = new HashMap<>();
    private final Map<String, Integer> countByPrincipal = new HashMap<>();

    /** It takes a quarter of the heap. */
    ConnectionMemory(long heapBytes, boolean secured) {
        this.capacity = heapBytes / 4 / (secured ? BYTES_WITH_SECURITY : BYTES_WITHOUT_SECURITY);
        this.secured = secured;
    }

    /**
     * Returns whether there is room for one more connection, after closing a stranger's if that is needed.
     *
     * @param most how many the node's other limits allow
     */
    boolean makeRoom(long most) {
        Channel displaced;
        synchronized (this) {
            if (strangers.size() + owners.size() < Math.min(capacity, most)) {
                return true;
            }
            if (!secured || strangers.isEmpty()) {
                return false;
            }
            displaced = strangers.iterator().next();
            strangers.remove(displaced);
        }
        PipeliningLimiter.abort(displaced);
        return true;
    }

    /** @param channel one that has been given to an event loop */
    void add(Channel channel) {
        synchronized (this) {
            if (!owners.containsKey(channel)) {
                strangers.add(channel);
            }
        }
        channel.closeFuture().addListener(closed -> remove(channel));
    }

    /**
     * Moves an open connection's charge to the principal that has shown its credential on it.
     *
     * @throws CatalogException {@code overloaded}, if the principal holds its share. The operator can always get in to help
     */
    synchronized void chargeTo(Channel channel, Identity who) {
        int held = countByPrincipal.getOrDefault(who.principal(), 0);
        if (held >= capacity - owners.size() && !who.equals(Identity.OPERATOR)) {
            throw ErrorCode.OVERLOADED.exception(
                    "'%s' has %d connections to this node, which is its share of the memory for connections."
                            + " Reuse clients, give the node a larger heap, or add read replicas",
                    who.principal(), held);
        }
        remove(channel);
        owners.put(channel, who.principal());
        countByPrincipal.merge(who.principal(), 1, Integer::sum);
    }

    private synchronized void remove(Channel channel) {
        strangers.remove(channel);
        String principal = owners.remove(channel);
        if (principal != null) {
            countByPrincipal.computeIfPresent(principal, (unused, count) -> count == 1 ? null : count - 1);
        }
    }
}
