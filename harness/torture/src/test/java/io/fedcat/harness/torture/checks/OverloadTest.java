package io.fedcat.harness.torture.checks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Event.Stall;
import io.fedcat.harness.torture.history.Event.Write;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadTest {
    private final Story story = new Story();

    @Test
    void overloadUnderTheUsualLoadIsReported() {
        turnAway(story.call("n1", 503));

        assertThat(story.broken()).containsExactly(Promise.NO_NEEDLESS_OVERLOAD);
    }

    @Test
    void aCrowdExcusesOverloadOnlyForAWhile() {
        turnAway(new Call(Call.CROWD, "n1", story.now(), story.now() + 1, 503));
        story.waitMs(1000);
        turnAway(story.call("n1", 503));
        assertThat(story.broken()).isEmpty();

        story.waitMs(20_000);
        turnAway(story.call("n1", 503));
        assertThat(story.broken()).containsExactly(Promise.NO_NEEDLESS_OVERLOAD);
    }

    @Test
    void aCrowdExcusesOnlyTheNodeThatItFloods() {
        turnAway(new Call(Call.CROWD, "n1", story.now(), story.now() + 1, 503));
        story.waitMs(1000);
        turnAway(story.call("n2", 503));

        assertThat(story.broken()).containsExactly(Promise.NO_NEEDLESS_OVERLOAD);
    }

    @Test
    void aStallExcusesOnlyTheNodeThatStalled() {
        story.add(new Stall("n1", 0, story.now() + 1));
        turnAway(story.call("n1", 503));
        assertThat(story.broken()).isEmpty();

        turnAway(story.call("n2", 503));
        assertThat(story.broken()).containsExactly(Promise.NO_NEEDLESS_OVERLOAD);
    }

    @ParameterizedTest
    @CsvSource({
        "hung-disk, true",
        "hung-leader, true",
        "slow-disks, false",
        "hung-disk kill, false",
        "hung-disk kill-worker, true",
        "slow-disk lost-replies kill-replicas, true",
        "kill freeze, true"
    })
    void onlySlowDisksThatEveryMajorityNeedsExcuseTurningAWriteAway(String kinds, boolean reported) {
        Stream.of(kinds.split(" ")).forEach(kind -> story.add(new FaultDealt(kind, "", 0, 9_000_000, List.of())));
        Commit commit = Commit.of("test", Story.addColumn(1));
        story.add(new Write(
                story.call("n1", 503),
                RequestId.random(0),
                RequestKind.COMMIT,
                new String(Json.write(commit), UTF_8),
                null,
                ErrorCode.OVERLOADED));

        assertThat(story.broken().contains(Promise.NO_NEEDLESS_OVERLOAD)).isEqualTo(reported);
    }

    private void turnAway(Call call) {
        story.add(new FailedRead(call, "/v1/cut", ErrorCode.OVERLOADED));
    }
}
