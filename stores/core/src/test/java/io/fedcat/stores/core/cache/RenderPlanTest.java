package io.fedcat.stores.core.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.LaneRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows the plans for a busy log, without writing their files, and counts the work. */
class RenderPlanTest {
    private static final int LANES = 256;
    private static final long PER_LANE_AND_SECOND = 400_000 / LANES;
    private static final int SECONDS = Integer.getInteger("seconds", 180);
    private static final int HAND_OFF_EVERY = 30;
    private static final int LEAVE_SECONDS = 120;
    private static final int LANES_PER_HAND_OFF = 16;

    private static final Column KEY = new Column(1, "id", ColumnType.parse("long"), true);
    private static final Source HOME =
            new Source("files", SourceKind.FILES, "/files", 0, List.of(new Field(1, "1", 1, false)), FileBounds.NONE);

    private final Stores stores = new Stores();
    private final List<Chunk> chunks = new ArrayList<>();
    private long files;
    private long decoded;
    private long copied;

    @Test
    void aBusyLogIsDecodedOnceAndCopiedAFewTimes() {
        long[] start = new long[LANES];
        long[] end = new long[LANES];
        long maxFiles = 0;
        long maxCopiedToComplete = 0;
        for (int second = 1; second <= SECONDS; second++) {
            Arrays.fill(end, second * PER_LANE_AND_SECOND);
            for (int lane = 0; lane < LANES; lane++) {
                if ((second + 2 * (lane / LANES_PER_HAND_OFF)) % HAND_OFF_EVERY == 0) {
                    start[lane] = Math.max(0, second - LEAVE_SECONDS) * PER_LANE_AND_SECOND;
                }
            }
            Table table = table(start, end);
            long before = copied;
            follow(table, RenderPlan::toComplete);
            maxCopiedToComplete = Math.max(maxCopiedToComplete, copied - before);
            follow(table, RenderPlan::toMerge);
            maxFiles = Math.max(
                    maxFiles, SourceCover.join(List.of(cover(table))).files().size());
        }
        System.out.printf(
                "decoded %s, copied %s, wrote %s files; at most %s files in a cover, and %s rows copied after a hand-off%n",
                decoded, copied, files, maxFiles, maxCopiedToComplete);

        assertThat(decoded).isEqualTo(PER_LANE_AND_SECOND * SECONDS * LANES);
        assertThat(copied).isLessThan(2 * decoded);
        assertThat(maxFiles).isLessThan(600);
        assertThat(maxCopiedToComplete).isLessThan(5 * RenderPlan.MAX_POSITIONS);
    }

    @ParameterizedTest
    @CsvSource({"400000, 120, 1.3, 70", "400000, 10, 1.1, 35", "10000, 120, 2, 40"})
    void segmentsAreMergedIntoStretchesOfTimeThatAHandOffTakesWhole(
            int rate, int leave, double mostCopies, int mostFiles) {
        MovePolicy move = new MovePolicy("files", new TimeSpan(1000L * leave), new TimeSpan(1000L * HAND_OFF_EVERY));
        long perRound = rate / 4 / LANES;
        long[] start = new long[LANES];
        long[] end = new long[LANES];
        int maxFiles = 0;
        for (int round = 1; round <= 4 * SECONDS; round++) {
            long from = end[0];
            Arrays.fill(end, from + perRound);
            Table table = table(start, end);
            table = table.with(table.source("log").moving(move));
            chunks.add(new Chunk(
                    new CachedFile("/" + files++, perRound * LANES, 0, Map.of()),
                    ChunkSchema.of(table, table.source("log"), HOME),
                    IntStream.range(0, LANES)
                            .mapToObj(lane -> LaneRange.of(lane, from, from + perRound))
                            .toList()));
            maxFiles = Math.max(maxFiles, chunks.size());
            if (round % 4 == 0) {
                assertThat(RenderPlan.toComplete(cover(table))).isEmpty();
                Table cut = table;
                follow(cut, cover -> SegmentMerges.of(cut, cover));
            }
            if (round % (4 * HAND_OFF_EVERY) == 0) {
                long old = Math.max(0, end[0] - 4L * leave * perRound);
                TimeOrder.of(cover(table).uses()).stream()
                        .takeWhile(use -> use.ranges().get(0).to() <= old)
                        .forEach(use -> use.ranges().forEach(range -> start[range.lane()] = range.to()));
                assertThat(old - start[0])
                        .as("what waits for younger rows")
                        .isLessThan(4 * perRound * HAND_OFF_EVERY / 2);
            }
        }
        double copies = (double) copied / (double) (end[0] * LANES);
        System.out.printf(
                "at %s a second, a row was copied %.2f times; at most %s files in a cover%n", rate, copies, maxFiles);

        assertThat(copies).isLessThan(mostCopies);
        assertThat(maxFiles).isLessThan(mostFiles);
    }

