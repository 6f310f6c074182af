package io.fedcat.workers.origin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ScalarType;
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
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A record that an earlier release or another producer wrote may be too long for a reader's heap, and yet be a sound row. */
class LongRecordTest {
    @Test
    void isNeitherDecodedNorPassedOverAndItsOtherColumnsCanBeRead() throws IOException, InterruptedException {
        Process reader = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        OnASmallHeap.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(reader.getInputStream().readAllBytes(), UTF_8);

        assertThat(reader.waitFor()).as(output).isZero();
    }

    static final class OnASmallHeap {
        private OnASmallHeap() {}

        public static void main(String[] args) {
            ScalarType string = ScalarType.parse("string");
            List<Column> columns = List.of(new Column(1, "a", string, false), new Column(2, "b", string, false));
            List<Field> fields = List.of(new Field(1, "a", 1, true), new Field(2, "b", 1, true));
            Source log = new Source("log", SourceKind.LOG, "/log", 0, fields, LaneBounds.NONE);
            Table table = new Table(TableName.parse("a.b"), 1, 1, new Schema(1, columns), List.of(log));
            Projection both = Projection.all(table, log);
            Projection second = Projection.of(table, log, columns.subList(1, 2));
            LaneRange range = LaneRange.of(0, 0, 1);

            for (int length : new int[] {15_000_000, 30_000_000}) {
                byte[] record = "{\"a\":\"%s\",\"b\":\"%s\"}"
                        .formatted("x".repeat(length), "y".repeat(15_000_000))
                        .getBytes(UTF_8);

                assertThatThrownBy(() -> FittingRows.readWhile(range, reader(both, record), row -> false))
                        .hasMessageContainingAll("position 0 of lane 0", "-Xmx");
                FittingRows.readAll(range, reader(both, record));
                FittingRows.readWhile(range, reader(second, record), row -> false);
            }
        }

        private static Function<LaneRange, RowReader> reader(Projection columns, byte[] record) {
            return range -> BatchReader.of(columns.types(), 0, batch -> {
                        columns.json().decode(0, 0, record, 0, record.length, batch);
                        return true;
                    })
                    .rows();
        }
    }
}
