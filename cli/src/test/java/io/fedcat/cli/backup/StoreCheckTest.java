package io.fedcat.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.restore.StoreCheck;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Revision;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

            assertThat(StoreCheck.beforeTakeover(stores, table, aMinuteAgo, 0, false)
                            .conflicts())
                    .singleElement()
                    .asString()
                    .contains("still in use");
            assertThat(StoreCheck.beforeTakeover(stores, table, 1000 * System.currentTimeMillis(), 0, false)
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
                table.id(),
                log.name(),
                SourceKind.LOG,
                log.location(),
                null,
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

            assertThat(StoreCheck.beforeTakeover(stores, table, 100, 0, false).missing())
                    .singleElement()
                    .asString()
                    .contains("lane 1", "below 1");
        }
    }

    /** Only the files' times are changed, as if the writer's clock, which goes into no name, had said something else. */
    @ParameterizedTest
    @EnumSource(names = {"FILES", "ROWS"})
    void theStoresClockSaysWhenTheOldCatalogWrote(SourceKind kind, @TempDir Path directory) throws IOException {
        Table table = tableWith(kind, directory);
        long restoredAt = 1000 * System.currentTimeMillis();
        try (Stores stores = new Stores()) {
            write(stores, table, 7);

            setTimes(directory, Instant.now().plusSeconds(300));
            assertThat(StoreCheck.beforeTakeover(stores, table, restoredAt, 0, false)
                            .conflicts())
                    .singleElement()
                    .asString()
                    .contains("still in use", "backup accept");
            setTimes(directory, Instant.now().minusSeconds(600));
            assertThat(StoreCheck.beforeTakeover(stores, table, restoredAt - 300_000_000, 0, false)
                            .passed())
                    .isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"FILES", "ROWS"})
    void aStoreThatALaterRestoreTookOverNamesTheClockToRestoreWith(SourceKind kind, @TempDir Path directory) {
        Table table = tableWith(kind, directory);
        Instant later = Instant.parse("2100-01-01T00:00:00Z");
        try (Stores stores = new Stores()) {
            stores.takeOver(table, table.source("store"), 1000 * later.toEpochMilli());

            assertThat(StoreCheck.beforeTakeover(stores, table, 1000 * System.currentTimeMillis(), 0, false)
                            .conflicts())
                    .singleElement()
                    .asString()
                    .contains("--clock 2100-01-01T01:00:00Z");
        }
    }

    @ParameterizedTest
    @EnumSource
    void theCheckWritesNothing(SourceKind kind, @TempDir Path directory) throws IOException {
        Table table = tableWith(kind, directory);
        try (Stores stores = new Stores()) {
            write(stores, table, 7);
            List<Path> before = walk(directory);

            assertThat(StoreCheck.beforeTakeover(stores, table, 1000 * System.currentTimeMillis(), 0, false)
                            .passed())
                    .isTrue();
            assertThat(walk(directory)).isEqualTo(before);
        }
    }

    private static Table tableWith(SourceKind kind, Path directory) {
        LaneVector zero = LaneVector.zeros(1);
        Bounds bounds = kind == SourceKind.FILES
                ? FileBounds.NONE
                : new LaneBounds(zero, zero, kind == SourceKind.ROWS ? zero : LaneVector.EMPTY);
        Source source = new Source("store", kind, directory.toString(), 0, List.of(new Field(1, "1", 1, true)), bounds);
        Schema schema = new Schema(1, List.of(new Column(1, "id", ColumnType.parse("long"), true)));
        return new Table(TableName.parse("a.b"), 1, 1, schema, List.of(source), CatalogId.random());
    }

    private static void write(Stores stores, Table table, long token) {
        Source source = table.source("store");
        List<Row> rows = List.of(Row.of(new Origin("log", 0, 0), 0, 1L));
        Projection columns = Projection.all(table, source);
        switch (source.kind()) {
            case FILES -> stores.files(table, source).write(token, columns, RowReader.of(rows));
            case ROWS -> stores.rows(table, source).stage(new Revision(token, 0, 0, 0, rows, List.of()), columns);
            case LOG -> stores.log(table, source).append(0, List.of("{}".getBytes(StandardCharsets.UTF_8)));
        }
    }

    private static void setTimes(Path directory, Instant time) throws IOException {
        for (Path file : walk(directory)) {
            Files.setLastModifiedTime(file, FileTime.from(time));
        }
    }

    private static List<Path> walk(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.sorted().toList();
        }
    }
}
