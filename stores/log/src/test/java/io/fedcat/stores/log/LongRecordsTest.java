package io.fedcat.stores.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.RowTooLongException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads another producer's long records in a process with a small heap. */
class LongRecordsTest {
    private static final int READERS = 24;

    @TempDir
    Path directory;

    @Test
    void aRecordThatIsLongerThanTheHeapFailsOnlyAtItsPosition() throws IOException, InterruptedException {
        append("{\"other\":\"" + "x".repeat(40 << 20) + "\"}", "{\"points\":[]}");

        assertSucceeds(PastALongRecord.class, "32m");
    }

    @ParameterizedTest
    @CsvSource({"'\"\u4e2d', x, 19999000, '\"'", "[, '{},', 740000, {}]", "[, '{\"x\":1},', 740000, {}]"})
    void aRowThatAnIngestTakesEndsNoReaderWithASmallHeap(String start, String part, int times, String end)
            throws IOException, InterruptedException {
        append("{\"points\":" + start + part.repeat(times) + end + "}", "{\"points\":[]}");

        assertSucceeds(PastALongRecord.class, "96m");
    }

    @Test
    void readersOfLongListsDoNotFillTheHeapTogether() throws IOException, InterruptedException {
        append("{\"points\":[" + "{},".repeat(150_000) + "{}]}");

        assertSucceeds(AllAtOnce.class, "128m");
    }

    private void append(String... records) throws IOException {
        laneIn(directory)
                .append(Stream.of(records).map(record -> record.getBytes(UTF_8)).toList(), () -> {});
    }

    private void assertSucceeds(Class<?> program, String heap) throws IOException, InterruptedException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process reader = new ProcessBuilder(
                        java,
                        "-Xmx" + heap,
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(reader.getInputStream().readAllBytes(), UTF_8);

        assertThat(reader.waitFor()).as(output).isZero();
    }

    private static Lane laneIn(Path directory) {
        return new Lane(directory, Long.MAX_VALUE);
    }

    private static BatchReader readerOf(String directory, long position) {
        Schema schema =
                new Schema(1, List.of(new Column(1, "points", ColumnType.parse("list<struct<x: int>>"), false)));
        Source log = new Source(
                "log", SourceKind.LOG, directory, 0, List.of(new Field(1, "points", 1, true)), LaneBounds.NONE);
        Projection columns = Projection.all(new Table(TableName.parse("a.b"), 1, 1, schema, List.of(log)), log);
        LaneRange range = LaneRange.of(0, position, position + 1);
        return BatchReader.of(
                columns.types(), 1, new RangeReader(laneIn(Path.of(directory)), range, columns, () -> {}));
    }

    static final class PastALongRecord {
        private PastALongRecord() {}

        public static void main(String[] args) {
            assertThatThrownBy(readerOf(args[0], 0)::next)
                    .isInstanceOf(RowTooLongException.class)
                    .hasMessageContainingAll("position 0 of lane 0", "-Xmx");
            assertThat(readerOf(args[0], 1).next()).isNotNull();
        }
    }

    static final class AllAtOnce {
        private AllAtOnce() {}

        public static void main(String[] args) {
            Phaser start = new Phaser(READERS);
            Runnable read = () -> {
                BatchReader reader = readerOf(args[0], 0);
                start.arriveAndAwaitAdvance();
                assertThat(reader.next()).isNotNull();
            };
            IntStream.range(0, READERS)
                    .mapToObj(unused -> CompletableFuture.runAsync(read, task -> new Thread(task).start()))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
