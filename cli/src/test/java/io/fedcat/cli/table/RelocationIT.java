package io.fedcat.cli.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.restore.Quarantine;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.ingest.Ingester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelocationIT {
    private static final TableName NAME = TableName.parse("test.events");

    @Test
    void aWriteThatIsSavedDuringTheCheckIsNotLeftBehind(@TempDir Path dir) throws IOException {
        Path old = dir.resolve("old");
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .inMemory()
                        .start();
                FedcatClient client = FedcatClient.connect(cluster.clientOptions())) {
            create(client, SourceSpec.rows("rows", old.toString(), 2));
            ingest(client, 1);
            Path copy = copy(old, dir.resolve("copy"));

            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> relocateBesideAnIngest(client, copy, 2))
                    .withMessageContaining("not relocated");

            // Another name of the same store has the write too. The second check keeps further writers out.
            Path link = Files.createSymbolicLink(dir.resolve("link"), old);
            assertThat(relocateBesideAnIngest(client, link, 3)).containsExactly(0, 2);
            assertThat(client.cut(NAME).join().table().source("rows").location())
                    .isEqualTo(link.toString());
            assertThat(client.claims(NAME).join().claims()).isEmpty();
        }
    }

    @Test
    void aStoreIsNotRelocatedWithoutItsKeepMarkOrItsBadRecords(@TempDir Path dir) throws IOException {
        Path old = dir.resolve("old");
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .inMemory()
                        .start();
                FedcatClient client = FedcatClient.connect(cluster.clientOptions());
                Stores stores = new Stores()) {
            create(client, SourceSpec.files("files", old.toString()));
            Table table = client.cut(NAME).join().table();
            Source files = table.source("files");
            Source withoutTheMark = files.at(dir.resolve("new").toString());
            stores.files(table, files).salvage(1, Projection.all(table, files), files.files());

            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> RelocationCheck.require(table, withoutTheMark))
                    .withMessageContaining("backup discard");

            RelocationCheck.require(
                    table, files.at(copy(old, dir.resolve("copy")).toString()));
            stores.files(table, files).discardKept(1);
            RelocationCheck.require(table, withoutTheMark);

            String bad = stores.files(table, files).badRecords().write(2, 0, new byte[0]);
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> RelocationCheck.require(table, withoutTheMark))
                    .withMessageContainingAll("bad records", bad);
            RelocationCheck.require(
                    table, files.at(copy(old, dir.resolve("whole")).toString()));
        }
    }

    @Test
    void aRowStoreIsNotRelocatedWithoutTheRowsThatARestoreKept(@TempDir Path dir) throws IOException {
        Path old = dir.resolve("old");
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("first"))
                        .nodes(1)
                        .inMemory()
                        .start();
                FedcatClient client = FedcatClient.connect(cluster.clientOptions())) {
            create(client, SourceSpec.rows("rows", old.toString(), 1));
            ingest(client, 1);
            client.cluster().backup(dir.resolve("backup")).join();
            copy(old, dir.resolve("early"));
            ingest(client, 2);
        }
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("second"))
                        .nodes(1)
                        .inMemory()
                        .restoring(dir.resolve("backup"))
                        .start();
                FedcatClient client = FedcatClient.connect(cluster.clientOptions())) {
            Quarantine.of(client).orElseThrow().checkAndLift(NAME);
            Table table = client.cut(NAME).join().table();

            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> RelocationCheck.require(
                            table, table.source("rows").at(dir.resolve("early").toString())))
                    .withMessageContaining("backup export");
            RelocationCheck.require(
                    table,
                    table.source("rows").at(copy(old, dir.resolve("whole")).toString()));
        }
    }

    @Test
    void everyDataFileAndEveryFileOfBadRecordsIsLookedFor(@TempDir Path dir) throws IOException {
        Path old = dir.resolve("old");
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .inMemory()
                        .start();
                FedcatClient client = FedcatClient.connect(cluster.clientOptions());
                Stores stores = new Stores()) {
            create(client, SourceSpec.files("files", old.toString()));
            Table empty = client.cut(NAME).join().table();
            FileStore store = stores.files(empty, empty.source("files"));
            String bad = store.badRecords().write(1, 0, new byte[0]);
            Path moved = Files.move(old, dir.resolve("moved"));
            Files.delete(moved.resolve("fedcat/%s/bad-records/%s"
                    .formatted(Tenancy.of(empty, empty.source("files")).directoryName(), bad)));
            // As a release left it whose receipts were no copies.
            Files.write(
                    moved.resolve("fedcat/%s/metadata/bad-records-%s"
                            .formatted(Tenancy.of(empty, empty.source("files")).directoryName(), bad)),
                    new byte[0]);
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() ->
                            RelocationCheck.require(empty, empty.source("files").at(moved.toString())))
                    .withMessageContaining(bad);
            Files.move(moved, old);
            store.badRecords().delete(bad);

            for (long id = 0; id < 20; id++) {
                RowChanges.Builder row = new RowChanges.Builder(empty, 0);
                row.add(Arrays.asList(id));
                new Editor(WorkerContext.of(client, stores, NAME, "editor")).apply(row::build);
            }
            Table table = client.cut(NAME).join().table();
            Source files = table.source("files");
            try (Stream<DataFile> listed = store.list(files.files(), Projection.all(table, files))) {
                Files.delete(Path.of(listed.toList().get(18).path()));
            }
            Source relocated = files.at(copy(old, dir.resolve("copy")).toString());
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> RelocationCheck.require(table, relocated))
                    .withMessageContaining("no such file");
        }
    }

    @Test
    void aLogIsNotRelocatedWithoutItsUnpublishedRecords(@TempDir Path dir) throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .inMemory()
                        .start();
                FedcatClient client = FedcatClient.connect(cluster.clientOptions());
                Stores stores = new Stores()) {
            create(client, SourceSpec.log("log", dir.resolve("old").toString(), 1));
            new Ingester(WorkerContext.of(client, stores, NAME, "ingest"), "log").write(List.of(Map.of("id", 1L)));
            Table table = client.cut(NAME).join().table();
            Source early = table.source("log")
                    .at(copy(dir.resolve("old"), dir.resolve("early")).toString());
            stores.log(table, table.source("log")).append(0, List.of(new byte[1]));

            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> RelocationCheck.require(table, early))
                    .withMessageContaining("yet to be published");
        }
    }

    private static void create(FedcatClient client, SourceSpec source) {
        client.submit(Commit.of(
                        "test",
                        new CreateTable(
                                NAME, List.of(new ColumnSpec("id", ColumnType.parse("long"), true)), List.of(source))))
                .join()
                .orThrow();
    }

    /** Returns how many claims were live during each check. */
    private static List<Integer> relocateBesideAnIngest(FedcatClient client, Path to, long id) {
        List<Integer> claims = new ArrayList<>();
        new Relocation(
                        new TableEditor(client, "operator", StoreSettings.ofThisProcess(), new NoticeOption()),
                        NAME,
                        "rows",
                        to.toString())
                .checked((table, relocated) -> {
                    RelocationCheck.require(table, relocated);
                    claims.add(client.claims(NAME).join().claims().size());
                    if (claims.size() == 1) {
                        ingest(client, id);
                    }
                })
                .orThrow();
        return claims;
    }

    private static void ingest(FedcatClient client, long id) {
        try (Stores stores = new Stores()) {
            new Ingester(WorkerContext.of(client, stores, NAME, "ingest"), "rows").write(List.of(Map.of("id", id)));
        }
    }

    private static Path copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
        return to;
    }
}
