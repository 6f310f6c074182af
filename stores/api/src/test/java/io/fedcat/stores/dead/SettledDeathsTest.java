package io.fedcat.stores.dead;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Origin;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettledDeathsTest {
    private static final long CREATED_AT = 5;

    @Test
    void aPositionBeyondALogsStartIsInNoFileUnlessAnEarlierLogMayHaveHadItsName() {
        assertThat(isTakenForUnmoved(CREATED_AT)).isTrue();
        assertThat(isTakenForUnmoved(CREATED_AT + 1)).isFalse();
    }

    private static boolean isTakenForUnmoved(long attachedAt) {
        LaneVector start = LaneVector.of(100);
        Source log = new Source(
                "log",
                SourceKind.LOG,
                "/log",
                0,
                List.of(new Field(1, "id", attachedAt, true)),
                new LaneBounds(start, start, LaneVector.zeros(1)));
        Schema schema =
                new Schema(attachedAt, List.of(new Column(1, "id", ColumnType.of(ColumnType.Kind.LONG), false)));
        Table table = new Table(TableName.parse("a.b"), CREATED_AT, attachedAt, schema, List.of(log));
        DeadSet.Builder dead = new DeadSet.Builder();
        dead.add(new Origin("log", 0, 500));
        return !SettledDeaths.none(table, "files", new Snapshot(1, "1.metadata.json", 1))
                .withUnmoved(dead.build())
                .elsewhere()
                .isEmpty();
    }
}
