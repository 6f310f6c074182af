package io.fedcat.acceptance.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.local.LocalNode;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RenewClaims;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Assertions that many tests share. */
public final class Checks {
    /** How long to wait for what must happen. It is no promise of speed, so a busy machine gets plenty. */
    public static final Duration PATIENCE = Duration.ofSeconds(90);

    /** How long to watch for what must not happen: ten election timeouts. */
    private static final Duration VIGIL = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(20);

    private Checks() {}

    public static ConditionFactory eventually(String what) {
        return Awaitility.await(what)
                .atMost(PATIENCE)
                .pollDelay(Duration.ZERO)
                .pollInterval(POLL)
                .pollInSameThread()
                .dontCatchUncaughtExceptions();
    }

    /** Repeats a check for a while. One failure fails the test. */
    public static void throughout(Runnable check) {
        long start = System.nanoTime();
        do {
            check.run();
            LockSupport.parkNanos(POLL.toNanos());
        } while (System.nanoTime() - start < VIGIL.toNanos());
    }

    public static void assertRefused(Outcome<?> outcome, ErrorCode code) {
        assertThat(outcome).isInstanceOfSatisfying(Outcome.Refused.class, refused -> {
            assertThat(refused.code()).as(refused.message()).isEqualTo(code);
            assertThat(refused.message()).contains("expected", "found");
        });
    }

    public static void assertFails(CompletableFuture<?> call, ErrorCode code) {
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOfSatisfying(
                        CatalogException.class,
                        e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
    }

    /** Waits until these nodes answer at all, then watches them answer 503 to reads and writes alike. */
    public static void assertServesNothing(LocalNode... nodes) {
        List<Http> apis = Stream.of(nodes).map(Http::new).toList();
        for (LocalNode node : nodes) {
            eventually(node + " answers").until(() -> node.status().isPresent());
        }
        throughout(() -> apis.stream()
                .flatMap(api -> Stream.of(
                        api.send(Call.get("/v1/cut?table=" + Events.NAME)),
                        api.send(Call.get("/v1/clock")),
                        api.send(Call.get("/readyz")),
                        api.send(Call.post(new RenewClaims(List.of(Long.MAX_VALUE))))))
                .toList()
                .forEach(answer -> assertThat(answer.join().status())
                        .as("%s", answer.join())
                        .isEqualTo(503)));
    }
}
