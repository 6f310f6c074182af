package io.fedcat.server.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.model.access.Identity;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.TableName;
import io.fedcat.server.state.AttributedRequest;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.state.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BatcherTest {
    private static final Member SELF = Member.parse("a@127.0.0.1:1:2");

    /** What a change of schema weighs, which fills an entry. */
    private static final long HEAVY = 4 << 20;

    private final ReplicatedCatalog machine = new ReplicatedCatalog(SELF);
    private final List<CompletableFuture<List<Result>>> underWay = new CopyOnWriteArrayList<>();
    private final List<Runnable> appliers = new ArrayList<>();
    private final List<Long> counted = new ArrayList<>();

    private long gapNanos;

    @Test
    void evenAFullEntryWaitsForAVoterThatIsBehind() {
        machine.lead(1, List.of(SELF));
        gapNanos = TimeUnit.HOURS.toNanos(1);
        Batcher batcher = batcher(5);

        for (int table = 0; table < 1000; table++) {
            assertThat(batcher.submit(request("a.t" + table), 100)).isNotDone();
        }

        assertThat(underWay).hasSize(1);
    }

    @Test
    void heavyRequestsShareTheSyncOfASlowDisk() {
        machine.lead(1, List.of(SELF));
        submitHeavy(batcher(700), 10);
        assertThat(underWay).hasSize(10);
    }

    @Test
    void onFastDisksHeavyRequestsWaitInTheirLines() {
        machine.lead(1, List.of(SELF));
        submitHeavy(batcher(5), 6);
        assertThat(underWay).hasSize(2);
    }

    @Test
    void anAppliedEntryMakesRoomUntilTooManyWaitToBeRevealed() {
        machine.lead(1, List.of(SELF));
        submitHeavy(batcher(5), 6);
        appliers.get(0).run();
        assertThat(underWay).hasSize(3);

        for (int entry = 1; entry < appliers.size(); entry++) {
            appliers.get(entry).run();
        }
        assertThat(underWay).hasSize(4);

        underWay.get(0).completeExceptionally(Leadership.lost());
        assertThat(underWay).hasSize(5);
    }

    @Test
    void onlyARequestThatTakesAPlaceCountsAgainstTheHeap() {
        Batcher batcher = batcher(5);
        AttributedRequest resent = request("a.resent");
        assertThat(batcher.submit(resent, HEAVY)).as("before it leads").isCompletedExceptionally();
        assertThat(counted).isEmpty();

        machine.lead(1, List.of(SELF));
        submitHeavy(batcher, 2);
        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(batcher.submit(resent, HEAVY)).isNotDone();
        }
        assertThat(counted).hasSize(3);
    }

    @Test
    void aRetrySharesAnEntryThatIsUnderWayButNotOneThatHasEnded() {
        machine.lead(1, List.of(SELF));
        Batcher batcher = batcher(700);
        AttributedRequest resent = request("a.resent");
        assertThat(batcher.submit(resent, HEAVY)).isNotDone();
        CompletableFuture<Result> retry = batcher.submit(resent, HEAVY);
        assertThat(underWay).hasSize(1);

        underWay.get(0).completeExceptionally(Leadership.lost());
        assertThat(retry).isCompletedExceptionally();
        assertThat(batcher.submit(resent, HEAVY)).isNotDone();
        assertThat(underWay).hasSize(2);
    }

    @Test
    void aRequestThatWaitsForCompanyGoesAloneIfNoneComes() {
        machine.lead(1, List.of(SELF));
        Batcher batcher = batcher(5);
        for (int table = 0; table < 20; table++) {
            assertThat(batcher.submit(request("a.t" + table), 100)).isNotDone();
        }
        // The timer that ends the wait takes this lock too.
        synchronized (batcher) {
            appliers.get(0).run();
            appliers.get(1).run();
            assertThat(underWay).hasSize(3);
            assertThat(batcher.submit(request("a.last"), 100)).isNotDone();
        }

        await().until(() -> underWay.size() == 4);
    }

    private Batcher batcher(long syncMs) {
        return new Batcher(
                machine::leadership,
                (leadership, entry, parsed, onApplied) -> {
                    appliers.add(onApplied);
                    underWay.add(new CompletableFuture<>());
                    return underWay.get(underWay.size() - 1);
                },
                (request, bytes) -> counted.add(bytes),
                () -> syncMs,
                now -> gapNanos);
    }

    private static void submitHeavy(Batcher batcher, int count) {
        for (int table = 0; table < count; table++) {
            assertThat(batcher.submit(request("a.t" + table), HEAVY)).isNotDone();
        }
    }

    private static AttributedRequest request(String table) {
        AcquireClaim claim =
                new AcquireClaim(TableName.parse(table), "log", ClaimKind.WRITE, LaneSet.NONE, "w", 1, false);
        return new AttributedRequest(Identity.ANYONE, Submission.of(RequestId.random(0), claim));
    }
}
