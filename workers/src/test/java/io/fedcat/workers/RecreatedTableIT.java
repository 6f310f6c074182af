package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fedcat.data.error.FencedException;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Work that was prepared for one table must not reach the stores of the next one of its name. */
class RecreatedTableIT extends OnOneTable {
    @Test
    void aMoverLeavesNoFieldOfTheOldTableInTheNewOnesRowStore() {
        shipments.ingest(LOG, 50);
        Steps steps = new Steps().once(Step.COPYING, copying -> createAgainWithOnlyTheKey());

        Throwable failure = catchThrowable(new Mover(shipments.context("mover", steps), route(LOG, ROWS))::round);
        // It would drop the fields that the mover left, and the new column would get one of their names.
        shipments.collect();
        shipments.alter(new SchemaEdit.Add("status", ColumnType.parse("string")));
        Map<String, Object> row = Map.of("id", 7L, "status", "new");
        new Ingester(shipments.context("ingest"), ROWS).write(List.of(row));

        assertThat(shipments.scan(shipments.table())).isEqualTo(Map.of(7L, row));
        assertThat(failure).isInstanceOf(FencedException.class);
    }

    private void createAgainWithOnlyTheKey() {
        shipments.drop();
        shipments.commit(new CreateTable(
                shipments.name(),
                List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                List.of(
                        SourceSpec.log(LOG, dir.resolve("new-log").toString(), 4),
                        SourceSpec.rows(ROWS, dir.resolve("new-rows").toString(), 2))));
    }
}
