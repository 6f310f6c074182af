package io.fedcat.server.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowLeaderDetectorTest {
    private static final Member A = Member.parse("a@127.0.0.1:1:2");
    private static final Member B = Member.parse("b@127.0.0.1:3:4");
    private static final Map<Member, Integer> IDLE = Map.of(A, 9, B, 3);
    private static final int NEEDED = SlowLeaderDetector.CHECKS_IN_A_ROW;

    private final SlowLeaderDetector detector = new SlowLeaderDetector();

    @Test
    void onlyALastingStrainHandsTheLeadToTheLeastStrained() {
        assertThat(successors(NEEDED - 1, 90, IDLE)).isEmpty();
        assertThat(successors(1, 40, IDLE)).isEmpty();
        assertThat(successors(NEEDED - 1, 90, IDLE)).isEmpty();
        assertThat(successors(1, 90, IDLE)).containsExactly(B);
    }

    @Test
    void aLeaderStaysUnlessAMajorityIsFarFaster() {
        assertThat(successors(100, 100, Map.of(A, 40, B, 40))).isEmpty();
        assertThat(successors(100, 100, Map.of(A, 90, B, 1))).isEmpty();
        assertThat(successors(100, 100, Map.of(B, 1))).isEmpty();
    }

    @Test
    void aVoterThatIsStrainedWheneverItLeadsHandsOverEverMoreRarely() {
        assertThat(successors(15 * NEEDED, 90, IDLE)).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"10, 0, 0", "50, 0, 80", "10, 7, 70"})
    void strainIsLatenessOrTimeSpentApplying(long tickMs, long applyingMs, int percent) {
        Strain strain = new Strain(0);
        int ticks = 1;
        while (!strain.tick(MILLISECONDS.toNanos(ticks * tickMs), MILLISECONDS.toNanos(ticks * applyingMs))) {
            ticks++;
        }

        assertThat(strain.percent()).isEqualTo(percent);
    }

    private List<Member> successors(int checks, int ownPercent, Map<Member, Integer> others) {
        return IntStream.range(0, checks)
                .boxed()
                .flatMap(check -> detector.check(true, ownPercent, others, 3).stream())
                .toList();
    }
}
