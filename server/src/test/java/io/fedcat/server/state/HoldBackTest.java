package io.fedcat.server.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import org.junit.jupiter.api.Test;

class HoldBackTest {
    private static final int MANY_READS = 20;

    private long nanos;
    private final HoldBack holdBack = new HoldBack(entry(1), () -> nanos);

    @Test
    void withoutReadersNothingIsHeld() {
        holdBack.add(entry(2));

        assertThat(revealed()).isEqualTo(2);
    }

    @Test
    void anEntryIsHeldUntilEveryReadingFollowerHasIt() {
        holdBack.asked("b", 1, MANY_READS);
        holdBack.asked("c", 1, MANY_READS);
        holdBack.add(entry(2));
        holdBack.add(entry(3));
        holdBack.asked("b", 3, MANY_READS);
        assertThat(revealed()).isEqualTo(1);

        holdBack.asked("c", 2, MANY_READS);

        assertThat(revealed()).isEqualTo(2);
    }

    @Test
    void aWriterWaitsForItsOwnEntryAndNoLonger() throws InterruptedException {
        holdBack.asked("b", 1, MANY_READS);
        holdBack.add(entry(2));
        holdBack.add(entry(3));
        Thread writer = new Thread(() -> {
            try {
                holdBack.await(2);
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        });
        writer.start();
        writer.join(50);
        assertThat(writer.isAlive()).isTrue();

        holdBack.asked("b", 2, MANY_READS);

        writer.join(10_000);
        assertThat(writer.isAlive()).isFalse();
    }

    @Test
    void aFollowerThatStopsIsSoonForgotten() {
        holdBack.asked("b", 1, MANY_READS);
        holdBack.add(entry(2));

        nanos += MILLISECONDS.toNanos(5);

        assertThat(revealed()).isEqualTo(2);
    }

    @Test
    void aFollowerWithFewReadersIsNotWaitedFor() {
        for (int round = 0; round < 20; round++) {
            nanos += MILLISECONDS.toNanos(2);
            holdBack.asked("b", 1, 1);
        }

        holdBack.add(entry(2));

        assertThat(revealed()).isEqualTo(2);
    }

    @Test
    void aFollowerWithManyReadersInFewRoundsIsWaitedFor() {
        for (int round = 0; round < 100; round++) {
            nanos += MILLISECONDS.toNanos(4);
            holdBack.asked("b", 1, MANY_READS);
        }

        holdBack.add(entry(2));

        assertThat(revealed()).isEqualTo(1);
    }

    @Test
    void aSlowFollowerDelaysOneEntryAndNotTheNext() {
        holdBack.asked("b", 1, MANY_READS);
        holdBack.add(entry(2));
        for (int ms = 0; ms < 20; ms++) {
            assertThat(revealed()).isEqualTo(1);
            nanos += MILLISECONDS.toNanos(1);
            holdBack.asked("b", 1, MANY_READS);
        }
        assertThat(revealed()).isEqualTo(2);

        holdBack.add(entry(3));
        assertThat(revealed()).isEqualTo(3);

        nanos += MILLISECONDS.toNanos(1000);
        holdBack.asked("b", 3, MANY_READS);
        holdBack.add(entry(4));
        assertThat(revealed()).isEqualTo(3);
    }

    private long revealed() {
        return holdBack.revealed().index();
    }

    private static Applied entry(long index) {
        return new Applied(index, 0, Catalog.EMPTY);
    }
}
