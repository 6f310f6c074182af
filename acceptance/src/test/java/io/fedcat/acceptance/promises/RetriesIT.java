package io.fedcat.acceptance.promises;

import static io.fedcat.acceptance.support.Checks.assertFails;
import static io.fedcat.acceptance.support.Checks.assertRefused;
import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Events.FILES;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Forgetting;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.SharedCluster;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalNode;
import io.fedcat.local.net.Proxy;
import io.fedcat.model.Headers;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RequestId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Promise 6: a request takes effect at most once, and a retry gets its first outcome. */
class RetriesIT extends SharedCluster {

    private Events events;
    private long writer;
    private long mover;
    private RequestId id;

    @BeforeEach
    void createTable() {
        events = Events.create(client, 1);
        writer = events.fillLog(100);
        mover = events.claim(LOG, MOVE);
        id = client.newRequestId().join();
    }

    @Test
    void aCommitWhoseReplyWasLostGetsItsFirstOutcomeAfterAFailoverAndATakeover() {
        Commit handOff = Commit.of("mover", events.handOff(mover, 0, 0, 60));
        LocalNode leader = cluster.leader();
        Proxy deaf = testbed.closing(Proxy.to(leader.url()));
        FedcatClient unlucky =
                testbed.client(ClientOptions.of(List.of(deaf.url())).withoutDiscovery());
        // A connection needs a reply to be set up. Without one the commit would be lost, not its answer.
        unlucky.cut(events.now().name()).join();
        deaf.replies().drop();

        assertThat(unlucky.submit(id, handOff).join()).isInstanceOfSatisfying(Outcome.Unknown.class, unknown -> {
            assertThat(unknown.id()).isEqualTo(id);
            assertThat(unknown.forgotten()).isFalse();
        });
        long version = eventually("the hand-off shows")
                .until(events::now, table -> table.source(LOG).lanes().start().get(0) == 60)
                .changedAt();
        leader.kill();
        events.save(events.handOff(events.takeOver(LOG, MOVE), 0, 60, 80));

        assertThat(client.submit(id, handOff).join()).isEqualTo(new Outcome.Saved<>(new Receipt.Committed(version)));
        assertThat(events.now().source(FILES).files().manifests()).hasSize(2);
        cluster.start();
    }

    @Test
    void aRefusedCommitStaysRefusedOnceItWouldFit() {
        Commit early = Commit.of("mover", events.handOff(mover, 0, 0, 150));
        Outcome<Receipt.Committed> first = client.submit(id, early).join();
        assertRefused(first, ErrorCode.BOUND_AHEAD);

        events.save(events.publish(writer, 0, 100, 200));

        assertThat(client.submit(id, early).join()).isEqualTo(first);
        assertThat(client.submit(early).join()).isInstanceOf(Outcome.Saved.class);
    }

    @Test
    void aTakeoverSentToEveryNodeAtOnceIsGrantedOnce() {
        AcquireClaim takeover = events.claimRequest(LOG, MOVE, true);

        List<Claim> granted = cluster.nodes().stream()
                .map(testbed::client)
                .flatMap(
                        node -> Stream.generate(() -> node.submit(id, takeover)).limit(10))
                .toList()
                .stream()
                .map(outcome -> outcome.join().orThrow().claim())
                .distinct()
                .toList();

        assertThat(granted).hasSize(1);
        assertThat(client.claims(events.name()).join().claims()).containsAll(granted);
    }

    @Test
    void aRequestThatIsTooOldToRememberIsUnknownAndIsNotAppliedAgain() {
        AcquireClaim takeover = events.claimRequest(LOG, MOVE, true);
        Claim granted = client.submit(id, takeover).join().orThrow().claim();

        Forgetting.force(client, id, takeover);

        assertThat(client.claims(events.name()).join().claims()).contains(granted);
    }

    @Test
    void anIdCannotBeUsedForAnotherRequest() {
        client.submit(id, Commit.of("mover", events.handOff(mover, 0, 0, 60)))
                .join()
                .orThrow();
        PinnedCut before = events.cut();

        assertFails(client.submit(id, Commit.of("mover", events.handOff(mover, 0, 60, 80))), ErrorCode.ID_REUSED);

        assertThat(events.cut().cut()).isEqualTo(before.cut());
    }

    @Test
    void aRequestWithoutAnIdIsGivenOneThatARetryCanUse() {
        Call handOff = Call.post(Commit.of("mover", events.handOff(mover, 0, 0, 60)));

        Answer first = new Http(cluster.node(0)).ask(handOff);
        RequestId given = RequestId.parse(first.header(Headers.REQUEST_ID).orElseThrow());

        assertThat(new Http(cluster.node(1)).ask(handOff.under(given)).text()).isEqualTo(first.text());
    }
}
