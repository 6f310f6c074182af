package io.fedcat.engines.rest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.PinnedCut;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The table changes once a second, so a version is also a time. */
class LagPinsTest {
    private static final long RETENTION_SECONDS = 600;

    private final AtomicLong second = new AtomicLong();
    private final LagPins pins =
            new LagPins(() -> Duration.ofSeconds(second.get()).toNanos());

    @Test
    void aFewPinsHoldEveryRecentVersionForAsLongAsAFreshCut() {
        Map<Long, Long> endsByVersion = new HashMap<>();
        for (long now = 0; now < 2 * RETENTION_SECONDS; now = second.incrementAndGet()) {
            long held = pins.oldestHeld(
                    cut(now), (version, ttl) -> completedFuture(endsByVersion.put(version, version + ttl.toSeconds())));

            assertThat(held).isLessThanOrEqualTo(Math.max(0, now - 3));
            assertThat(endsByVersion.get(held)).isGreaterThan(now + RETENTION_SECONDS);
        }
        assertThat(endsByVersion.values()).filteredOn(end -> end > second.get()).hasSizeLessThan(13);
    }

    @Test
    void aPinThatIsRefusedHoldsNothing() {
        assertThat(pins.oldestHeld(cut(5), (version, ttl) -> failedFuture(new IllegalStateException())))
                .isEqualTo(Long.MAX_VALUE);
    }

    private static PinnedCut cut(long version) {
        Table table = new Table(TableName.parse("a.b"), 1, version, new Schema(1, List.of()), List.of());
        return new PinnedCut(new Cut(version, 1000 * RETENTION_SECONDS, List.of(table)), 0);
    }
}
