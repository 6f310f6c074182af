package io.fedcat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.transport.HeldCalls;
import io.fedcat.client.transport.Tasks;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A writer neither starves nor loses its claim because answers come late. */
@ExtendWith(WarmClient.class)
class BusyCatalogTest {
    private static final int MOVERS_WINDOW = 256;
    private static final long TTL_MS = 600_000;
    private static final long GRANTED_AT_MS = 1_000_000;
    private static final TableName TABLE = TableName.parse("shop.orders");
    private static final AcquireClaim ACQUIRE =
            new AcquireClaim(TABLE, "log", ClaimKind.MOVE, LaneSet.NONE, "mover", TTL_MS, false);
    private static final Claim CLAIM =
            new Claim(7, TABLE, "log", ClaimKind.MOVE, LaneSet.first(1), "mover", TTL_MS, GRANTED_AT_MS + TTL_MS, null);

    private record Timer(long delayMs, Runnable task) {}

    private final Queue<Timer> timers = new ArrayDeque<>();
    private final HeldCalls catalog = new HeldCalls();
    private final Writer writer = new Writer(catalog);
    private final ClaimKeeper keeper = new ClaimKeeper(
            new Tasks() {
                @Override
                public void execute(CompletableFuture<?> result, Runnable task) {
                    task.run();
                }

                @Override
                public Future<?> after(long delay, TimeUnit unit, Runnable task) {
                    timers.add(new Timer(unit.toMillis(delay), task));
                    return new CompletableFuture<>();
                }
            },
            writer);

    @Test
    void aRequestThatIsTriedAgainKeepsItsPlace() {
        RequestId oldest = RequestId.random(1);
        var first = writer.submit(oldest, ACQUIRE, true);
        crowd(2);
        catalog.next().timeOut();
        assertThat(first.join()).isInstanceOf(Outcome.Unknown.class);

        var unused = writer.submit(oldest, ACQUIRE, false);
        catalog.next().timeOut();

        assertThat(catalog.underWay()).contains(oldest);
    }

    @Test
    void olderRequestsKeepNoCallerBeyondItsTimeout() {
        crowd(1);
        var young = writer.submit(RequestId.random(2), ACQUIRE, true);
        catalog.useUpTheTimeOfCallsSoFar();
        crowd(1);

        catalog.next().timeOut();

        assertThat(young).isCompletedWithValueMatching(Outcome.Unknown.class::isInstance);
    }

    @Test
    void theWaitForTheClockCountsTowardsAWritesTimeout() {
        var write = writer.submit(ACQUIRE);
        catalog.useUpTheTimeOfCallsSoFar();

        catalog.tellTheTime(GRANTED_AT_MS);

        assertThat(write).isCompletedWithValueMatching(Outcome.Unknown.class::isInstance);
    }

    @Test
    void aWaitingWriteEndsAtItsTimeoutThoughLaterRetriesFillTheWindow() throws IOException, InterruptedException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                FedcatClient client =
                        FedcatClient.connect(ClientOptions.parse("http://127.0.0.1:" + silent.getLocalPort())
                                .withTimeout(Duration.ofSeconds(6)))) {
            Supplier<List<? extends Future<?>>> retries =
                    () -> Stream.generate(() -> client.submit(RequestId.random(1), ACQUIRE))
                            .limit(MOVERS_WINDOW)
                            .toList();
            var unused = retries.get();
            Thread.sleep(2000);
            var young = client.submit(RequestId.random(2), ACQUIRE);
            Thread.sleep(3500);
            List<? extends Future<?>> later = retries.get();

            assertThat(young.join()).isInstanceOf(Outcome.Unknown.class);
            // Long enough for the call that made room for it to end, if it waited for one.
            Thread.sleep(200);
            assertThat(later.get(0).isDone())
                    .as("a call has timed out that began seconds later")
                    .isFalse();
        }
    }

    @Test
    void aClaimWhoseGrantWasHeardLateIsRenewedAtOnce() {
        keepGrantHeardAt(GRANTED_AT_MS + TTL_MS * 3 / 4);

        assertThat(msUntilRenewal()).isLessThan(TTL_MS / 20);
    }

    @Test
    void aSlowRenewalIsFollowedAtOnceAndAPromptOneAfterAThirdOfTheLifetime() {
        keepGrantHeardAt(GRANTED_AT_MS);
        assertThat(msUntilRenewal()).isBetween(TTL_MS / 5, TTL_MS * 2 / 5);

        catalog.next().save(new Receipt.Renewed(List.of()), GRANTED_AT_MS + TTL_MS / 2);
        assertThat(msUntilRenewal()).isLessThan(TTL_MS / 20);

        catalog.next().save(new Receipt.Renewed(List.of()), GRANTED_AT_MS + TTL_MS / 2);
        assertThat(msUntilRenewal()).isBetween(TTL_MS / 5, TTL_MS * 2 / 5);
    }

    @Test
    void aRenewalIsSentWhileReadsGetNoAnswer() throws InterruptedException {
        keepGrantHeardAt(GRANTED_AT_MS);
        while (writer.newId().isDone()) {
            Thread.sleep(50);
        }

        var unused = msUntilRenewal();

        assertThat(catalog.underWay()).hasSize(1);
    }

    private void crowd(long bornMs) {
        for (int i = 0; i < 2000; i++) {
            var unused = writer.submit(RequestId.random(bornMs), ACQUIRE, true);
        }
    }

    private void keepGrantHeardAt(long clockMs) {
        var grant = writer.submit(RequestId.random(GRANTED_AT_MS), ACQUIRE, false);
        catalog.next().save(new Receipt.Granted(CLAIM), clockMs);
        keeper.keep(grant.join().orThrow().claim());
    }

    private long msUntilRenewal() {
        long waitedMs = 0;
        for (Timer timer = timers.poll(); timer != null; timer = timers.poll()) {
            waitedMs += timer.delayMs;
            timer.task.run();
        }
        return waitedMs;
    }
}
