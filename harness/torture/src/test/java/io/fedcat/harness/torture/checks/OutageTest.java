package io.fedcat.harness.torture.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Event;
import io.fedcat.harness.torture.history.Event.Elections;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Event.PeakSecond;
import io.fedcat.harness.torture.history.Event.Setup;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutageTest {
    private static final long SECOND = 1_000_000;
    private static final int KILLED_S = 60;
    private static final int RESTARTED_S = 90;

    private final List<Event> events = new ArrayList<>(List.of(
            new Setup(OutageCheck.SCENARIO, 1, 3, false, false),
            new FaultDealt(OutageCheck.FAULT, "", KILLED_S * SECOND, RESTARTED_S * SECOND, List.of())));

    @Test
    void theOutageAndTheTimeToRecoverAreExcused() {
        add(KILLED_S, 0, 9000);
        add(RESTARTED_S + 9, 0, 39_000);
        add(RESTARTED_S + 29, 990, 59_000);
        events.add(new Elections(3));

        assertThat(broken()).isEmpty();
    }

    @Test
    void aStallBeforeTheOutageIsReported() {
        IntStream.range(0, KILLED_S - 1).forEach(second -> add(second, 1000, 0));
        add(KILLED_S - 1, 1000, 5001);

        assertThat(broken()).containsExactly(Promise.COMMITS_FLOW);
    }

    @Test
    void cutsThatStillFailAfterTenSecondsAreReported() {
        add(RESTARTED_S + 10, 989, 0);

        assertThat(broken()).containsExactly(Promise.COMES_BACK);
    }

    @Test
    void writersThatAreStillBehindAfterThirtySecondsAreReported() {
        add(RESTARTED_S + 30, 1000, 5001);

        assertThat(broken()).containsExactly(Promise.COMES_BACK);
    }

    @Test
    void aFourthElectionIsReported() {
        events.add(new Elections(4));

        assertThat(broken()).containsExactly(Promise.COMES_BACK);
    }

    private void add(int second, long servedOfAThousand, long lagMs) {
        events.add(new PeakSecond(second * SECOND, 1000, servedOfAThousand, 0, lagMs, null));
    }

    private Set<Promise> broken() {
        add(RESTARTED_S + 40, 1000, 0);
        return Judge.judge(new Recording(events)).brokenPromises();
    }
}
