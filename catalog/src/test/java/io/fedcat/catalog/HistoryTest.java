package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.add;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.Limits;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.Publish;
import io.fedcat.model.report.History;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private final Fixture f = new Fixture();

    @Test
    void saysWhoChangedWhatUnderWhichToken() {
        Publish publish = f.publication("log", 2, 10);
        HandOff handOff = f.copy("log", 2, 7);
        f.tick(500);
        f.submit(Commit.of("ada", publish, handOff, f.alter(add("note")))).orThrow();

        assertThat(f.catalog.history(EVENTS, null, 1).entries())
                .containsExactly(new History.Entry(
                        2,
                        500,
                        "ada",
                        null,
                        List.of(
                                new History.Note("publish", publish.token(), "log lane 2 [0, 10)"),
                                new History.Note("hand_off", handOff.token(), "log lane 2 [0, 7) to files, 7 rows"),
                                new History.Note("alter", 0, "add note string"))));
    }

    @Test
    void pagesBothWaysPastCommitsToOtherTables() {
        for (int i = 1; i <= 4; i++) {
            f.save(Fixture.create(new TableName("other", "t" + i), 1));
            f.publish("log", 0, i);
        }

        assertPage(f.catalog.history(EVENTS, null, 2), 9, 7L, 9L);
        assertPage(f.catalog.history(EVENTS, 7L, 2), 6, 3L, 5L);
        assertPage(f.catalog.history(EVENTS, 4L, 5), 3, 1L, 3L);
        assertPage(f.catalog.history(EVENTS, Long.MIN_VALUE, 5), 0);
        assertPage(f.catalog.changesAfter(EVENTS, 0, 2), 4, 1L, 3L);
        assertPage(f.catalog.changesAfter(EVENTS, 4, 5), 9, 5L, 7L, 9L);
        assertThatThrownBy(() -> f.catalog.changesAfter(EVENTS, 10, 1)).hasMessageStartingWith("future_version");
    }

    @Test
    void aWatcherOfAnIdleTableIsNeverTooOld() {
        f.save(Fixture.create(TableName.parse("other.table"), 1));
        f.outwaitRetention();
        assertPage(f.catalog.changesAfter(EVENTS, 1, 10), 2);

        f.save(new DropTable(EVENTS, f.schemaId()));
        assertPage(f.catalog.changesAfter(EVENTS, 1, 10), 3, 3L);
        assertThatThrownBy(() -> f.catalog.changesAfter(EVENTS, 0, 10)).hasMessageStartingWith("below_horizon");
    }

    @Test
    void aWatcherCannotMissADropThatWasForgotten() {
        f.save(new DropTable(EVENTS, f.schemaId()));
        f.save(Fixture.create(TableName.parse("other.table"), 1));
        f.outwaitRetention();
        assertThatThrownBy(() -> f.catalog.history(EVENTS, null, 10)).hasMessageStartingWith("unknown_table");

        f.save(Fixture.create(EVENTS, 1));

        assertThatThrownBy(() -> f.catalog.changesAfter(EVENTS, 1, 10)).hasMessageStartingWith("below_horizon");
        assertPage(f.catalog.changesAfter(EVENTS, 2, 10), 4, 4L);
    }

    @Test
    void theHorizonFreesOldVersionsAndKeepsTheRest() {
        LongStream.rangeClosed(1, 5000).forEach(to -> f.publish("log", 0, to));
        int full = Snapshots.of(f.catalog).length;
        f.submit(new TakePin("backup", 4608L, "job", Limits.TTL_MS)).orThrow();

        f.outwaitRetention();

        assertThat(Snapshots.of(f.catalog).length).isLessThan(full / 10);
        assertThat(f.catalog
                        .cutAtPin("backup", List.of(EVENTS))
                        .table()
                        .source("log")
                        .lanes()
                        .end()
                        .get(0))
                .isEqualTo(4607);
        assertThat(f.catalog.history(EVENTS, null, 1000).entries()).hasSize(5001 - 4607);
    }

    @Test
    void tablesAreListedInPagesByName() {
        Stream.of("b.A", "a.z", "b.a", "c.a").forEach(name -> f.save(Fixture.create(TableName.parse(name), 1)));

        assertThat(listed(f.catalog.tables(null, null, 2))).isEqualTo("[a.z, b.A] and more");
        assertThat(listed(f.catalog.tables(null, TableName.parse("b.a"), 2))).isEqualTo("[c.a, tidewater.events]");
        assertThat(listed(f.catalog.tables("b", null, 2))).isEqualTo("[b.A, b.a]");
        assertThat(listed(f.catalog.tables("b", TableName.parse("b.A"), 2))).isEqualTo("[b.a]");
        assertThatThrownBy(() -> f.catalog.tables(null, null, 0)).hasMessageStartingWith("malformed");
    }

    private static String listed(TableList page) {
        return page.tables().stream().map(TableList.Entry::name).toList() + (page.more() ? " and more" : "");
    }

    private static void assertPage(History page, long through, Long... versions) {
        assertThat(page.entries()).extracting(History.Entry::version).containsExactly(versions);
        assertThat(page.through()).isEqualTo(through);
    }
}
