package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Departure;
import io.fedcat.harness.torture.history.Event.Stall;
import io.fedcat.harness.torture.history.Exchange;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.model.error.ErrorCode;

/** Looks at the calls that were under way while a node left a healthy cluster. */
record DepartureCheck(Recording recording, Findings findings) {
    private static final long HAND_OVER_MICROS = 1_000_000;

    /** A node goes on listening for a second, so it has taken what was sent this soon after the signal. */
    private static final long TAKEN_MICROS = 300_000;

    void run() {
        recording
                .all(Departure.class)
                .filter(this::othersRan)
                .forEach(departure -> recording
                        .all(Exchange.class)
                        .filter(each -> each.call().sent() > departure.calmFrom()
                                && each.call().sent() < departure.gone()
                                && each.call().received() > departure.signalled())
                        .forEach(each -> check(each, departure)));
    }

    /** The promise holds while the others serve, which a node that is starved of processor does not. */
    private boolean othersRan(Departure departure) {
        return recording
                .all(Stall.class)
                .noneMatch(stall -> departure.others().contains(stall.node())
                        && stall.to() > departure.calmFrom()
                        && stall.from() < departure.gone());
    }

    private void check(Exchange exchange, Departure departure) {
        Call call = exchange.call();
        boolean taken = call.node().equals(departure.node()) && call.sent() < departure.signalled() + TAKEN_MICROS;
        if (call.throughJavaClient() || taken) {
            findings.expect(
                    Promise.STOPS_GENTLY,
                    call.status() != Call.NO_REPLY,
                    () -> "during %s, no answer came to %s".formatted(departure, exchange));
        } else if (departure.others().contains(call.node())
                && call.received() < departure.signalled() + HAND_OVER_MICROS) {
            findings.expect(
                    Promise.STOPS_GENTLY,
                    call.status() != ErrorCode.UNAVAILABLE.httpStatus(),
                    () -> "during %s, another node turned away %s".formatted(departure, exchange));
        }
    }
}
