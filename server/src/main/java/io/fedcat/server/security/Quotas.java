package io.fedcat.server.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.RequestKind;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps one principal from taking all of a node. Whatever passes a limit is {@code overloaded}, and is retried. */
public final class Quotas {
    private static final long SECOND_NANOS = SECONDS.toNanos(1);

    /** Any reader may send these. Each takes a place in the log, in the leader's queue for renewals, and among the outcomes. */
    private static final int MAX_PIN_REQUESTS_PER_S = 1000;

    /** A usual request about a pin is smaller. A larger one counts as several. */
    private static final int BYTES_PER_PIN_REQUEST = 256;

    /** A client that connects anew for each request counts as present for so long. */
    private static final long COMPANY_NANOS = SECONDS.toNanos(10);

    private final SecurityConfig limits;
    private final Map<String, Integer> connectionsOf = new ConcurrentHashMap<>();
    private volatile Second second = new Second();
    private final ParsingQuota parsing = ParsingQuota.forThisProcess(this::isShared);

    /** When two principals were last connected at once. */
    private volatile long companyAtNanos = System.nanoTime() - COMPANY_NANOS;

    private record Second(long startNanos, Map<String, AtomicInteger> writesOf, Map<String, AtomicInteger> pinsOf) {
        Second() {
            this(System.nanoTime(), new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
        }
    }

    public Quotas(SecurityConfig limits) {
        this.limits = limits;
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

    public ParsingQuota parsing() {
        return parsing;
    }

    private boolean isShared() {
        return connectionsOf.size() > 1 || System.nanoTime() - companyAtNanos < COMPANY_NANOS;
    }

    public void left(Identity who) {
        if (connectionsOf.size() > 1) {
            companyAtNanos = System.nanoTime();
        }
        connectionsOf.computeIfPresent(who.principal(), (unused, count) -> count == 1 ? null : count - 1);
    }

    /** Threads that start a new second together may each lose a count, which does no harm. */
    public void writes(Identity who, RequestKind kind, int bytes) {
        Second now = second;
        if (System.nanoTime() - now.startNanos >= SECOND_NANOS) {
            now = new Second();
            second = now;
        }
        if (passes(now.writesOf, who, 1, limits.writesPerS())) {
            throw ErrorCode.OVERLOADED.exception(
                    "'%s' has sent this node %d writes within a second, which is its writes_per_s",
                    who.principal(), limits.writesPerS());
        }
        if (kind.isAboutPin() && passes(now.pinsOf, who, 1 + bytes / BYTES_PER_PIN_REQUEST, MAX_PIN_REQUESTS_PER_S)) {
            throw ErrorCode.OVERLOADED.exception(
                    "'%s' has used up its %d requests about pins to this node for this second",
                    who.principal(), MAX_PIN_REQUESTS_PER_S);
        }
    }

    private static boolean passes(Map<String, AtomicInteger> counts, Identity who, int weight, long limit) {
        int count = counts.computeIfAbsent(who.principal(), unused -> new AtomicInteger())
                .addAndGet(weight);
        return count > limit && !who.equals(Identity.OPERATOR);
    }
}