    @Test
    void aBacklogBecomesFullFilesOfRowsOfOneAge() {
        long[] end = new long[LANES];
        Arrays.setAll(end, lane -> 200_000 + lane);
        Table table = table(new long[LANES], end);

        follow(table, RenderPlan::toComplete);

        assertThat(cover(table).gaps()).isEmpty();
        assertThat(decoded).isEqualTo(Arrays.stream(end).sum());
        assertThat(RenderPlan.toMerge(cover(table))).isEmpty();
        assertThat(chunks).allSatisfy(chunk -> {
            assertThat(chunk.positions()).isBetween(RenderPlan.MAX_POSITIONS / 2, RenderPlan.MAX_POSITIONS);
            assertThat(chunk.ranges()).allMatch(range -> range.length() < 20_000);
        });
    }

    @Test
    void positionsThatNoStoreCouldHaveAreRefusedBeforeTheyArePlanned() {
        Table table = table(new long[1], new long[] {1L << 57});

        assertThatThrownBy(() -> RenderPlan.toComplete(cover(table))).hasMessageContaining("outside the cache");
    }

    @Test
    void aYearsBacklogIsPlannedFileByFile() {
        long[] end = new long[LANES];
        Arrays.fill(end, 400_000L * 86_400 * 365 / LANES);
        Iterator<RenderPlan.Job> jobs =
                RenderPlan.toComplete(cover(table(new long[LANES], end))).iterator();

        assertThat(Stream.generate(jobs::next).limit(1000))
                .allSatisfy(job -> assertThat(LaneRanges.positions(job.fresh()))
                        .isBetween(RenderPlan.MAX_POSITIONS / 2, RenderPlan.MAX_POSITIONS));
    }

    @Test
    void aReaderKeepsToItsSegmentsUntilItHasTheirMergedFileUnlessThatLeavesAGap() {
        Table table = table(new long[] {0}, new long[] {20});
        ChunkSchema schema = ChunkSchema.of(table, table.source("log"), HOME);
        LaneRange all = LaneRange.shownBy(table.source("log"), 0);
        Map.of("/first", all.upTo(10), "/second", all.onFrom(10), "/merged", all)
                .forEach((path, range) -> chunks.add(
                        new Chunk(new CachedFile(path, range.length(), 0, Map.of()), schema, List.of(range))));

        assertThat(filesReadWith("/first", table)).containsExactly("/first", "/second");
        assertThat(filesReadWith("/merged", table)).containsExactly("/merged");
        assertThat(filesReadWith("none", table)).containsExactly("/merged");
        chunks.removeIf(chunk -> chunk.file().path().equals("/second"));
        assertThat(filesReadWith("/first", table)).containsExactly("/merged");
    }

    private Stream<String> filesReadWith(String atHand, Table table) {
        return FilesAtHand.prefer(
                        cover(table),
                        chunks,
                        file -> file.path().equals(atHand),
                        some -> SourceCover.choose(new TableCache(stores), table, table.source("log"), HOME, some))
                .chunks()
                .map(chunk -> chunk.file().path());
    }

    private void follow(Table table, Function<SourceCover, Stream<RenderPlan.Job>> plan) {
        SourceCover cover = cover(table);
        ChunkSchema schema = ChunkSchema.of(table, cover.source(), HOME);
        chunks.clear();
        cover.chunks().forEach(chunks::add);
        for (RenderPlan.Job job : plan.apply(cover).toList()) {
            long rows = LaneRanges.positions(job.ranges());
            long fresh = LaneRanges.positions(job.fresh());
            job.copied()
                    .forEach(input -> chunks.removeIf(
                            chunk -> chunk.file().path().equals(input.file().path())));
            chunks.add(new Chunk(new CachedFile("/" + files++, rows, 0, Map.of()), schema, job.ranges()));
            decoded += fresh;
            copied += rows - fresh;
        }
    }

    private SourceCover cover(Table table) {
        return SourceCover.choose(new TableCache(stores), table, table.source("log"), HOME, chunks);
    }

    private static Table table(long[] start, long[] end) {
        LaneBounds bounds = new LaneBounds(LaneVector.of(start), LaneVector.of(end), LaneVector.EMPTY);
        Source log = new Source("log", SourceKind.LOG, "/log", 0, List.of(new Field(1, "id", 1, false)), bounds);
        return new Table(TableName.parse("t.busy"), 1, 1, new Schema(1, List.of(KEY)), List.of(log, HOME));
    }
}
