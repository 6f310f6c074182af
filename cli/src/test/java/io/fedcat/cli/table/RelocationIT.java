package io.fedcat.cli.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.ingest.Ingester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
            client.submit(Commit.of(
                            "test",
                            new CreateTable(
                                    NAME,
                                    List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                                    List.of(SourceSpec.rows("rows", old.toString(), 2)))))
                    .join()
                    .orThrow();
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
            client.submit(Commit.of(
                            "test",
                            new CreateTable(
                                    NAME,
                                    List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                                    List.of(SourceSpec.files("files", old.toString())))))
                    .join()
                    .orThrow();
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
