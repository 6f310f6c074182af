package io.fedcat.workers.fold;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.workers.Sleep;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FoldPaceTest {
    private static final Edits ONE_DEAD = new Edits(1, 0, 0, List.of(new DeadFile("t1-a.dead", 1)));

    private final FoldPace pace = new FoldPace("files");

    @Test
    void aFewSmallHandOffsWaitForMoreAndAnEditDoesNot() {
        pace.noteDone(table(0, 1, Edits.NONE));
        Sleep idle = pace.sleep(table(0, 1, Edits.NONE)).orElseThrow();
        assertThat(idle.atMost()).isGreaterThan(Duration.ofDays(1));
        assertThat(idle.isEndedBy(table(1, 1, Edits.NONE))).isTrue();

        Sleep waiting = pace.sleep(table(1, 1, Edits.NONE)).orElseThrow();

        assertThat(waiting.atMost()).isBetween(Duration.ofHours(7), Duration.ofHours(8));
        assertThat(waiting.isEndedBy(table(7, 1, Edits.NONE))).isFalse();
        for (Table due : List.of(table(8, 1, Edits.NONE), table(1, 1_000_000, Edits.NONE), table(1, 1, ONE_DEAD))) {
            assertThat(waiting.isEndedBy(due)).isTrue();
            assertThat(pace.isDue(due)).isTrue();
        }
    }

    @Test
    void aNewPoolSpreadsItsFirstRoundsByTheNumberOfTables() {
        assertThat(pace.firstSleep(table(0, 1, ONE_DEAD), 10)).isEmpty();
        assertThat(pace.firstSleep(table(0, 1, ONE_DEAD), 100_000).orElseThrow().atMost())
                .isBetween(Duration.ofMinutes(5), Duration.ofMinutes(17));
        assertThat(pace.firstSleep(table(0, 1, Edits.NONE), 1_000_000)
                        .orElseThrow()
                        .atMost())
                .isGreaterThan(Duration.ofDays(2));
    }

    private static Table table(int manifests, long rowsEach, Edits edits) {
        FileBounds files = new FileBounds(
                new Snapshot(1, "t1-a.metadata.json", 1),
                IntStream.range(0, manifests)
                        .mapToObj(i -> new Manifest("t2-" + i + ".avro", rowsEach, 1))
                        .toList(),
                edits);
        LaneVector zero = LaneVector.zeros(1);
        return new Table(
                TableName.parse("port.loads"),
                1,
                1,
                new Schema(1, List.of()),
                List.of(
                        new Source("log", SourceKind.LOG, "/log", 0, List.of(), new LaneBounds(zero, zero, zero, null))
                                .moving(new MovePolicy("files", TimeSpan.parse("1m"), TimeSpan.parse("1h"))),
                        new Source("files", SourceKind.FILES, "/files", 0, List.of(), files)));
    }
}
