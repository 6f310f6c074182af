package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.IncrementalRetention;
import io.fedcat.model.retention.PinnedRows;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinnedRowsTest {
    private final Fixture f = new Fixture();
    private IncrementalRetention retained = IncrementalRetention.NONE;

    @Test
    void aCollectorKeepsTheEndsOfEachPinnedVersionThatItHasRead() {
        pin(f.publish("log", 0, 10));
        long unpinned = f.publish("log", 0, 20);
        pin(f.publish("log", 0, 30));
        f.publish("log", 0, 40);
        assertThat(firstLanesEnds(update())).containsExactly(10L, 30L);

        pin(unpinned);
        PinnedRows later = update();
        assertThat(firstLanesEnds(later)).containsExactly(10L, 30L);
        assertThat(later.areKnownUpTo(unpinned - 1)).isTrue();
        assertThat(later.areKnownUpTo(unpinned)).isFalse();

        retained = IncrementalRetention.NONE;
        assertThat(firstLanesEnds(update())).containsExactly(10L, 20L, 30L);
    }

    @Test
    void pinsThatAreTooManyToListAreNotTakenForNone() {
        for (int end = 1; end <= 20; end++) {
            pin(f.publish("log", 0, end));
            assertThat(update().areKnownUpTo(f.catalog.version())).isEqualTo(end <= 16);
        }
    }

    private void pin(long version) {
        f.submit(new TakePin("pin-" + version, version, "test", 60_000)).orThrow();
    }

    private PinnedRows update() {
        retained = retained.plus(f.catalog.retentionSince(EVENTS, retained.version()));
        return retained.pinned().orElseThrow();
    }

    private static List<Long> firstLanesEnds(PinnedRows pins) {
        return pins.oldest().stream()
                .flatMap(pin -> pin.ends().stream())
                .filter(end -> end.source().equals("log"))
                .map(end -> end.end().get(0))
                .toList();
    }
}
