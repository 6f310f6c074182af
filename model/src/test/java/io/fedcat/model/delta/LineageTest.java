package io.fedcat.model.delta;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LineageTest {
    private static final int VERSIONS_PER_SCHEMA = 10;

    private final List<Table> versions =
            IntStream.range(10, 300).mapToObj(LineageTest::version).toList();
    private final Table newest = versions.get(versions.size() - 1);

    @Test
    void theHolderOfAnyVersionGetsTheNewestAlsoIfThatVersionWasNotServedHere() {
        Lineage lineage = servedEvery(3);
        Map<Long, byte[]> byKey = new HashMap<>();
        List<CutPart> parts = new ArrayList<>();

        for (Table held : versions) {
            Lineage.Choice choice = lineage.forHolderOf(held.changedAt());
            byte[] reply = byKey.computeIfAbsent(choice.key(), unused -> choice.encode(new ByteWriter()));
            parts.add(choice.part());

            assertThat(CutPart.decode(new ByteReader(reply), held)).isEqualTo(newest);
        }
        assertThat(parts).contains(CutPart.WHOLE, CutPart.BOUNDS, CutPart.DELTA, CutPart.UNCHANGED);
    }

    @Test
    void anOldCopyUnderAnEarlierSchemaIsNotSentTheColumnsAgain() {
        Lineage lineage = servedEvery(1);

        assertThat(lineage.forHolderOf(0).encode(new ByteWriter())).hasSizeGreaterThan(10_000);
        assertThat(lineage.forHolderOf(newest.changedAt() - 100).encode(new ByteWriter()))
                .hasSizeLessThan(200);
    }

    @Test
    void aWideTableOutlastsManyAltersThatChangeLittle() {
        Table first = withColumns(newest, 1, longs(10_000));
        Table altered = first;
        Lineage lineage = Lineage.of(first);
        for (int version = 2; version < 200; version++) {
            PackedList<Column> was =
                    PackedList.of(Column.PACKING, altered.schema().columns());
            int dropped = 40 * version;
            altered = withColumns(
                    altered,
                    version,
                    new PackedList.Builder<>(Column.PACKING)
                            .add(was, 0, dropped)
                            .add(was, dropped + 1, was.size())
                            .build());
            lineage = lineage.then(altered);
        }

        byte[] reply = lineage.forHolderOf(first.changedAt()).encode(new ByteWriter());

        assertThat(reply).hasSizeLessThan(1500);
        assertThat(CutPart.decode(new ByteReader(reply), first)).isEqualTo(altered);
    }

    @Test
    void whatItKeepsDoesNotGrow() {
        assertThat(servedEvery(1).earlierBytes()).isLessThan(40 * Lineage.bytesOf(newest));
        assertThat(servedEvery(1).forHolderOf(100).part()).isEqualTo(CutPart.WHOLE);
    }

    private Lineage servedEvery(int step) {
        Lineage lineage = Lineage.of(versions.get(0));
        for (int i = step; i < versions.size() - 1; i += step) {
            lineage = lineage.then(versions.get(i));
        }
        return lineage.then(newest);
    }

    private static List<Column> longs(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> new Column(id, "c" + id, ColumnType.of(ColumnType.Kind.LONG), false))
                .toList();
    }

    private static Table withColumns(Table table, long version, List<Column> columns) {
        return new Table(table.name(), table.id(), version, new Schema(version, columns), table.sources());
    }

    private static Table version(int version) {
        int schemaId = version - version % VERSIONS_PER_SCHEMA;
        List<Column> columns = longs(1200 + schemaId / VERSIONS_PER_SCHEMA);
        long[] ends = new long[256];
        Arrays.fill(ends, version);
        LaneBounds lanes = new LaneBounds(LaneVector.zeros(ends.length), LaneVector.of(ends), LaneVector.EMPTY);
        Source log = new Source("log", SourceKind.LOG, "/log", 0, List.of(), lanes);
        return new Table(TableName.parse("a.b"), 1, version, new Schema(schemaId, columns), List.of(log));
    }
}
