package io.fedcat.acceptance.promises;

import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static io.fedcat.acceptance.support.Checks.throughout;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 5: without a majority nothing new is served or saved, and what was served stays. */
class NoMajorityIT {
    private static final Duration PROMISED = Duration.ofSeconds(2);
    private static final Call CUT = Call.get("/v1/tables/" + Events.NAME + "/cut");

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void withBothFollowersFrozenTheLeaderServesNotOneCutAskedForAfterTheFreeze() {
        // A lease would last about an election timeout, so a long one leaves it no place to hide.
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).electionTimeout(Duration.ofSeconds(2)));
        Traffic traffic = testbed.traffic(cluster);
        Http leader = new Http(cluster.leader());
        List<LocalNode> followers = cluster.followers();
        leader.ask(CUT);

        followers.forEach(LocalNode::freeze);
        List<CompletableFuture<Answer>> asked = new ArrayList<>();
        throughout(() -> asked.add(leader.send(CUT)));

        assertThat(asked).allSatisfy(answer -> assertUnavailableInTime(answer.join()));
        followers.forEach(LocalNode::thaw);
        traffic.awaitProgress(cluster.nodes());
        traffic.finish();
    }

    @Test
    void aCommitThatIsSentWithoutAMajorityDoesNotApplyWhenOneReturns() {
        // The leader must not notice its loss before the commit arrives.
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).electionTimeout(Duration.ofSeconds(3)));
        Events events = Events.create(testbed.client(cluster), Events.NAME, 1);
        Http leader = new Http(cluster.leader());
        List<LocalNode> followers = cluster.followers();
        Call late = Call.post(Commit.of("ana", events.addColumn("without_a_majority")));

        followers.forEach(LocalNode::freeze);
        assertThat(leader.send(late).join().status()).isEqualTo(503);
        followers.forEach(LocalNode::thaw);

        events.save(events.addColumn("with_a_majority"));
        assertThat(events.cut().table().toString()).contains("with_a_majority").doesNotContain("without_a_majority");
    }

    @Test
    void eachNodeAloneAnswersEveryReadAndWriteWith503WithinTwoSeconds() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).proxied());
        Events events = Events.create(testbed.client(cluster), Events.NAME, 1);
        List<Call> calls = List.of(
                CUT,
                Call.get("/v1/cut?table=" + Events.NAME).with("accept", CutPart.MEDIA_TYPE),
                Call.get("/v1/tables"),
                Call.get("/v1/tables/" + Events.NAME + "/claims"),
                Call.get("/v1/tables/" + Events.NAME + "/history"),
                Call.get("/v1/tables/" + Events.NAME + "/retention"),
                Call.get("/v1/pins"),
                Call.get("/v1/clock"),
                Call.get("/v1/voters"),
                Call.get("/readyz"),
                Call.post(Commit.of("ana", events.addColumn("note"))),
                Call.post(events.claimRequest(LOG, MOVE, true)),
                Call.post(new TakePin("late", null, "ana", 1000)));
        List<Http> nodes = cluster.nodes().stream().map(Http::new).toList();
        nodes.forEach(node -> node.ask(CUT));

        cluster.nodes().forEach(cluster.network()::isolate);

        // The first round finds a leader that has yet to notice, and the second finds none.
        for (int round = 0; round < 2; round++) {
            nodes.stream()
                    .flatMap(node -> calls.stream().map(node::send))
                    .toList()
                    .forEach(answer -> assertUnavailableInTime(answer.join()));
        }
        assertThat(nodes)
                .allSatisfy(node ->
                        assertThat(node.ask(Call.get("/healthz")).status()).isEqualTo(200));
    }

    @Test
    void aCutServedBeforeAnOutageIsPinnedForTenMinutesAndStillWholeAfterIt() {
        LocalCluster cluster = testbed.cluster(3);
        FedcatClient client = testbed.client(cluster);
        Events events = Events.create(client, Events.NAME, 1);
        events.fillLog(100);
        PinnedCut pinned = events.cut();
        events.save(events.handOff(events.claim(LOG, MOVE), 0, 0, 60));
        LocalNode survivor = cluster.leader();

        cluster.followers().forEach(LocalNode::kill);
        assertServesNothing(survivor);
        cluster.start();

        assertThat(Duration.ofMillis(pinned.cut().pinnedForMs())).isEqualTo(Duration.ofMinutes(10));
        assertThat(client.retention(Events.NAME).join().stores())
                .filteredOn(store -> store.kind() == SourceKind.LOG)
                .extracting(Retention.Store::start)
                .containsExactly(LaneVector.of(0));
        assertThat(client.cutAt(pinned.version(), List.of(Events.NAME), "test", Duration.ofMinutes(1))
                        .join()
                        .table())
                .isEqualTo(pinned.table());
    }

    private static void assertUnavailableInTime(Answer answer) {
        assertThat(answer.status()).as("%s", answer).isEqualTo(503);
        assertThat(answer.took()).as("%s", answer).isLessThanOrEqualTo(PROMISED);
        assertThat(answer.problem().code()).as("%s", answer).isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
