package io.fedcat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldTablesTest {
    private final HeldTables held = new HeldTables(20, 1 << 20);

    @Test
    void eachTableComesBackAsItWasLastReceivedAmongFewOrMany() {
        IntStream.range(0, 20).forEach(number -> receive(table(number, 1)));
        IntStream.range(0, 20).filter(number -> number % 2 == 0).forEach(number -> receive(table(number, 2)));

        for (int number = 0; number < 20; number++) {
            assertThat(held.get(name(number))).isEqualTo(table(number, number % 2 == 0 ? 2 : 1));
        }
    }

    @Test
    void theLeastRecentlyUsedMakesRoom() {
        IntStream.range(0, 20).forEach(number -> receive(table(number, 1)));
        receive(table(0, 1));
        receive(table(20, 1));

        assertThat(held.get(name(0))).isEqualTo(table(0, 1));
        assertThat(held.get(name(1))).isEqualTo(TableDelta.blank(name(1)));
    }

    @Test
    void wideTablesMakeRoomLongBeforeThereAreTooManyOfThem() {
        List<Column> columns = IntStream.range(1, 5000)
                .mapToObj(id -> new Column(id, "c" + id + "x".repeat(90), ColumnType.parse("long"), false))
                .toList();
        IntStream.range(0, 4)
                .forEach(number -> receive(new Table(name(number), number + 1, 1, new Schema(1, columns), List.of())));

        assertThat(held.get(name(0)).changedAt()).isZero();
        assertThat(held.get(name(3)).changedAt()).isOne();
    }

    @Test
    void soDoTablesWhoseManifestsHaveLongNames() {
        List<Manifest> manifests = IntStream.range(0, 500)
                .mapToObj(number -> new Manifest("t1-" + number + "x".repeat(990), 1, 1))
                .toList();
        Source files = new Source("files", SourceKind.FILES, "/files", 0, List.of(), new FileBounds(null, manifests));
        IntStream.range(0, 4)
                .forEach(number ->
                        receive(new Table(name(number), number + 1, 1, new Schema(1, List.of()), List.of(files))));

        assertThat(held.get(name(0)).changedAt()).isZero();
        assertThat(held.get(name(3)).changedAt()).isOne();
    }

    private void receive(Table table) {
        Table base = held.get(table.name());
        byte[] part = (base.changedAt() == 0 ? CutPart.WHOLE : CutPart.DELTA).encode(base, table);
        // Other tables of the same reply lie before and after it.
        ByteReader reply =
                new ByteReader(new ByteWriter().number(7).raw(part).number(7).toArray(), 1);
        assertThat(held.receive(reply, base)).isEqualTo(table);
    }

    private static Table table(int number, long version) {
        Column column = new Column(1, "c" + number + "_" + version, ColumnType.parse("long"), true);
        return new Table(name(number), number + 1, version, new Schema(version, List.of(column)), List.of());
    }

    private static TableName name(int number) {
        return new TableName("a", "t" + number);
    }
}
