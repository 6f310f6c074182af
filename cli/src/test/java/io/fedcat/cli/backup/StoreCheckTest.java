package io.fedcat.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreCheckTest {
    @Test
    void aTableStaysInQuarantineIfTheCatalogThatWasBackedUpHasWrittenToItSinceTheRestore(@TempDir Path directory) {
        Source files = new Source(
                "files",
                SourceKind.FILES,
                directory.toString(),
                0,
                List.of(new Field(1, "1", 1, true)),
                FileBounds.NONE);
        Schema schema = new Schema(1, List.of(new Column(1, "id", ColumnType.parse("long"), true)));
        Table table = new Table(TableName.parse("a.b"), 1, 1, schema, List.of(files), CatalogId.random());
        long aMinuteAgo = 1000 * (System.currentTimeMillis() - 60_000);

        try (Stores stores = new Stores()) {
            RowReader rows = RowReader.of(List.of(Row.of(new Origin("log", 0, 0), 0, 1L)));
            stores.files(table, files).write(7, Projection.all(table, files), rows);

            assertThat(StoreCheck.of(stores, table, aMinuteAgo).missing())
                    .singleElement()
                    .asString()
                    .contains("still in use");
            assertThat(StoreCheck.of(stores, table, 1000 * System.currentTimeMillis())
                            .passed())
                    .isTrue();
        }
    }

    @Test
    void aTableStaysInQuarantineIfALaneThatItsLogGainedAfterTheBackupHasBeenTrimmed(@TempDir Path directory) {
        LaneVector empty = LaneVector.zeros(1);
        Source log = new Source(
                "log",
                SourceKind.LOG,
                directory.toString(),
                0,
                List.of(new Field(1, "id", 1, true)),
                new LaneBounds(empty, empty, LaneVector.EMPTY));
        Schema schema = new Schema(1, List.of(new Column(1, "id", ColumnType.parse("long"), true)));
        Table table = new Table(TableName.parse("a.b"), 1, 1, schema, List.of(log), CatalogId.random());
        Retention.Store secondLaneMoved = new Retention.Store(
                SourceKind.LOG,
                log.location(),
                LaneVector.of(0, 1),
                LaneVector.EMPTY,
                List.of(),
                List.of(),
                List.of(),
                LaneVector.zeros(2));

        try (Stores stores = new Stores()) {
            LogStore store = stores.log(table, log);
            store.append(1, List.of("{\"id\": 1}".getBytes(StandardCharsets.UTF_8)));
            store.collect(new Retention(9, 9, 9, List.of(), List.of(secondLaneMoved), List.of(), table.catalogId()));

            assertThat(StoreCheck.of(stores, table, 100).missing())
                    .singleElement()
                    .asString()
                    .contains("lane 1", "below 1");
        }
    }
}
