package io.fedcat.scan.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OverlapsTest {
    private static final Table TABLE = new Table(
            TableName.parse("a.b"),
            1,
            1,
            new Schema(1, List.of(new Column(1, "id", ColumnType.parse("long"), true))),
            List.of(
                    files("history", new FileBounds(new Snapshot(1, "v1.json", 1), List.of())),
                    files("own", FileBounds.NONE)));

    @Test
    void aSampleOfTheKeysFindsAnOverlapAndInventsNone() {
        assertThat(overlap(100_000, Overlaps.MAX_KEYS)).isEmpty();
        assertThat(overlap(99_999, Overlaps.MAX_KEYS)).extracting(Finding::rows).containsExactly(1L);
        assertThat(overlap(90_000, 4000))
                .singleElement()
                .satisfies(found -> assertThat(found.rows()).isBetween(7000L, 13_000L));
    }

    private static List<Finding> overlap(long firstOwnKey, int maxKeys) {
        Overlaps overlaps = new Overlaps(TABLE, maxKeys);
        LongStream.range(0, 100_000).forEach(id -> overlaps.saw(0, keyed(id)));
        LongStream.range(firstOwnKey, 200_000).forEach(id -> overlaps.saw(1, keyed(id)));
        return overlaps.findings();
    }

    private static Source files(String name, FileBounds bounds) {
        return new Source(name, SourceKind.FILES, "/" + name, 0, List.of(), bounds);
    }

    private static Batch keyed(long id) {
        Batch.Builder batch = Batch.Builder.of(List.of(ScalarType.parse("long")), 1, 0);
        batch.add(Row.of(Origin.UNKNOWN, id, id));
        return batch.build();
    }
}
