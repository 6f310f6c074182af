package io.fedcat.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import io.fedcat.model.table.TableName;
import io.fedcat.server.runtime.OldHeap;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeapLimiterTest {
    private static final long HEAP = 1000;
    private static final AcquireClaim CLAIM =
            new AcquireClaim(TableName.parse("a.b"), "log", ClaimKind.WRITE, LaneSet.NONE, "w", 1, false);

    @Test
    void aFullOldGenerationTurnsRequestsAwayButAFullEdenDoesNot() {
        assertThatCode(() -> admitWith(pool("G1 Eden Space", 850, 0), pool("G1 Old Gen", 100, 100)))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> admitWith(pool("G1 Eden Space", 0, 0), pool("G1 Old Gen", 950, 100)))
                .isInstanceOf(CatalogException.class);
    }

    @Test
    void withoutAnEdenOnlyWhatOutlivedTheLastCollectionCounts() {
        assertThatCode(() -> admitWith(pool("Shenandoah", 980, 300))).doesNotThrowAnyException();
        assertThatThrownBy(() -> admitWith(pool("Shenandoah", 980, 950))).isInstanceOf(CatalogException.class);
    }

    /** It reports all that was allocated during a cycle as having outlived that cycle. */
    @Test
    void theYoungGenerationOfZgcDoesNotCount() {
        assertThatCode(() -> admitWith(pool("ZGC Young Generation", 850, 850), pool("ZGC Old Generation", 100, 100)))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> admitWith(pool("ZGC Young Generation", 0, 0), pool("ZGC Old Generation", 950, 100)))
                .isInstanceOf(CatalogException.class);
    }

    @Test
    void commitsThatOnlyMoveBoundsGoOnUntilTheHeapIsNearlyFull() {
        Commit publish = Commit.of("w", new Publish(CLAIM.table(), "log", 1, 0, List.of(LaneRange.of(0, 0, 1))));

        assertThatCode(() -> admit(publish, pool("G1 Eden Space", 0, 0), pool("G1 Old Gen", 800, 100)))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> admit(publish, pool("G1 Eden Space", 0, 0), pool("G1 Old Gen", 950, 100)))
                .isInstanceOf(CatalogException.class);
    }

    @Test
    void aLongMarkingIsFollowedByTimeToFreeWhatItFound() {
        AtomicLong seconds = new AtomicLong();
        List<Long> markingsAt = new ArrayList<>();
        HeapLimiter limiter = new HeapLimiter(
                new OldHeap(List.of(pool("G1 Eden Space", 0, 0), pool("G1 Old Gen", 950, 100))),
                () -> markingsAt.add(seconds.getAndAdd(7)),
                () -> TimeUnit.SECONDS.toNanos(seconds.get()));

        for (; seconds.get() < 80; seconds.incrementAndGet()) {
            limiter.check();
        }

        assertThat(markingsAt).containsExactly(0L, 35L, 70L);
    }

    private static void admitWith(MemoryPoolMXBean... pools) {
        admit(CLAIM, pools);
    }

    private static void admit(Request<?> request, MemoryPoolMXBean... pools) {
        HeapLimiter limiter = new HeapLimiter(new OldHeap(List.of(pools)));
        limiter.check();
        limiter.requireRoom(request);
    }

    private static MemoryPoolMXBean pool(String name, long used, long usedAfterCollection) {
        InvocationHandler answers = (pool, method, arguments) -> switch (method.getName()) {
            case "getName" -> name;
            case "getType" -> MemoryType.HEAP;
            case "getUsage" -> new MemoryUsage(0, used, HEAP, HEAP);
            case "getCollectionUsage" -> new MemoryUsage(0, usedAfterCollection, HEAP, HEAP);
            default -> throw new UnsupportedOperationException(method.getName());
        };
        return (MemoryPoolMXBean) Proxy.newProxyInstance(
                HeapLimiterTest.class.getClassLoader(), new Class<?>[] {MemoryPoolMXBean.class}, answers);
    }
}
