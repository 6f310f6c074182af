package io.fedcat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.TableDelta;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldTablesTest {
    private final HeldTables held = new HeldTables(20);

    @Test
    void eachTableComesBackAsItWasLastPutAmongFewOrMany() {
        IntStream.range(0, 20).forEach(number -> held.put(table(number, 1)));
        IntStream.range(0, 20).filter(number -> number % 2 == 0).forEach(number -> held.put(table(number, 2)));

        for (int number = 0; number < 20; number++) {
            assertThat(held.get(name(number))).isEqualTo(table(number, number % 2 == 0 ? 2 : 1));
        }
    }

    @Test
    void theLeastRecentlyUsedMakesRoom() {
        IntStream.range(0, 20).forEach(number -> held.put(table(number, 1)));
        held.put(table(0, 1));
        held.put(table(20, 1));

        assertThat(held.get(name(0))).isEqualTo(table(0, 1));
        assertThat(held.get(name(1))).isEqualTo(TableDelta.blank(name(1)));
    }

    private static Table table(int number, long version) {
        Column column = new Column(1, "c" + number + "_" + version, ColumnType.parse("long"), true);
        return new Table(name(number), number + 1, version, new Schema(version, List.of(column)), List.of());
    }

    private static TableName name(int number) {
        return new TableName("a", "t" + number);
    }
}
