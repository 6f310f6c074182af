package io.fedcat.engines.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.engines.rest.export.Dialect;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotsTest {
    @Test
    void anExportFromBeforeARestoreIsNotGivenToACutFromAfterIt(@TempDir Path directory) {
        List<Field> mapping = List.of(new Field(1, "1", 1, true));
        Source files = new Source("files", SourceKind.FILES, directory.toString(), 0, mapping, FileBounds.NONE);
        Schema schema = new Schema(1, List.of(new Column(1, "id", ColumnType.parse("long"), true)));
        Table backedUp = new Table(TableName.parse("a.b"), 1, 5, schema, List.of(files), CatalogId.random());
        Table lost = backedUp.with(9, schema, backedUp.sources());

        try (Stores stores = new Stores();
                Snapshots snapshots = new Snapshots(stores, 1 << 30)) {
            assertThat(load(snapshots, lost)).contains("\"current-snapshot-id\":9");
            assertThat(load(snapshots, backedUp.afterRestore(1000))).contains("\"current-snapshot-id\":5");
        }
    }

    @Test
    void theExportsOfManyVersionsAreNotAllKept(@TempDir Path directory) {
        List<Field> mapping = List.of(new Field(1, "1", 1, true));
        Source files = new Source("files", SourceKind.FILES, directory.toString(), 0, mapping, FileBounds.NONE);
        Schema schema = new Schema(1, List.of(new Column(1, "id", ColumnType.parse("long"), true)));
        Table first = new Table(TableName.parse("a.b"), 1, 5, schema, List.of(files), CatalogId.random());
        List<WeakReference<Table>> versions = new ArrayList<>();

        try (Stores stores = new Stores();
                Snapshots snapshots = new Snapshots(stores, 30 * Footprint.ofExports(first))) {
            for (long version = 6; version < 46; version++) {
                Table table = first.with(version, schema, first.sources());
                versions.add(new WeakReference<>(table));
                snapshots
                        .load(table, () -> 0, () -> CompletableFuture.completedFuture(table), true, Dialect.USUAL)
                        .join();
            }
            System.gc();
            assertThat(versions).filteredOn(table -> table.get() != null).hasSizeLessThan(20);
        }
    }

    private static String load(Snapshots snapshots, Table table) {
        return new String(
                snapshots
                        .load(table, () -> 0, () -> CompletableFuture.completedFuture(table), false, Dialect.USUAL)
                        .join()
                        .usual(),
                UTF_8);
    }
}
