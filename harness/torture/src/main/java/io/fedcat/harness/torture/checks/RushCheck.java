package io.fedcat.harness.torture.checks;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Recording;
import java.util.Map;

/** For a rush: how long the nodes really were busy. A slow machine makes that short, which breaks no promise. */
public final class RushCheck {
    public static final String SCENARIO = "rush";

    private static final int BUSY_CUTS_PER_SECOND = 3000;

    private RushCheck() {}

    static void run(Recording recording, Findings findings) {
        if (!recording.setup().scenario().equals(SCENARIO)) {
            return;
        }
        Map<Long, Map<String, Long>> cutsBySecondAndNode = recording
                .freshCuts()
                .map(CutRead::call)
                .filter(call -> !call.throughJavaClient())
                .collect(groupingBy(call -> call.received() / 1_000_000, groupingBy(Call::node, counting())));
        long busy = cutsBySecondAndNode.values().stream()
                .filter(byNode -> byNode.values().stream()
                                .filter(cuts -> cuts >= BUSY_CUTS_PER_SECOND)
                                .count()
                        >= recording.setup().nodes())
                .count();
        findings.measure(
                "seconds in which %d nodes served %d cuts each"
                        .formatted(recording.setup().nodes(), BUSY_CUTS_PER_SECOND),
                busy);
    }
}
