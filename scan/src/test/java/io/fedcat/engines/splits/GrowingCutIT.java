package io.fedcat.engines.splits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query plans one table, then a second gains a column, and then the query plans that one. */
@Timeout(180)
class GrowingCutIT {
    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static FedcatClient client;

    private record Seen(int columnsOfSecond, int pins) {}

    @BeforeAll
    static void start() {
        cluster = LocalCluster.in(dir).nodes(1).inMemory().start();
        client = cluster.connect();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void itMovesToTheNewestVersionWithoutAPin() {
        assertThat(grow("plain", (cut, first) -> {})).isEqualTo(new Seen(2, 0));
    }

    @Test
    void itKeepsItsVersionIfAPlannedSchemaHasChanged() {
        assertThat(grow("altered", (cut, first) -> addColumn(first))).isEqualTo(new Seen(1, 1));
    }

    @Test
    void itKeepsItsVersionIfAPlannedTableWasDropped() {
        assertThat(grow(
                        "dropped",
                        (cut, first) -> commit(
                                new DropTable(first.name(), first.schema().id()))))
                .isEqualTo(new Seen(1, 1));
    }

    @Test
    void itKeepsItsVersionOnceAScanHasBegun() {
        assertThat(grow("scanned", (cut, first) -> cut.scan(first.name()))).isEqualTo(new Seen(1, 1));
    }

    @Test
    void anUnknownTableLeavesItAsItWas() {
        Seen seen = grow(
                "mistyped",
                (cut, first) -> assertThatThrownBy(() -> cut.plan(TableName.parse("no.such")))
                        .hasMessageContaining("unknown_table"));

        assertThat(seen.columnsOfSecond()).isEqualTo(2);
    }

    private static Seen grow(String namespace, BiConsumer<GrowingCut, Table> meanwhile) {
        Table first = create(namespace + ".first");
        Table second = create(namespace + ".second");
        Seen seen;
        try (GrowingCut cut = new GrowingCut(client)) {
            cut.plan(first.name());
            meanwhile.accept(cut, first);
            addColumn(second);
            seen = new Seen(cut.plan(second.name()).schema().columns().size(), pins());
            assertThat(cut.scan(first.name())).isEqualTo(first);
        }
        await().atMost(Duration.ofSeconds(90)).until(() -> pins() == 0);
        return seen;
    }

    private static int pins() {
        return client.pins().join().pins().size();
    }

    private static Table create(String name) {
        TableName table = TableName.parse(name);
        commit(new CreateTable(table, List.of(new ColumnSpec("id", ColumnType.parse("long"), true)), List.of()));
        return client.cut(table).join().table();
    }

    private static void addColumn(Table table) {
        commit(new Alter(
                table.name(), table.schema().id(), List.of(new SchemaEdit.Add("added", ColumnType.parse("int")))));
    }

    private static void commit(Change change) {
        client.submit(Commit.of("test", change)).join().orThrow();
    }
}
