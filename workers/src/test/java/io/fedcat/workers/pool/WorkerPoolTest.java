package io.fedcat.workers.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
    @Test
    void aTableWhoseCutFailsKeepsNoOtherFromBeingPlanned() {
        Table sound = TableDelta.blank(TableName.parse("finance.sound"));
        Map<TableName, CompletableFuture<Table>> definitions = new LinkedHashMap<>();
        definitions.put(
                TableName.parse("other.huge"),
                CompletableFuture.failedFuture(ErrorCode.TOO_LARGE.exception("too large")));
        definitions.put(sound.name(), CompletableFuture.completedFuture(sound));
        List<Table> planned = new ArrayList<>();

        WorkerPool.forEachReadable(definitions, planned::add);

        assertThat(planned).containsExactly(sound);
    }
}
