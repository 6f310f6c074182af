package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.report.History;
import io.fedcat.model.request.RenewClaims;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 9.7: a node that is told to stop costs nobody a request. */
class RollingRestartIT {
    private static final Call CUT = Call.get("/v1/cut?table=" + Events.NAME);
    private static final Call WRITE = Call.post(new RenewClaims(List.of(Long.MAX_VALUE)));

    @RegisterExtension
    final Testbed testbed = new Testbed();

    /** The Java client would hide a failure by retrying, so plain HTTP requests run beside it, each sent just once. */
    @Test
    void eachNodeIsRestartedUnderLoadAndNoRequestFails() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).electionTimeout(Duration.ofSeconds(2)));
        Traffic traffic = testbed.traffic(cluster);
        List<LocalNode> left = new ArrayList<>(cluster.nodes());

        while (!left.isEmpty()) {
            LocalNode leader = cluster.leader();
            LocalNode node = left.contains(leader) ? leader : left.get(0);
            left.remove(node);
            restartUnderLoad(node, cluster);
            traffic.awaitProgress(cluster.nodes());
        }

        traffic.finish();
    }

    /** The clients differ in the node that they ask first, so some are all but sure to wait on the one that stops. */
    @Test
    void aWaitForAChangeThatHasOutlastedTheClientsTimeoutEndsOnAnotherNode() {
        LocalCluster cluster = testbed.cluster(3);
        FedcatClient patient = testbed.client(cluster);
        Events events = Events.create(patient, 1);
        LocalNode stopping = cluster.followers().get(0);
        Duration timeout = Duration.ofSeconds(2);
        List<CompletableFuture<History>> waiters = Stream.generate(
                        () -> testbed.client(cluster.clientOptions().withTimeout(timeout)))
                .limit(12)
                .map(client -> client.changesAfter(events.name(), events.firstSchemaId(), 1, timeout.multipliedBy(2)))
                .toList();
        patient.changesAfter(events.name(), events.firstSchemaId(), 1, timeout).join();

        stopping.stop();

        assertThat(waiters)
                .allSatisfy(waiter -> assertThat(waiter.join().entries()).isEmpty());
    }

    private static void restartUnderLoad(LocalNode stopping, LocalCluster cluster) {
        Http api = new Http(stopping);
        List<CompletableFuture<List<Answer>>> callers = new ArrayList<>();
        for (LocalNode node : cluster.nodes()) {
            // A load balancer takes a node out once it is not ready.
            BooleanSupplier wanted = node.equals(stopping) ? () -> isReady(api) : stopping::isRunning;
            for (Call call : List.of(CUT, WRITE, WRITE, WRITE)) {
                callers.add(repeat(new Http(node), call, wanted));
            }
        }

        stopping.stop();

        assertThat(stopping.exitCode()).as("ended by SIGTERM").hasValue(128 + 15);
        for (CompletableFuture<List<Answer>> caller : callers) {
            assertThat(caller.join())
                    .filteredOn(answer -> answer.status() != 200)
                    .isEmpty();
        }
        assertThat(stopping.logFile())
                .content()
                .as("it had stopped leading")
                .matches(log -> log.lastIndexOf("Following") > log.lastIndexOf("Leading"));
        stopping.start();
        eventually(stopping + " serves again").until(stopping::isServing);
    }

    private static boolean isReady(Http api) {
        return api.send(Call.get("/readyz")).join().status() == 200;
    }

    private static CompletableFuture<List<Answer>> repeat(Http api, Call call, BooleanSupplier wanted) {
        return CompletableFuture.supplyAsync(
                () -> {
                    List<Answer> answers = new ArrayList<>();
                    while (wanted.getAsBoolean()) {
                        answers.add(api.send(call).join());
                    }
                    return answers;
                },
                task -> new Thread(task).start());
    }
}
