package io.fedcat.client.transport;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the requests that clients put on the wire, including retries and hedged copies, and the {@code overloaded}
 * answers that they got. Clients retry those answers themselves, so their callers cannot count them. Any thread may
 * read the totals.
 */
public final class TrafficCounters {
    /** The counts since the clients' threads were started. Writes include claims and their renewals. */
    public record Totals(long cutRequests, long writeRequests, long overloadedCuts, long overloadedWrites) {
        public static final Totals ZERO = new Totals(0, 0, 0, 0);

        public Totals plus(Totals other) {
            return new Totals(
                    cutRequests + other.cutRequests,
                    writeRequests + other.writeRequests,
                    overloadedCuts + other.overloadedCuts,
                    overloadedWrites + other.overloadedWrites);
        }
    }

    private final LongAdder cutRequests = new LongAdder();
    private final LongAdder writeRequests = new LongAdder();
    private final LongAdder overloadedCuts = new LongAdder();
    private final LongAdder overloadedWrites = new LongAdder();

    public Totals totals() {
        return new Totals(cutRequests.sum(), writeRequests.sum(), overloadedCuts.sum(), overloadedWrites.sum());
    }

    void sent(Call call) {
        count(call, cutRequests, writeRequests);
    }

    void overloaded(Call call) {
        count(call, overloadedCuts, overloadedWrites);
    }

    private static void count(Call call, LongAdder cuts, LongAdder writes) {
        if (call.isCut()) {
            cuts.increment();
        } else if (call.isWrite()) {
            writes.increment();
        }
    }
}
