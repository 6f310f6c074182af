package io.fedcat.harness.torture.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Event.CacheHarmed;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Event.SnapshotLoaded;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Route;
import io.fedcat.harness.torture.history.Tally;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Histories of the cache and the fronts that must be reported, each beside one that must not be. */
class CacheAndFrontsTest {
    private final Story story = new Story();
    private final List<Column> first = story.table(1, 0, 0).schema().columns();
    private final List<Column> second = new ArrayList<>(first);

    CacheAndFrontsTest() {
        second.add(new Column(3, "a", ColumnType.parse("int"), false));
    }

    @Test
    void aSnapshotLacksASavedCommit() {
        load(null, 1, first);
        story.commit(2, Story.addColumn(1));
        load(1L, 1, first);
        assertThat(story.broken()).isEmpty();
        load(null, 1, first);
        assertThat(story.broken()).containsExactly(Promise.CUT_INCLUDES_SAVED);
    }

    @Test
    void oneFrontIsBehindAnotherWhileTheCommitIsStillUnacknowledged() {
        long before = story.now();
        story.waitMs(10);
        story.slowCommit(before, 2, Story.addColumn(1));
        story.at(before);
        load(null, 2, second);
        assertThat(story.broken()).isEmpty();
        load(null, 1, first);
        assertThat(story.broken()).containsExactly(Promise.CUTS_IN_ORDER);
    }

    @Test
    void aSnapshotHasTheSchemaOfAnotherVersion() {
        story.commit(2, Story.addColumn(1));
        load(null, 2, first);
        assertThat(story.broken()).containsExactly(Promise.ONE_SCHEMA);
    }

    @Test
    void aNamedVersionGivesALaterSnapshot() {
        story.commit(2, Story.addColumn(1));
        load(1L, 2, second);
        assertThat(story.broken()).containsExactly(Promise.NAMED_PINS);
    }

    @Test
    void aScanThroughTheCacheMayFailOnlyOnHarmThatWasDoneWhileItRan() {
        long began = story.now();
        harm("one.parquet");
        fail(Route.Kind.CACHE, began, "one.parquet");
        assertThat(story.broken()).isEmpty();
        fail(Route.Kind.CACHE, story.now(), "one.parquet");
        assertThat(story.broken()).containsExactly(Promise.DATA_IS_KEPT);
    }

    @Test
    void aFrontMustStopListingAFileThatIsGone() {
        harm("one.parquet");
        story.waitMs(20_000);
        fail(Route.Kind.FRONT, story.now(), "one.parquet");
        assertThat(story.broken()).isEmpty();
        story.waitMs(10_000);
        fail(Route.Kind.FRONT, story.now(), "one.parquet");
        assertThat(story.broken()).containsExactly(Promise.DATA_IS_KEPT);
    }

    @Test
    void onlyADeletionExcusesAFrontThatCouldNotWrite() {
        story.add(new CacheHarmed(story.now(), story.now(), List.of("one.parquet"), true));
        failToWrite();
        assertThat(story.broken()).isEmpty();
        story.waitMs(10_000);
        harm("one.parquet");
        failToWrite();
        assertThat(story.broken()).containsExactly(Promise.DATA_IS_KEPT);
    }

    @Test
    void harmExcusesNeitherAnotherFileNorAWrongRow() {
        long began = story.now();
        harm("one.parquet");
        fail(Route.Kind.FRONT, began, "other.parquet");
        Map<Integer, Tally> oneRow = Map.of(0, new Tally(1, List.of(7L, 7L)));
        story.add(new Scan(
                Story.TABLE, 1, Long.MAX_VALUE, story.now(), oneRow, null, new Route(Route.Kind.CACHE, began)));
        assertThat(story.broken()).containsExactlyInAnyOrder(Promise.DATA_IS_KEPT, Promise.EVERY_ROW_ONCE);
    }

    private void load(@Nullable Long askedVersion, long id, List<Column> columns) {
        story.add(new SnapshotLoaded(story.call(), Story.TABLE, askedVersion, id, columns));
    }

    private void harm(String file) {
        story.add(new CacheHarmed(story.now(), story.now(), List.of(file), false));
        story.waitMs(1);
    }

    private void failToWrite() {
        Route route = new Route(Route.Kind.FRONT_ERROR, story.now());
        story.add(new Scan(Story.TABLE, 1, Long.MAX_VALUE, story.now(), Map.of(), "could not write", route));
    }

    private void fail(Route.Kind kind, long began, String file) {
        story.add(new Scan(
                Story.TABLE,
                1,
                Long.MAX_VALUE,
                story.now(),
                Map.of(),
                "could not read " + file,
                new Route(kind, began)));
    }
}
