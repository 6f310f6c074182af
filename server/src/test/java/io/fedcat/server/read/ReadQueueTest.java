package io.fedcat.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogView;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReadQueueTest {
    private static final int READS = 3000;
    private static final int MAX_BYTES = 1000;

    /** The loop's timers stand still, so that no read runs out of patience, however slow the machine. */
    private final MockTicker timers = Ticker.newMockTicker();

    private final EventLoop loop = new DefaultEventLoop() {
        @Override
        public Ticker ticker() {
            return timers;
        }
    };
    private final EventLoop peerLoop = new DefaultEventLoop();
    private final ReplicatedCatalog machine = new ReplicatedCatalog(Member.parse("a@localhost:1:2"));
    private final ReadQueue readQueue = new ReadQueue(
            loop,
            new ReadBarrier(
                    peerLoop,
                    (troubled, reads) -> CompletableFuture.supplyAsync(() -> Checkpoint.NONE, peerLoop),
                    machine),
            MAX_BYTES);
    private final AtomicInteger served = new AtomicInteger();

    @AfterEach
    void stop() {
        peerLoop.shutdownGracefully(0, 1, MILLISECONDS);
        loop.shutdownGracefully(0, 1, MILLISECONDS);
        await().until(() -> {
            timers.advanceMillis(2);
            return loop.isTerminated();
        });
    }

    /** Each read takes a millisecond, and thousands come at once. */
    @Test
    void otherWorkPassesALongQueueOfReadsAndNewReadsAreRefusedUntilItIsGone() throws Exception {
        CompletableFuture<Integer> servedBeforeOtherWork = new CompletableFuture<>();
        CompletableFuture<Boolean> refusedOnTheWay = new CompletableFuture<>();
        CompletableFuture<Void> gone = new CompletableFuture<>();
        forOneRound(() -> {
            enter(catalog -> loop.execute(() -> servedBeforeOtherWork.complete(served.get())));
            for (int i = 0; i < READS; i++) {
                enter(catalog -> {
                    LockSupport.parkNanos(MILLISECONDS.toNanos(1));
                    if (served.incrementAndGet() == READS / 3) {
                        loop.execute(() -> refusedOnTheWay.complete(isRefusedAtOnce()));
                    }
                });
            }
            enter(catalog -> gone.complete(null));
        });
        gone.get();

        assertThat(servedBeforeOtherWork.get()).isLessThan(100);
        assertThat(refusedOnTheWay.get()).isTrue();
        assertThat(served).hasValue(READS);
        assertThat(loop.submit(this::isRefusedAtOnce).get()).isFalse();
    }

    @Test
    void aPauseInTheMiddleOfASliceIsNotOverload() throws Exception {
        CompletableFuture<Boolean> refusedAfterPause = new CompletableFuture<>();
        forOneRound(() -> {
            enter(catalog -> {
                await().pollDelay(600, MILLISECONDS).until(() -> true);
                loop.execute(() -> refusedAfterPause.complete(isRefusedAtOnce()));
            });
            for (int i = 0; i < READS; i++) {
                enter(catalog -> {});
            }
        });

        assertThat(refusedAfterPause.get()).isFalse();
    }

    @Test
    void aReadThatAPauseHeldUpUntilItsTimeRanOutIsNotToldOfOverload() throws Exception {
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        forOneRound(() -> {
            enter(catalog -> {
                await().pollDelay(ReadBarrier.PATIENCE_NANOS, NANOSECONDS).until(() -> true);
                timers.advanceMillis(1000);
            });
            readQueue.enter("mallory", 0, catalog -> failure.cancel(false), failure::complete);
        });

        assertThat(((CatalogException) failure.get()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aPrincipalWhoseReadsHoldAllTheMemoryIsRefusedAndAnotherIsNot() throws Exception {
        CompletableFuture<Object> mallorysSecond = new CompletableFuture<>();
        CompletableFuture<Object> anas = new CompletableFuture<>();
        forOneRound(() -> {
            readQueue.enter("mallory", MAX_BYTES + 1, catalog -> {}, failure -> {});
            readQueue.enter("mallory", 1, mallorysSecond::complete, mallorysSecond::complete);
            readQueue.enter("ana", 1, anas::complete, anas::complete);
        });

        assertThat(mallorysSecond.get()).isInstanceOf(CatalogException.class);
        assertThat(anas.get()).isInstanceOf(Catalog.class);
    }

    @Test
    void aCostlyReadLetsAnotherPrincipalPassBetweenItsStepsButNotItsOwnLaterReads() throws Exception {
        List<String> order = new ArrayList<>();
        CompletableFuture<List<String>> done = new CompletableFuture<>();
        forOneRound(() -> {
            readQueue.enter("mallory", 0, new Read() {
                private int steps;

                @Override
                public boolean step(CatalogView fresh) {
                    await().pollDelay(ReadQueue.LONG_TURN_NANOS, NANOSECONDS).until(() -> true);
                    order.add("step " + ++steps);
                    return steps == 3;
                }

                @Override
                public void fail(Throwable failure) {
                    done.completeExceptionally(failure);
                }
            });
            readQueue.enter("mallory", 0, catalog -> done.complete(List.copyOf(order)), done::completeExceptionally);
            readQueue.enter("ana", 0, catalog -> order.add("ana"), done::completeExceptionally);
        });

        assertThat(done.get()).containsExactly("step 1", "ana", "step 2", "step 3");
    }

    /** The peer loop waits until all have entered. */
    @Test
    void withoutSecurityAWritePassesALongQueueOfCutsToo() throws Exception {
        CompletableFuture<Integer> servedBeforeWrite = new CompletableFuture<>();
        forOneRound(() -> {
            for (int i = 0; i < 100; i++) {
                readQueue.enter(
                        Identity.ANYONE.principal(),
                        0,
                        catalog -> {
                            LockSupport.parkNanos(MILLISECONDS.toNanos(1));
                            served.incrementAndGet();
                        },
                        failure -> {});
            }
            readQueue.enterWrite(Read.of(
                    catalog -> servedBeforeWrite.complete(served.get()), servedBeforeWrite::completeExceptionally));
        });

        assertThat(servedBeforeWrite.get()).isLessThan(50);
    }

    private void forOneRound(Runnable entering) throws Exception {
        peerLoop.submit(() -> loop.submit(entering).get()).get();
    }

    private void enter(Consumer<CatalogView> read) {
        readQueue.enter("mallory", 0, read, failure -> {});
    }

    private boolean isRefusedAtOnce() {
        try {
            readQueue.requireRoom("mallory");
            return false;
        } catch (CatalogException e) {
            return e.code() == ErrorCode.OVERLOADED && e.problem().retryAfterMs() > 0;
        }
    }
}
