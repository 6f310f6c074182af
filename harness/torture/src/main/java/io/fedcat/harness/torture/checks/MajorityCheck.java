package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Event.Stall;
import io.fedcat.harness.torture.history.Exchange;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.model.error.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Looks at what nodes said while a fault kept them from any majority. */
record MajorityCheck(Recording recording, Findings findings) {
    private static final long ANSWER_MICROS = 2_000_000;

    void run() {
        Map<String, List<Call>> calls =
                recording.all(Exchange.class).map(Exchange::call).collect(Collectors.groupingBy(Call::node));
        Map<String, List<Stall>> stalls = recording.all(Stall.class).collect(Collectors.groupingBy(Stall::node));
        recording.all(FaultDealt.class).forEach(fault -> {
            for (String node : fault.stranded()) {
                calls.getOrDefault(node, List.of()).stream()
                        .filter(call -> call.sent() > fault.from() && call.sent() < fault.to())
                        .forEach(call -> check(call, fault, stalls.getOrDefault(node, List.of())));
            }
        });
    }

    private void check(Call call, FaultDealt fault, List<Stall> stalls) {
        if (call.received() < fault.to()) {
            findings.expect(
                    Promise.NEEDS_MAJORITY,
                    call.status() == Call.NO_REPLY || call.status() == ErrorCode.UNAVAILABLE.httpStatus(),
                    () -> "%s got %d during %s".formatted(call, call.status(), fault));
        }
        long waited = Math.min(call.received(), fault.to()) - call.sent();
        // The promise is made for a running node, so time in which it did not run is not held against it.
        findings.expect(
                Promise.REFUSES_IN_TIME,
                waited <= ANSWER_MICROS || waited - stalled(call, stalls) <= ANSWER_MICROS,
                () -> "%s waited too long for its %d during %s".formatted(call, call.status(), fault));
    }

    private static long stalled(Call call, List<Stall> stalls) {
        return stalls.stream()
                .mapToLong(stall ->
                        Math.max(0, Math.min(stall.to(), call.received()) - Math.max(stall.from(), call.sent())))
                .sum();
    }
}
