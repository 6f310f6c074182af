package io.fedcat.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CutThrottleTest {
    private static final long PROMPT = MILLISECONDS.toNanos(100);
    private static final long LATE = MILLISECONDS.toNanos(300);

    private final CutThrottle throttle = new CutThrottle(0);

    @Test
    void slowAnswersAloneShedNothing() {
        throttle.served(LATE, second(1));

        assertThat(throttle.sheds(LATE, second(2))).isFalse();
    }

    @Test
    void itLastsWhileAnswersAreLateAndEndsOnceTheyArePrompt() {
        throttle.start(0);
        for (int second = 1; second <= 60; second++) {
            // Nodes that are still overloaded say so again when the throttle has lasted as long as it may.
            if (second % 20 == 0) {
                throttle.start(second(second));
            }
            throttle.served(LATE, second(second));
            assertThat(throttle.sheds(PROMPT, second(second))).isFalse();
            assertThat(throttle.sheds(LATE, second(second)))
                    .as("at %s s", second)
                    .isTrue();
        }

        throttle.served(PROMPT, second(64));
        assertThat(throttle.sheds(LATE, second(66))).isFalse();
    }

    @Test
    void aLinkThatIsAlwaysLateDoesNotKeepItGoing() {
        throttle.start(0);
        for (int second = 1; second <= 19; second++) {
            throttle.served(LATE, second(second));
        }

        assertThat(throttle.sheds(LATE, second(19))).isTrue();
        assertThat(throttle.sheds(LATE, second(21))).isFalse();
    }

    private static long second(int second) {
        return SECONDS.toNanos(second);
    }
}
