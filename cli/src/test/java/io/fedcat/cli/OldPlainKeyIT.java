package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** At format level 11, a log's key that looks like a format was a key like any other. */
class OldPlainKeyIT {
    private static final String QUERY = "SELECT count(other) FROM t.t";

    @Test
    void itStaysPlainAfterAnUpgradeUntilItIsChosenAgain(@TempDir Path dir) throws IOException {
        try (OutputStream out = Files.newOutputStream(dir.resolve("backup"))) {
            Backup.of(atLevel11(Files.createDirectory(dir.resolve("log"))), "old", 0)
                    .write(out);
        }
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .restoring(dir.resolve("backup"))
                .start()) {
            String catalog = " --catalog " + cluster.catalogUrl();
            Run.of("backup check" + catalog).text();
            try (FedcatClient client = cluster.connect();
                    Stores stores = new Stores()) {
                Table table = client.cut(TableName.parse("t.t")).join().table();
                stores.log(table, table.source("log")).append(0, List.of("{\"note\":\"x\"}".getBytes(UTF_8)));
            }
            Run.of("publisher t.t --once" + catalog).text();
            String version =
                    Run.of("clock --json" + catalog).json().get("version").toString();

            assertThat(Run.of("sql --csv" + catalog, QUERY).text().lines()).endsWith("0");

            Run.of("schema remap-column t.t other log json_text(note)" + catalog)
                    .text();

            assertThat(Run.of("sql --csv" + catalog, QUERY).text().lines()).endsWith("1");
            assertThat(Run.of("sql --csv --at " + version + catalog, QUERY)
                            .text()
                            .lines())
                    .endsWith("0");
        }
    }

    private static Catalog atLevel11(Path log) {
        CreateTable create = new CreateTable(
                TableName.parse("t.t"),
                Stream.of("note", "other")
                        .map(name -> new ColumnSpec(name, ColumnType.parse("string"), false))
                        .toList(),
                List.of(new SourceSpec(
                        "log",
                        SourceKind.LOG,
                        log.toString(),
                        1,
                        LaneVector.EMPTY,
                        null,
                        0,
                        Map.of("note", "note", "other", "json_text(note)"))));
        return Catalog.empty(FormatLevel.LEVEL_11)
                .apply(new Command.Tick(0, 0, 600_000, Long.MAX_VALUE, CatalogId.random(), Capacity.UNLIMITED))
                .catalog()
                .apply(new Command.Submit(0, new RequestId(0, "n"), 0, Commit.of("test", create), Identity.ANYONE))
                .catalog();
    }
}
