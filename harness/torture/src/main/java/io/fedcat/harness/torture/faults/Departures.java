package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Event.Departure;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** SIGTERM in a healthy cluster, which clients must not notice. */
record Departures(Operator operator, Recorder recorder) {
    /** So that the calls under way at the signal were sent to a healthy cluster. */
    private static final Duration CALM = Duration.ofSeconds(1);

    List<Fault> all() {
        return List.of(
                new Fault("stop-leader", Fault.Reach.ALONE, episode -> stop(episode, operator.leader())),
                new Fault(
                        "stop-any",
                        Fault.Reach.ALONE,
                        episode -> stop(episode, Dice.any(operator.serving(), episode.random()))));
    }

    private Optional<Episode.Blow> stop(Episode episode, LocalNode node) {
        List<String> others = operator.serving().stream()
                .filter(other -> !other.equals(node))
                .map(LocalNode::name)
                .toList();
        long calmFrom = recorder.now();
        Pace.sleep(CALM);
        long signalled = recorder.now();
        node.stop();
        recorder.record(new Departure(node.name(), others, calmFrom, signalled, recorder.now()));
        episode.onHealing(node::start);
        return Episode.Blow.of(node);
    }
}
