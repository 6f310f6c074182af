package io.fedcat.server.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import org.junit.jupiter.api.Test;

class RevealPolicyTest {
    private static final int MANY_READS = 20;

    private long nanos;
    private final RevealPolicy revealPolicy = new RevealPolicy(entry(1), () -> nanos);

    @Test
    void withoutReadersNothingIsHeld() {
        revealPolicy.add(entry(2));

        assertThat(revealed()).isEqualTo(2);
    }

    @Test
    void anEntryIsHeldUntilEveryReadingFollowerHasIt() {
        revealPolicy.asked("b", 1, MANY_READS);
        revealPolicy.asked("c", 1, MANY_READS);
        revealPolicy.add(entry(2));
        revealPolicy.add(entry(3));
        revealPolicy.asked("b", 3, MANY_READS);
        assertThat(revealed()).isEqualTo(1);

        revealPolicy.asked("c", 2, MANY_READS);

        assertThat(revealed()).isEqualTo(2);
    }

    @Test
    void aWriterWaitsForItsOwnEntryAndNoLonger() throws InterruptedException {
        revealPolicy.asked("b", 1, MANY_READS);
        revealPolicy.add(entry(2));
        revealPolicy.add(entry(3));
        Thread writer = new Thread(() -> {
            try {
                revealPolicy.await(2);
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        });
        writer.start();
        writer.join(50);
        assertThat(writer.isAlive()).isTrue();

        revealPolicy.asked("b", 2, MANY_READS);

        writer.join(10_000);
        assertThat(writer.isAlive()).isFalse();
    }

    @Test
    void aFollowerThatStopsIsSoonForgotten() {
        revealPolicy.asked("b", 1, MANY_READS);
        revealPolicy.add(entry(2));

        nanos += MILLISECONDS.toNanos(5);

        assertThat(revealed()).isEqualTo(2);
    }

    @Test
    void aFollowerWithFewReadersIsNotWaitedFor() {
        for (int round = 0; round < 20; round++) {
            nanos += MILLISECONDS.toNanos(2);
            revealPolicy.asked("b", 1, 1);
        }

        revealPolicy.add(entry(2));

        assertThat(revealed()).isEqualTo(2);
    }

    @Test
    void aFollowerWithManyReadersInFewRoundsIsWaitedFor() {
        for (int round = 0; round < 100; round++) {
            nanos += MILLISECONDS.toNanos(4);
            revealPolicy.asked("b", 1, MANY_READS);
        }

        revealPolicy.add(entry(2));

        assertThat(revealed()).isEqualTo(1);
    }

    @Test
    void aSlowFollowerDelaysOneEntryAndNotTheNext() {
        revealPolicy.asked("b", 1, MANY_READS);
        revealPolicy.add(entry(2));
        for (int ms = 0; ms < 20; ms++) {
            assertThat(revealed()).isEqualTo(1);
            nanos += MILLISECONDS.toNanos(1);
            revealPolicy.asked("b", 1, MANY_READS);
        }
        assertThat(revealed()).isEqualTo(2);

        revealPolicy.add(entry(3));
        assertThat(revealed()).isEqualTo(3);

        nanos += MILLISECONDS.toNanos(1000);
        revealPolicy.asked("b", 3, MANY_READS);
        revealPolicy.add(entry(4));
        assertThat(revealed()).isEqualTo(3);
    }

    private long revealed() {
        return revealPolicy.revealed().index();
    }

    private static Applied entry(long index) {
        return new Applied(index, 0, Catalog.EMPTY);
    }
}
