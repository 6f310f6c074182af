package io.fedcat.harness.torture.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.faults.Releases;
import io.fedcat.harness.torture.history.Amendment;
import io.fedcat.harness.torture.history.Event.ClockRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Clock;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Receipt;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExcusesTest {
    @ParameterizedTest
    @CsvSource({"false, true, true", "false, false, false", "true, true, false"})
    void aNoticeMayBeDemandedOnlyForAReusedKeyOnSomebodyElsesCluster(
            boolean ownCluster, boolean reused, boolean excused) {
        Story story = new Story(ownCluster);
        if (reused) {
            story.commit(2, Story.addColumn(1));
            story.commit(3, new Alter(Story.TABLE, 2, List.of(new SchemaEdit.Drop("a"))));
        }
        story.refused(Commit.of("editor", Story.addColumn(reused ? 3 : 1)), ErrorCode.NOTICE_NEEDED);

        assertThat(story.broken().contains(Promise.NO_NEEDLESS_REFUSAL)).isEqualTo(!excused);
    }

    @ParameterizedTest
    @CsvSource({"11, 9, true", "11, 8, false", "11, 10, false", "12, 9, false"})
    void onlyAWorkerOfLevel11MayBeRefusedAndOnlyForJustTheDeletedRows(int earlierLevel, long rows, boolean excused) {
        Story story = new Story();
        story.add(new ClockRead(story.call(), new Clock(1, 0, 0, Story.PIN_MS, FormatLevel.of(earlierLevel))));
        story.commit(2, Story.publish(Tables.ROWS, 1, 0, 10));
        Correct delete = new Correct(Story.TABLE, Tables.ROWS, 1, 1, 0, 10, 1, List.of(4L), 0, 0);
        story.saved(Commit.of(new Amendment(4, null).author(), delete), new Receipt.Committed(3));
        Destination files = new Destination.ToFiles(Tables.FILES, "manifest", rows);
        HandOff handOff = new HandOff(Story.TABLE, Tables.ROWS, 2, 1, List.of(new LaneRange(0, 0, 10, 2)), files);
        story.refused(Commit.of(Releases.EARLIER_WORKER, handOff), ErrorCode.MALFORMED);

        assertThat(story.broken().contains(Promise.NO_NEEDLESS_REFUSAL)).isEqualTo(!excused);
    }
}
