package io.fedcat.server.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.access.Identity;
import io.fedcat.model.error.ErrorCode;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Limits the processor time that parsing one principal's writes may take, while the node has other principals to serve. */
public final class ParsingQuota {
    /** A principal that has been quiet may use so much at once. */
    private static final long BURST_NANOS = SECONDS.toNanos(1);

    private final double cores;
    private final BooleanSupplier isShared;
    private final LongSupplier clock;
    private final LongSupplier threadTime;

    /** For each principal, when its quota will have made up for all that it has used. */
    private final Map<String, Long> paidOffAtNanos = new HashMap<>();

    ParsingQuota(double cores, BooleanSupplier isShared, LongSupplier clock, LongSupplier threadTime) {
        this.cores = cores;
        this.isShared = isShared;
        this.clock = clock;
        this.threadTime = threadTime;
    }

    /** A write costs the node several times its parsing: it is also decrypted, logged, decoded again and applied. */
    static ParsingQuota forThisProcess(BooleanSupplier isShared) {
        return new ParsingQuota(
                Math.max(4, Runtime.getRuntime().availableProcessors()) / 32.0,
                isShared,
                System::nanoTime,
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    }

    public synchronized boolean isUsedUp(Identity who) {
        Long paidOffAt = paidOffAtNanos.get(who.principal());
        return paidOffAt != null && (paidOffAt - clock.getAsLong()) * cores > BURST_NANOS;
    }

    public void require(Identity who) {
        if (isUsedUp(who)) {
            throw ErrorCode.OVERLOADED.exception(
                    "'%s' has used up its share of this node's time for parsing large writes", who.principal());
        }
    }

    /** Parses on this thread, unless the quota is used up. A write that turns out to be malformed counts too. */
    public <T> T spend(Identity who, Supplier<T> parse) {
        require(who);
        long before = threadTime.getAsLong();
        try {
            return parse.get();
        } finally {
            if (!who.equals(Identity.OPERATOR) && isShared.getAsBoolean()) {
                charge(who.principal(), threadTime.getAsLong() - before);
            }
        }
    }

    private synchronized void charge(String principal, long nanos) {
        long now = clock.getAsLong();
        paidOffAtNanos.values().removeIf(at -> at - now < 0);
        paidOffAtNanos.put(principal, paidOffAtNanos.getOrDefault(principal, now) + (long) (nanos / cores));
    }
}
