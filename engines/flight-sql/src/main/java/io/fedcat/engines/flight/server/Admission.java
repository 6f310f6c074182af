package io.fedcat.engines.flight.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.engines.flight.Statuses;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.apache.arrow.flight.CallStatus;

/**
 * Bounds how many long calls run at once, and each principal's part of the quick lane, whose slots {@link Runners} gives out. The others wait in order of arrival, first behind their own principal's. Shares go by
 * principal, since one principal can have any number of keys and JWTs.
 */
final class Admission {
    /** Something that a call holds, and must give back once. */
    interface Held extends AutoCloseable {
        @Override
        void close();
    }

    private static final int MAX_WAITING = 256;

    /** An open call keeps its request, and the end of its reply, in the server's memory. */
    private static final int USUAL_OPEN_CALLS = 32;

    private final Semaphore slots;
    private final Semaphore listings;
    private final Duration maxWait;
    private final int quickSlotsPerPrincipal;
    private final int slotsPerPrincipal;
    private final int callsPerPrincipal;

    /** Of the principals that have open calls. Guarded by this object's lock. */
    private final Map<String, Share> shares = new HashMap<>();

    /** One principal's part of the server. Each of its open calls closes it once. */
    final class Share implements Held {
        private final String principal;
        private final Semaphore own = new Semaphore(slotsPerPrincipal, true);
        private final Semaphore ofStatements = new Semaphore(Math.max(1, slotsPerPrincipal / 2), true);
        private final Semaphore ownQuick = new Semaphore(quickSlotsPerPrincipal, true);
        private int openCalls;

        private Share(String principal) {
            this.principal = principal;
        }

        Held awaitQuickSlot() {
            acquire(ownQuick, System.nanoTime() + maxWait.toNanos());
            return ownQuick::release;
        }

        Held awaitSlotOfListing() {
            return awaitBoth(ownQuick, listings);
        }

        /** Statements that wait for one table would otherwise take every slot, and keep the queries out. */
        Held awaitSlotOfStatement() {
            acquire(ofStatements, System.nanoTime() + maxWait.toNanos());
            try {
                Held slot = awaitSlot();
                return () -> {
                    slot.close();
                    ofStatements.release();
                };
            } catch (RuntimeException e) {
                ofStatements.release();
                throw e;
            }
        }

        Held awaitSlot() {
            return awaitBoth(own, slots);
        }

        /** It overtakes nobody who waits. */
        Optional<Held> trySlot() {
            if (own.hasQueuedThreads() || slots.hasQueuedThreads() || !own.tryAcquire()) {
                return Optional.empty();
            }
            if (!slots.tryAcquire()) {
                own.release();
                return Optional.empty();
            }
            return Optional.of(releasing(own, slots));
        }

        private Held awaitBoth(Semaphore ofPrincipal, Semaphore ofAll) {
            long deadline = System.nanoTime() + maxWait.toNanos();
            acquire(ofPrincipal, deadline);
            try {
                acquire(ofAll, deadline);
            } catch (RuntimeException e) {
                ofPrincipal.release();
                throw e;
            }
            return releasing(ofPrincipal, ofAll);
        }

        @Override
        public void close() {
            synchronized (Admission.this) {
                if (--openCalls == 0) {
                    shares.remove(principal);
                }
            }
        }
    }

    /** @param secured false if all callers are one principal, who may then have everything */
    Admission(QueryLimits limits, boolean secured) {
        this.slots = new Semaphore(limits.maxQueries(), true);
        this.listings = new Semaphore(limits.quickSlots(), true);
        this.maxWait = limits.maxWait();
        this.quickSlotsPerPrincipal = limits.quickSlots() / (secured ? 2 : 1);
        this.slotsPerPrincipal = secured ? Math.max(1, limits.maxQueries() / 2) : limits.maxQueries();
        this.callsPerPrincipal =
                secured ? Math.max(USUAL_OPEN_CALLS, limits.maxQueries()) : MAX_WAITING + limits.maxQueries();
    }

    synchronized Share open(String principal) {
        Share share = shares.computeIfAbsent(principal, Share::new);
        if (share.openCalls == callsPerPrincipal) {
            throw tooMany();
        }
        share.openCalls++;
        return share;
    }

    private static Held releasing(Semaphore ofPrincipal, Semaphore ofAll) {
        return () -> {
            ofAll.release();
            ofPrincipal.release();
        };
    }

    static RuntimeException tooMany() {
        return Statuses.of(
                CallStatus.RESOURCE_EXHAUSTED,
                "too many queries are running. Close the results that you no longer read, or try again later");
    }

    private static void acquire(Semaphore semaphore, long deadline) {
        try {
            if (semaphore.getQueueLength() >= MAX_WAITING
                    || !semaphore.tryAcquire(
                            Duration.ofNanos(deadline - System.nanoTime()).toMillis(), MILLISECONDS)) {
                throw tooMany();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Statuses.of(CallStatus.CANCELLED, "the query was cancelled");
        }
    }
}
