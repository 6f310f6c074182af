package io.fedcat.server.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.error.ErrorCode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps one principal from taking all of a node. Whatever passes a limit is {@code overloaded}, and is retried. */
public final class Quotas {
    private static final long SECOND_NANOS = SECONDS.toNanos(1);

    private final SecurityConfig limits;
    private final AtomicInteger connections = new AtomicInteger();
    private final Map<String, Integer> connectionsOf = new ConcurrentHashMap<>();
    private volatile Second second = new Second(System.nanoTime(), new ConcurrentHashMap<>());

    private record Second(long startNanos, Map<String, AtomicInteger> writesOf) {}

    public Quotas(SecurityConfig limits) {
        this.limits = limits;
    }

    /** Counts a connection, until {@link #closed}, and tells whether it may stay. */
    public boolean opened() {
        return connections.incrementAndGet() <= limits.connections();
    }

    public void closed() {
        connections.decrementAndGet();
    }

    /** Counts a connection as this principal's, until {@link #left}. The operator can always get in to help. */
    public void entered(Identity who) {
        if (connectionsOf.merge(who.principal(), 1, Integer::sum) > limits.connectionsPerPrincipal()
                && !who.equals(Identity.OPERATOR)) {
            left(who);
            throw ErrorCode.OVERLOADED.exception(
                    "'%s' has %d connections to this node, which is its connections_per_principal",
                    who.principal(), limits.connectionsPerPrincipal());
        }
    }

    public void left(Identity who) {
        connectionsOf.computeIfPresent(who.principal(), (unused, count) -> count == 1 ? null : count - 1);
    }

    /** Threads that start a new second together may each lose a count, which does no harm. */
    public void writes(Identity who) {
        Second now = second;
        if (System.nanoTime() - now.startNanos >= SECOND_NANOS) {
            now = new Second(System.nanoTime(), new ConcurrentHashMap<>());
            second = now;
        }
        int count = now.writesOf
                .computeIfAbsent(who.principal(), unused -> new AtomicInteger())
                .incrementAndGet();
        if (count > limits.writesPerS() && !who.equals(Identity.OPERATOR)) {
            throw ErrorCode.OVERLOADED.exception(
                    "'%s' has sent this node %d writes within a second, which is its writes_per_s",
                    who.principal(), limits.writesPerS());
        }
    }
}
