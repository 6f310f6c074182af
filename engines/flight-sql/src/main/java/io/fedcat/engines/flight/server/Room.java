package io.fedcat.engines.flight.server;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A part of the server's memory, given out to the principals in turn. One message may need nearly all of it, so it cannot be divided among
 * the principals. Instead, a call that has held its part for long is ended as soon as another principal waits.
 */
final class Room {
    private static final long LOOK_AGAIN_MS = 50;

    private final Duration turn;

    /** These three are guarded by this object's lock. */
    private final List<Part> waiting = new ArrayList<>();

    private final List<Part> held = new ArrayList<>();
    private int freeMib;

    private final class Part implements Admission.Held {
        private final String principal;
        private final int mib;
        private final Runnable endCall;
        private final long round;
        private long heldSinceNanos;

        private Part(String principal, int mib, Runnable endCall) {
            this.principal = principal;
            this.mib = mib;
            this.endCall = endCall;
            this.round = nextRoundOf(principal);
        }

        @Override
        public void close() {
            synchronized (Room.this) {
                held.remove(this);
                freeMib += mib;
                Room.this.notifyAll();
            }
        }
    }

    /** @param turn how long a call may keep another principal waiting */
    Room(int mib, Duration turn) {
        this.freeMib = mib;
        this.turn = turn;
    }

    /**
     * Returns nothing if the call ends while it waits.
     *
     * @param endCall makes this call give its part back soon. It may be run more than once, and must not wait for that.
     */
    synchronized Optional<Admission.Held> take(String principal, int mib, BooleanSupplier hasEnded, Runnable endCall)
            throws InterruptedException {
        Part part = new Part(principal, mib, endCall);
        waiting.add(part);
        waiting.sort(Comparator.comparingLong(each -> each.round));
        try {
            while (waiting.indexOf(part) > 0 || freeMib < mib) {
                if (hasEnded.getAsBoolean()) {
                    return Optional.empty();
                }
                endACallThatHadItsTurn(principal);
                wait(LOOK_AGAIN_MS);
            }
            freeMib -= mib;
            part.heldSinceNanos = System.nanoTime();
            held.add(part);
            return Optional.of(part);
        } finally {
            waiting.remove(part);
            notifyAll();
        }
    }

    /** A principal has one call in each round, so that its long line delays another by one turn, and not by one for each call. */
    private long nextRoundOf(String principal) {
        List<Part> parts = Stream.concat(held.stream(), waiting.stream()).toList();
        long present = waiting.isEmpty()
                ? held.stream().mapToLong(part -> part.round).max().orElse(0)
                : waiting.get(0).round;
        return parts.stream()
                .filter(part -> part.principal.equals(principal))
                .mapToLong(part -> part.round + 1)
                .reduce(present, Math::max);
    }

    /** Only the oldest, since its part may be enough. */
    private void endACallThatHadItsTurn(String waitingPrincipal) {
        if (freeMib < waiting.get(0).mib) {
            held.stream()
                    .filter(part -> !part.principal.equals(waitingPrincipal))
                    .findFirst()
                    .filter(part -> System.nanoTime() - part.heldSinceNanos >= turn.toNanos())
                    .ifPresent(part -> part.endCall.run());
        }
    }
}
