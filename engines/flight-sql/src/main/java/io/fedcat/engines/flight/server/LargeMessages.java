package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.apache.arrow.flight.CallStatus;

/** Passes on the messages that hold a huge row. They take turns in a part of the server's memory, so that they cannot fill it. */
final class LargeMessages {
    /** An ordinary batch has about 1 MiB. */
    static final int FROM_BYTES = 4 << 20;

    private static final Duration TURN = Duration.ofSeconds(10);
    private static final Ending TOO_SLOW = new Ending(
            Status.Code.RESOURCE_EXHAUSTED, "a huge row was not read in time, and another query needed its memory");

    /** A message lies in the heap, and then in native buffers, of which a JVM allows as much as its heap has. */
    private final int roomMib = (int) Math.min(1 << 20, (Runtime.getRuntime().maxMemory() / 3) >> 20);

    private final Room room = new Room(roomMib, TURN);

    /** Whether the caller may still get rows. */
    interface Leave {
        boolean await() throws InterruptedException;
    }

    /**
     * Returns false if the reply has ended, which may leave the link in the middle of the message.
     *
     * @param leave is asked after the wait for room
     */
    boolean pass(Link from, int length, String principal, Reply to, Leave leave)
            throws IOException, InterruptedException {
        int mib = (length >> 20) + 1;
        if (mib > roomMib) {
            throw Statuses.of(
                    CallStatus.RESOURCE_EXHAUSTED, "a row of the query's result is too large for the server's heap");
        }
        Optional<Admission.Held> taken = room.take(principal, mib, to::hasEnded, () -> to.end(TOO_SLOW));
        if (taken.isEmpty()) {
            return false;
        }
        try (Admission.Held part = taken.get()) {
            if (!leave.await()) {
                return false;
            }
            to.send(from.readMessage(length));
            if (to.awaitReader()) {
                return true;
            }
            to.reset();
            return false;
        }
    }
}
