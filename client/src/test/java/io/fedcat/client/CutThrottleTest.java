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
        for (int second = 1; second <= 10; second++) {
            throttle.served(LATE, second(second));
        }
        assertThat(throttle.sheds(PROMPT, second(10))).isFalse();
        assertThat(throttle.sheds(LATE, second(10))).isTrue();

        throttle.served(PROMPT, second(14));
        assertThat(throttle.sheds(LATE, second(16))).isFalse();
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
