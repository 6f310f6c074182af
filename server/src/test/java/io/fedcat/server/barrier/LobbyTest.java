package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.server.state.Machine;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LobbyTest {
    private static final int READS = 3000;

    private final EventLoop loop = new DefaultEventLoop();
    private final Machine machine = new Machine(Member.parse("a@localhost:1:2"), System::nanoTime);
    private final Lobby lobby = new Lobby(
            loop, new Barrier(loop, (troubled, reads) -> CompletableFuture.supplyAsync(() -> 0L, loop), machine));
    private final AtomicInteger served = new AtomicInteger();
    private final AtomicInteger refused = new AtomicInteger();

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 1, MILLISECONDS);
    }

    /** Each read takes a millisecond, and thousands come at once. */
    @Test
    void otherWorkPassesALongQueueOfReadsAndNewReadsAreRefusedUntilItIsGone() throws Exception {
        CompletableFuture<Integer> servedBeforeOtherWork = new CompletableFuture<>();
        loop.execute(() -> {
            enter(catalog -> loop.execute(() -> servedBeforeOtherWork.complete(served.get())));
            for (int i = 0; i < READS; i++) {
                enter(catalog -> {
                    LockSupport.parkNanos(MILLISECONDS.toNanos(1));
                    served.incrementAndGet();
                });
            }
        });
        assertThat(servedBeforeOtherWork.get()).isLessThan(100);

        await().until(() -> loop.submit(this::isRefusedAtOnce).get());
        await().until(() -> served.get() + refused.get() >= READS);
        await().until(() -> !loop.submit(this::isRefusedAtOnce).get());
    }

    @Test
    void aPauseInTheMiddleOfASliceIsNotOverload() throws Exception {
        CompletableFuture<Boolean> refusedAfterPause = new CompletableFuture<>();
        loop.execute(() -> {
            enter(catalog -> {
                await().pollDelay(600, MILLISECONDS).until(() -> true);
                loop.execute(() -> refusedAfterPause.complete(isRefusedAtOnce()));
            });
            enter(catalog -> {});
        });

        assertThat(refusedAfterPause.get()).isFalse();
    }

    private void enter(Consumer<Catalog> read) {
        lobby.enter(read, failure -> refused.incrementAndGet());
    }

    private boolean isRefusedAtOnce() {
        CompletableFuture<ErrorCode> code = new CompletableFuture<>();
        lobby.enter(catalog -> {}, failure -> code.complete(Problem.of(failure).code()));
        return code.getNow(null) == ErrorCode.OVERLOADED;
    }
}
