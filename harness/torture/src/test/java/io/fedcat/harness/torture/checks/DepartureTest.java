package io.fedcat.harness.torture.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Departure;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Event.Stall;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.error.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** n1 gets SIGTERM at 2 s and is gone at 4 s. n2 and n3 serve, and n4 is an outsider. */
class DepartureTest {
    private final Story story = new Story();

    DepartureTest() {
        story.add(new Departure("n1", List.of("n2", "n3"), 1_000_000, 2_000_000, 4_000_000));
    }

    @ParameterizedTest
    @CsvSource({"'', 3500, 0", "n1, 2100, 0", "n2, 2500, 503"})
    void aCallThatItMadeFailIsReported(String node, long sentMs, int status) {
        fail(node, sentMs, status);

        assertThat(story.broken()).containsExactly(Promise.STOPS_GENTLY);
    }

    @ParameterizedTest
    @CsvSource({"'', 1500, 0", "n1, 3100, 0", "n1, 2100, 503", "n2, 3100, 503", "n4, 2500, 503"})
    void otherFailuresAreNotHeldAgainstIt(String node, long sentMs, int status) {
        fail(node, sentMs, status);

        assertThat(story.broken()).isEmpty();
    }

    @Test
    void nothingIsPromisedUnlessTheOthersRun() {
        story.add(new Stall("n3", 2_000_000, 2_600_000));
        fail("n2", 2500, 503);

        assertThat(story.broken()).isEmpty();
    }

    private void fail(String node, long sentMs, int status) {
        story.at(sentMs * 1000);
        story.add(new FailedRead(
                story.call(node, status), "/v1/cut", status == Call.NO_REPLY ? null : ErrorCode.UNAVAILABLE));
    }
}
