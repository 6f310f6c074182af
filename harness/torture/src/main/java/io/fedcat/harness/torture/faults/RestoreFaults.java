package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.NodeStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Faults in the first moments of a restored cluster. Only its first voter, the holder, has the backup. The others are a
 * majority with an empty catalog, which they must never serve.
 *
 * @param served completes when the cluster has given its first cut
 */
public record RestoreFaults(LocalCluster cluster, CompletableFuture<?> served, Recorder recorder, Random random) {
    private static final List<String> KINDS =
            List.of("kill-holder", "isolate-holder", "kill-receivers", "reboot-all", "late-holder", "empty-holder");

    /** It stretches the founding, so that a blow can meet each of its steps. */
    private static final Duration LAG = Duration.ofMillis(40);

    private static final int STEP_MS = 250;

    private static final Duration TIME_TO_ELECT = Duration.ofSeconds(3);

    /** Starts the nodes, deals the kind of fault whose turn it is, and heals it. */
    public void deal(int turn, PrintWriter log) {
        String kind = KINDS.get(turn % KINDS.size());
        List<LocalNode> all = cluster.nodes();
        LocalNode holder = all.get(0);
        List<LocalNode> receivers = all.subList(1, all.size());
        for (LocalNode receiver : receivers) {
            cluster.network().delay(holder, receiver, LAG);
        }
        Episode episode = new Episode(random);
        episode.onHealing(cluster.network()::heal);
        start(kind.equals("late-holder") ? receivers : all);
        switch (kind) {
            // Until then the holder's is the only copy, as the operator chose.
            case "empty-holder" -> await(served);
            case "late-holder" -> {}
            default -> {
                if (random.nextInt(3) > 0) {
                    // The backup travels just after the election.
                    Pace.until(
                            Progress.PATIENCE,
                            () -> holder.status().map(NodeStatus::leader).isPresent());
                }
                Pace.sleepUpTo(STEP_MS, random);
            }
        }

        String detail = served.isDone() ? "after the first cut" : "before the first cut";
        switch (kind) {
            case "kill-holder" -> episode.kill(List.of(holder));
            case "isolate-holder" -> cluster.network().isolate(holder);
            case "kill-receivers" -> episode.kill(receivers);
            case "reboot-all" -> {
                episode.kill(all);
                all.forEach(LocalNode::forgetWitness);
            }
            case "late-holder" -> episode.onHealing(holder::start);
            default -> {
                episode.kill(List.of(holder));
                holder.wipe();
            }
        }
        long from = recorder.now();
        log.printf("%14s  restore-%s: %s%n", Call.at(from), kind, detail);
        Pace.sleep(TIME_TO_ELECT);
        recorder.record(new FaultDealt("restore-" + kind, detail, from, recorder.now(), List.of()));
        episode.heal();
    }

    private static void await(CompletableFuture<?> event) {
        event.copy()
                .completeOnTimeout(null, Progress.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    private static void start(List<LocalNode> nodes) {
        nodes.forEach(LocalNode::start);
        nodes.forEach(Operator::awaitAnswer);
    }
}
