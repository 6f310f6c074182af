package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ColumnMatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the upgrade to format level 18 waits for, and the step that ends each wait. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class InheritedTablesIT {
    @TempDir
    Path dir;

    private LocalCluster cluster;

    @BeforeEach
    void createATableAtLevel17() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .level(FormatLevel.LEVEL_17)
                .start();
        Path definition = Files.writeString(dir.resolve("table.yaml"), """
                table: port.calls
                columns: [{name: id, type: long, key: true}, {name: port, type: string}]
                sources: [{name: log, kind: log, lanes: 1, location: log}, {name: files, kind: files, location: files}]
                """);
        run("table create -f", definition, "--store-dir", dir).text();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--replace", "--replace --no-checksums"})
    void anAttachmentWithoutChecksums(String step) throws IOException, SQLException {
        String metadata = IcebergTables.partitionedByPort(dir.resolve("warehouse"));
        try (FedcatClient client = cluster.connect()) {
            Table calls = client.cut(TableName.parse("port.calls")).join().table();
            SourceSpec earlier = new ColumnMatcher(Stores.inspect(metadata, false, null), calls, Map.of(), List.of())
                    .asSource("history");
            client.submit(Commit.of(
                            "test",
                            new AttachSource(calls.name(), calls.schema().id(), earlier)))
                    .join()
                    .orThrow();
        }

        run("cluster upgrade").assertFailed(ExitCode.REFUSED, "'history' of port.calls has no checksums");
        run("table attach-iceberg port.calls --source history " + step, metadata)
                .text();

        assertThat(run("cluster upgrade").text()).contains("from format level 17 to");
    }

    @Test
    void aRestoredKeyThatLooksLikeAFormat() throws IOException {
        run("schema remap-column port.calls port log json_text(note)").text();
        run("backup create", dir.resolve("backup")).text();
        cluster.close();
        cluster = LocalCluster.in(dir.resolve("restored"))
                .nodes(1)
                .restoring(dir.resolve("backup"))
                .start();

        run("cluster upgrade").assertFailed(ExitCode.REFUSED, "reads 'json_text(note)' as a format");
        assertThat(run("cluster upgrade --formats-are-meant").text()).contains("already");
    }

    @Test
    void aKeyThatLooksLikeAFormatAndThenAColumnsField() {
        run("schema remap-column port.calls port log json_text(note)").text();

        run("cluster upgrade").assertFailed(ExitCode.REFUSED, "reads 'json_text(note)' as a format");
        run("cluster upgrade --formats-are-meant").text();
        assertThat(run("cluster upgrade").text()).contains("already");

        run("schema add-column port.calls ship string").assertFailed(ExitCode.REFUSED, "--field ship");
        run("schema add-column port.calls ship string --field ship").text();
    }

    @Test
    void aDebeziumColumnBehindADroppedOneIsNamedUntilItHasAPosition() throws IOException {
        Path definition = Files.writeString(dir.resolve("changes.yaml"), """
                table: port.changes
                columns: [{name: id, type: long, key: true}, {name: lsn, type: long}, {name: old, type: int}, {name: kept, type: int}]
                upsert: {format: debezium, order_by: [lsn]}
                sources:
                  - {name: log, kind: log, lanes: 1, location: changes-log, mapping: {lsn: source.lsn}}
                  - {name: files, kind: files, location: changes-files}
                """);
        run("table create -f", definition, "--store-dir", dir).text();
        run("schema drop-column port.changes old").text();
        try (FedcatClient client = cluster.connect()) {
            Table changes = client.cut(TableName.parse("port.changes")).join().table();
            SchemaEdit add = new SchemaEdit.Add("ship", ColumnType.parse("int"));
            client.submit(Commit.of(
                            "test", new Alter(changes.name(), changes.schema().id(), List.of(add))))
                    .join()
                    .orThrow();
        }

        assertThat(run("cluster upgrade").err())
                .containsOnlyOnce("warning")
                .contains("remap-column port.changes ship log 'after.ship' --since");
        run("schema remap-column port.changes ship log after.ship --since 0").text();

        assertThat(run("cluster upgrade").err()).doesNotContain("warning");
    }

    private Run run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line, more);
    }
}
