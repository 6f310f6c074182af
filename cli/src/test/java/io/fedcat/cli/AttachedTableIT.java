package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ColumnMatcher;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.SumList;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.follow.LakeFollower;
import io.fedcat.workers.inspect.OverlapWatch;
import io.fedcat.workers.publish.Publisher;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An attached Iceberg table, while its owner maintains it with Iceberg's own API. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // Each test begins by filling the fields.
@Tag(LocalCluster.REAL_NODES)
class AttachedTableIT extends OnOneNode {
    private static final String CALLS = "port.calls";

    private Path home;
    private JdbcCatalog owner;
    private Table theirs;

    @BeforeEach
    void createBothTables(@TempDir Path directory) throws IOException, SQLException {
        home = directory;
        IcebergTables.partitionedByPort(home.resolve("warehouse"));
        owner = IcebergTables.catalog(home.resolve("warehouse"));
        theirs = owner.loadTable(IcebergTables.NAME);
        Path definition = Files.writeString(home.resolve("table.yaml"), """
                table: port.calls
                columns: [{name: id, type: long, key: true}, {name: port, type: string}]
                sources: [{name: log, kind: log, lanes: 1, location: log}, {name: files, kind: files, location: files}]
                """);
        run("table create -f", definition, "--store-dir", home).text();
        attach("").text();
    }

    @AfterEach
    void dropTheTable() {
        owner.close();
        run("table drop", CALLS).text();
    }

    @Test
    void aPoolCountsTheAttachedRows() throws IOException {
        try (FedcatProcess unused = new FedcatProcess(cluster, "workers " + CALLS)) {
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(
                            () -> assertThat(run("table health port").text()).contains("healthy history 2 "));
        }
    }

    @Test
    void aProposedDefinitionTakesTheOwnersTable() throws IOException {
        String metadata = ((HasTableOperations) theirs).operations().current().metadataFileLocation();
        var proposed = run("table create port.proposed --from-iceberg", metadata);
        assertThat(proposed.err()).contains("fedcat table attach-iceberg port.proposed " + metadata);

        Path definition = Files.writeString(home.resolve("proposed.yaml"), proposed.out());
        run("table create port.other -f", definition).assertFailed(ExitCode.USAGE, "either --file");
        run("table create -f", definition, "--store-dir", home).text();
        run("table attach-iceberg port.proposed", metadata).text();

        assertThat(run("sql --csv", "SELECT id, port FROM port.proposed ORDER BY id")
                        .text())
                .isEqualTo(run("sql --csv", "SELECT id, port FROM port.calls ORDER BY id")
                        .text());
        run("table drop port.proposed").text();
    }

    @Test
    void verifyMissesNoRowThatTheOwnerHasDeleted() throws IOException, SQLException {
        IcebergTables.deleteFirstRowAt(theirs, "Santos");
        attach("--replace --accept-other-rows").text();

        assertThat(run("verify", CALLS).text()).contains("history 1", "No gap");
    }

    @Test
    void aFollowerTakesNoSnapshotThatRepeatsARowOfTheLog() throws IOException, SQLException {
        HttpServer rest = ownersCatalog();
        String follow = followOf(rest);
        try (Stores stores = new Stores()) {
            LakeFollower follower = new LakeFollower(
                    WorkerContext.of(client, stores, TableName.parse(CALLS), "follower"), "history", Duration.ZERO);
            ingest(4);
            run(follow).text();
            IcebergTables.append(home, theirs, 3, "Tema");
            follower.round();
            IcebergTables.append(home, theirs, 4, "Vigo");

            assertThatThrownBy(follower::round).hasMessageContaining("found 1 with the same key");
            assertThat(ids()).isEqualTo("1 2 3 4");

            run(follow + " --no-check").text();
            IcebergTables.append(home, theirs, 4, "Aden");
            theirs.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
            follower.round();
            assertThat(ids()).isEqualTo("1 2 3 4 4 4");
        } finally {
            rest.stop(0);
        }
    }

    @Test
    void aSnapshotThatIsFollowedDuringEachTryStarvesNoPublisherOrStatement() {
        run("bad-records --set-aside", CALLS).text();
        AtomicInteger tries = new AtomicInteger();
        try (Stores stores = new Stores()) {
            WorkerContext context = WorkerContext.of(client, stores, TableName.parse(CALLS), "slow")
                    .withListener(event -> {
                        if (event.step() == io.fedcat.workers.event.Step.STAGED && tries.incrementAndGet() < 5) {
                            attach("--replace").text();
                        }
                    });
            var table = client.cut(context.table()).join().table();
            stores.log(table, table.source("log"))
                    .append(0, List.of("torn".getBytes(UTF_8), "{\"id\": 3}".getBytes(UTF_8)));
            try (Publisher publisher = new Publisher(context, "log", Duration.ZERO)) {
                publisher.round();
            }
            RowChanges.Builder insert = new RowChanges.Builder(table, 0);
            insert.add(List.of(4L, "Vigo"));
            new Editor(context).apply(insert::build);
        }
        assertThat(ids()).isEqualTo("1 2 3 4");
        assertThat(tries).hasValue(2);
    }

    @Test
    void anAbsentColumnHidesNoOverlapInATableWithoutAKey() throws IOException {
        run("table create --store-dir", home, "-f", Files.writeString(home.resolve("keyless.yaml"), """
                table: port.keyless
                columns: [{name: id, type: long}, {name: seen, type: long}]
                sources: [{name: files, kind: files, location: keyless}]
                """))
                .text();
        run("sql", "INSERT INTO port.keyless VALUES (1, 7)").text();
        String attach = "table attach-iceberg port.keyless --absent seen "
                + ((HasTableOperations) theirs).operations().current().metadataFileLocation();

        run(attach).assertFailed(ExitCode.REFUSED, "found 1 with the same key");
        run(attach + " --no-check").text();
        assertThat(run("verify port.keyless").out()).contains("overlap");
        run("table drop port.keyless").text();
    }

    @Test
    void anAddedFieldMustFitTheOwnersOfItsName() throws IOException, SQLException {
        theirs.updateSchema()
                .addColumn(
                        "item",
                        Types.StructType.of(
                                Types.NestedField.optional(4, "sku", Types.StringType.get()),
                                Types.NestedField.optional(5, "size", Types.LongType.get())))
                .commit();
        IcebergTables.append(
                home,
                theirs,
                "Tema",
                "3 AS number, {sku: 'A1', size: 42::bigint} AS item",
                "number: 2, item: {__duckdb_field_id: 3, sku: 4, size: 5}");
        run("schema add-column port.calls item", "struct<sku: string>").text();
        attach("--replace --accept-other-rows").assertFailed(ExitCode.FAILED, "--map item=item");
        attach("--replace --accept-other-rows --map item=item").text();

        run("schema add-field port.calls item.size int").assertFailed(ExitCode.REFUSED, "give its type");
        var calls = client.cut(TableName.parse("port.calls")).join().table();
        for (String type : List.of("int", "string", "list<long>")) {
            SchemaEdit widen =
                    new SchemaEdit.Widen("item", ColumnType.parse("struct<sku: string, Size: %s>".formatted(type)));
            assertThatThrownBy(() -> client.submit(Commit.of(
                                    "test",
                                    new Alter(calls.name(), calls.schema().id(), List.of(widen))))
                            .join()
                            .orThrow())
                    .hasMessageContainingAll("item.size", "give its type");
        }
        run("schema add-field port.calls item.size long").text();

        assertThat(run("sql --csv", "SELECT item.sku, item.size FROM port.calls WHERE id = 3")
                        .text())
                .contains("A1,42");
    }

    @Test
    void aStatementChangesOnlyTheTablesOwnRows() throws IOException {
        ingest(3);
        ingest(4);

        assertThat(run("sql", "DELETE FROM port.calls WHERE id IN (1, 3)").err())
                .contains("attached history");
        assertThat(ids()).isEqualTo("1 2 3 4");
        run("sql", "DELETE FROM port.calls WHERE id IN (1, 3) AND \"origin-source\" IS NOT NULL")
                .text();
        run("correct port.calls --key id=2 --delete").assertFailed(ExitCode.REFUSED, "attached history");

        assertThat(ids()).isEqualTo("1 2 4");
        run("verify", CALLS).text();
    }

    @Test
    void fedcatWritesNothingWhereTheOwnerRemovesOrphans() throws IOException {
        List<Path> before = ownersFiles();
        ingest(3);
        move("history").assertFailed(ExitCode.REFUSED, "an attached table");
        String inside = theirs.location() + "/_fedcat";
        Path source =
                Files.writeString(home.resolve("source.yaml"), "{name: inside, kind: files, location: " + inside + "}");
        run("table attach port.calls -f", source).assertFailed(ExitCode.FAILED, "remove_orphan_files");

        move("files").text();
        run("folder --once", CALLS).text();
        run("collector --once", CALLS).text();
        run("verify", CALLS).text();

        // The catalog opens no store, so a commit through the API is saved. The mover is what refuses.
        TableName name = TableName.parse(CALLS);
        long schemaId = client.cut(name).join().table().schema().id();
        client.submit(Commit.of("test", new AttachSource(name, schemaId, SourceSpec.files("inside", inside))))
                .join()
                .orThrow();
        ingest(4);
        assertThat(move("inside").exitCode()).isNotZero();
        assertThat(run("verify", CALLS).out()).contains("endangered", "remove_orphan_files");

        assertThat(ownersFiles()).isEqualTo(before);
        assertThat(ids()).isEqualTo("1 2 3 4");
    }

    /** Parquet asks writers to leave NaN out of the bounds. Only the newest ones also count it, as DuckDB does. */
    @Test
    void aFilterFindsANanThatTheFootersBoundsLeaveOut() throws IOException, SQLException {
        theirs.updateSchema().addColumn("delta", Types.DoubleType.get()).commit();
        Path file = home.resolve("nan.parquet");
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckdb.createStatement()) {
            statement.execute(
                    """
                    COPY (SELECT 'Oslo' AS port, 10 + range::int AS number, if(range = 1, 'NaN'::double, range) AS delta FROM range(3))
                    TO '%s' (FIELD_IDS {port: 1, number: 2, delta: %d})""".formatted(file, theirs.schema().findField("delta").fieldId()));
        }
        boundLastColumn(file, 0, 2);
        theirs.newAppend()
                .appendFile(DataFiles.builder(theirs.spec())
                        .withPath(file.toString())
                        .withPartitionPath("port=Oslo")
                        .withRecordCount(3)
                        .withFileSizeInBytes(Files.size(file))
                        .build())
                .commit();
        run("schema add-column port.calls delta double").text();
        attach("--replace --accept-other-rows --map delta=delta").text();

        assertThat(run("sql --csv", "SELECT id FROM port.calls WHERE delta > 1e9")
                        .text()
                        .lines())
                .containsExactly("id", "11");
    }

    /** PyArrow wrote the file with {@code use_dictionary=False}. Its notes are a, null, a and null, and their page's header has bounds. */
    @Test
    void aTestForNullFindsOnlyTheNullsBesideOneText() throws IOException {
        theirs.updateSchema().addColumn("note", Types.StringType.get()).commit();
        assertThat(theirs.schema().findField("note").fieldId()).isEqualTo(3);
        appendOneTextAndNulls("notes.parquet");
        run("schema add-column port.calls note string").text();
        attach("--replace --accept-other-rows --map note=note").text();

        for (String test : List.of(
                "note IS NULL",
                "note IS DISTINCT FROM 'a'",
                "coalesce(note, 'b') = 'b'",
                "(note IS NULL OR note > 'b')",
                "(note IS NULL OR note IN ('x', 'z'))",
                "((note IS NULL AND id <> 10) OR (note = 'x' AND id = 10))")) {
            assertThat(run("sql --csv", "SELECT id FROM port.calls WHERE %s ORDER BY id".formatted(test))
                            .text()
                            .lines())
                    .as(test)
                    .containsExactly("id", "1", "2", "11", "13");
        }
        assertThat(run("sql --csv", "SELECT count(*) AS n FROM port.calls WHERE note = 'a'")
                        .text())
                .isEqualTo("n\n2\n");
    }

    /** Once a limit has been filled with texts, DuckDB asks its reader for nulls and for texts beyond those. */
    @Test
    void anOrderWithNullsFirstFindsOnlyTheNullsBesideOneText() throws IOException {
        theirs.updateSchema().addColumn("note", Types.StringType.get()).commit();
        theirs.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        for (int copy = 0; copy < 5; copy++) {
            appendOneTextAndNulls("notes-" + copy + ".parquet");
        }
        run("schema add-column port.calls note string").text();
        attach("--replace --accept-other-rows --map note=note").text();

        assertThat(run(
                                "sql --csv --threads 1",
                                "SELECT count(note) AS n FROM (SELECT note FROM port.calls ORDER BY note NULLS FIRST LIMIT 11)")
                        .text())
                .isEqualTo("n\n1\n");
    }

    private void appendOneTextAndNulls(String name) throws IOException {
        Path file = Files.copy(Path.of("src/test/resources/one-text-and-nulls.parquet"), home.resolve(name));
        theirs.newAppend()
                .appendFile(DataFiles.builder(theirs.spec())
                        .withPath(file.toString())
                        .withPartitionPath("port=Oslo")
                        .withRecordCount(4)
                        .withFileSizeInBytes(Files.size(file))
                        .build())
                .commit();
    }

    private static void boundLastColumn(Path file, double least, double most) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = littleEndian(bytes).getInt(bytes.length - 8);
        int start = bytes.length - 8 - length;
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, length));
        List<ColumnChunk> columns = footer.getRow_groups().get(0).getColumns();
        columns.get(columns.size() - 1)
                .getMeta_data()
                .setStatistics(new Statistics()
                        .setMin_value(littleEndian(new byte[8]).putDouble(least).array())
                        .setMax_value(littleEndian(new byte[8]).putDouble(most).array()));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(bytes, 0, start);
        Util.writeFileMetaData(footer, out);
        out.write(littleEndian(new byte[4]).putInt(out.size() - start).array());
        out.write(bytes, bytes.length - 4, 4);
        Files.write(file, out.toByteArray());
    }

    private static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Test
    void theOwnerMayDeleteOldMetadataFilesAfterEachCommit() throws IOException, SQLException {
        Path attached = Path.of(metadata());
        theirs.updateProperties()
                .set("write.metadata.delete-after-commit.enabled", "true")
                .set("write.metadata.previous-versions-max", "1")
                .commit();
        IcebergTables.append(home, theirs, 8, "Lagos");
        IcebergTables.append(home, theirs, 9, "Haifa");

        assertThat(attached).doesNotExist();
        assertThat(ids()).isEqualTo("1 2");
    }

    @Test
    void afterTheOwnerExpiresTheSnapshotTheAttachmentMovesOnOrIsDetached() throws IOException, SQLException {
        ingest(3);
        move("files").text();
        run("folder --once", CALLS).text();

        rewriteAndExpire();
        run("sql", "FROM port.calls").assertFailed(ExitCode.FAILED, "--source history --replace");
        run("collector --once", CALLS).text();
        assertThat(attach("--replace").err()).contains("changed no row");
        assertThat(ids()).isEqualTo("1 2 3");

        IcebergTables.append(home, theirs, 3, "Busan");
        attach("--replace").assertFailed(ExitCode.REFUSED, "the attached snapshot has 2, and the new one has 3");
        attach("--replace --accept-other-rows").assertFailed(ExitCode.REFUSED, "found 1 with the same key");
        attach("--replace --accept-other-rows --no-check").text();
        assertThat(run("verify", CALLS).assertFailed(ExitCode.FAILED, "faults").out())
                .contains("overlap: 1 row");

        rewriteAndExpire();
        run("table detach port.calls history").assertFailed(ExitCode.REFUSED, "--discard");
        run("table detach port.calls history --discard").text();
        run("collector --once", CALLS).text();
        assertThat(ids()).isEqualTo("3");
    }

    @Test
    void rowsThatTheTableHasAlreadyAreNotAttached() throws IOException {
        run("table detach port.calls history --discard").text();
        ingest(2);
        ingest(3);

        attach("").assertFailed(ExitCode.REFUSED, "found 1 with the same key");
        move("files").text();
        attach("").assertFailed(ExitCode.REFUSED, "--no-check");

        assertThat(ids()).isEqualTo("2 3");
    }

    @Test
    void aRowOfTheHistoryEntersByNoCommand() throws IOException, SQLException {
        IcebergTables.append(home, theirs, 3, "Tema");
        attach("--replace --accept-other-rows").text();
        run("schema add-column port.calls note string").text();
        Path same = Files.writeString(home.resolve("same.csv"), "id,port\n9,Aden\n3,Tema\n");
        for (String command : List.of("ingest", "load")) {
            run(command, CALLS, same).assertFailed(ExitCode.FAILED, "id=3 of 'history', which would show twice");
        }
        run("sql", "INSERT INTO port.calls VALUES (3, 'Tema', NULL)").assertFailed(ExitCode.FAILED, "would show twice");
        assertThat(ids()).isEqualTo("1 2 3");

        ingest(3);
        run("sql", "INSERT INTO port.calls VALUES (3, 'Tema', 'again')").text();
        attach("--replace --no-check").text();
        run("ingest", CALLS, same).text();
        assertThat(ids()).isEqualTo("1 2 3 3 3 3 9");
    }

    @Test
    void aProducersRowWithAKeyOfTheHistoryShowsInTheHealth() throws IOException {
        ingest(7);
        var ours = client.cut(TableName.parse(CALLS)).join().table();
        try (Stores stores = new Stores()) {
            OverlapWatch watch = new OverlapWatch(WorkerContext.of(client, stores, ours.name(), "watch"));
            watch.drain();
            assertThat(watch.concerns()).isEmpty();

            stores.log(ours, ours.source("log")).append(0, List.of("{\"id\": 2}".getBytes(UTF_8)));
            run("publisher --once", CALLS).text();
            move("files").text();
            try (FedcatProcess unused = new FedcatProcess(cluster, "workers " + CALLS)) {
                await().atMost(Duration.ofSeconds(90))
                        .untilAsserted(() ->
                                assertThat(run("table health port").out()).contains("failing", "id=2 of 'history'"));
            }
            watch.drain();
            assertThat(watch.concerns()).hasSize(1);

            run("sql", "DELETE FROM port.calls WHERE id = 2 AND \"origin-source\" IS NOT NULL")
                    .text();
            watch.drain();
            assertThat(watch.concerns()).isEmpty();

            // An idle table asks no store.
            Files.delete(Path.of(attachedPointer().path().replaceFirst("^file:", "")));
            watch.drain();
        }
    }

    @Test
    void aRowThatRacesAFollowersCommitShowsInTheHealth() throws IOException, SQLException {
        IcebergTables.append(home, theirs, 9, "Aden");
        attach("--replace --accept-other-rows").text();
        ingest(7);
        move("files").text();
        try (Stores stores = new Stores()) {
            OverlapWatch watch = new OverlapWatch(WorkerContext.of(client, stores, TableName.parse(CALLS), "watch"));
            watch.drain();
            assertThat(watch.concerns()).isEmpty();

            // The commit of a follower that had compared before the row came.
            IcebergTables.append(home, theirs, 7, "Tema");
            replaceWith(Stores.inspect(metadata()).comparingKeys());
            watch.drain();
            assertThat(watch.concerns()).singleElement().asString().contains("id=7 of 'history'");
        }
    }

    @Test
    void aFollowerDoesNotReadGroupsThatFailedInEveryRound() throws IOException, SQLException {
        IcebergTables.append(home, theirs, 3, "Tema");
        HttpServer rest = ownersCatalog();
        try (Stores stores = new Stores()) {
            run(followOf(rest)).text();
            ExistingTable existing =
                    Stores.inspect(metadata()).following(attachedPointer().followed());
            replaceWith(existing.withSums(new FileSums(
                    Objects.requireNonNull(existing.pointer().sums()).byGroup(), SumList.EMPTY, null)));
            Path tema = Path.of(theirs.location(), "data/port=Tema/0.parquet");
            byte[] sound = flipABit(tema);
            IcebergTables.append(home, theirs, 4, "Vigo");
            LakeFollower follower = new LakeFollower(
                    WorkerContext.of(client, stores, TableName.parse(CALLS), "follower"), "history", Duration.ZERO);
            assertThatThrownBy(follower::round).hasMessageContaining("to add up");

            // Only a round that read the file could tell that it is sound again.
            Files.write(tema, sound);
            IcebergTables.append(home, theirs, 5, "Aden");
            assertThatThrownBy(follower::round).hasMessageContaining("to add up");

            run(followOf(rest)).text();
            IcebergTables.append(home, theirs, 6, "Busan");
            follower.round();
            assertThat(ids()).isEqualTo("1 2 3 4 5 6");
        } finally {
            rest.stop(0);
        }
    }

    private static void replaceWith(ExistingTable existing) {
        var calls = client.cut(TableName.parse(CALLS)).join().table();
        SourceSpec spec = new ColumnMatcher(existing, calls, Map.of(), List.of()).asSource("history");
        client.submit(Commit.of(
                        "test",
                        AttachSource.replacing(calls.name(), calls.schema().id(), spec)))
                .join()
                .orThrow();
    }

    @Test
    void rowsThatWaitInTheLogToBePublishedAreNotAttached() {
        run("table detach port.calls history --discard").text();
        io.fedcat.model.table.Table ours =
                client.cut(TableName.parse(CALLS)).join().table();
        try (Stores stores = new Stores()) {
            stores.log(ours, ours.source("log")).append(0, List.of("{\"id\": 1}".getBytes(UTF_8)));
        }

        attach("").assertFailed(ExitCode.REFUSED, "found 1 with the same key");
    }

    @Test
    void aColumnThatIsRemappedToAFieldOfAnotherTypeFailsQueriesThatOnlySelectIt() {
        // The owner's field of ids becomes free for a column of strings.
        int ids = theirs.schema().findField("id").fieldId();
        run("schema remap-column port.calls id history 999").text();
        run("schema remap-column port.calls port history " + ids).text();

        run("sql --csv", "SELECT port FROM port.calls").assertFailed(ExitCode.FAILED, "history");
        run("verify", CALLS).assertFailed(ExitCode.FAILED, "faults");
    }

    @Test
    void aFlippedBitInAPageWithoutACrcFailsTheQueryUntilItIsRestored() throws IOException, SQLException {
        IcebergTables.append(home, theirs, 3, "Tema");
        attach("--replace --accept-other-rows").text();

        assertAFlippedBitFailsTheQuery();
    }

    @Test
    void aReplacementTakesNoDamagedFileForSoundUnlessItIsTold() throws IOException, SQLException {
        IcebergTables.append(home, theirs, 3, "Tema");
        attach("--replace --accept-other-rows").text();
        flipABit(Path.of(theirs.location(), "data/port=Tema/0.parquet"));
        IcebergTables.append(home, theirs, 4, "Vigo");

        for (String options : List.of("--accept-other-rows", "--map port=port")) {
            attach("--replace " + options).text();
            run("sql --csv", "FROM port.calls").assertFailed(ExitCode.FAILED, "--replace --no-checksums");
        }
        IcebergTables.append(home, theirs, 5, "Aden");
        theirs.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        attach("--replace --accept-other-rows").text();
        run("sql --csv", "FROM port.calls").assertFailed(ExitCode.FAILED, "port=Tema");

        attach("--replace --no-checksums").text();
        attach("--replace").text();
        assertThat(ids()).isEqualTo("1 2 3 4 5");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, FileSums.MOST_IN_A_CUT})
    void eachFileKeepsItsChecksumWhateverTheOwnerRemovesAndExpires(int more) throws IOException, SQLException {
        IcebergTables.append(home, theirs, 3, "Tema");
        IcebergTables.append(home, theirs, 4, "Vigo");
        Path tema = Path.of(theirs.location(), "data/port=Tema/0.parquet");
        appendCopiesOfVigo(more, tema);
        HttpServer rest = ownersCatalog();
        try (Stores stores = new Stores()) {
            LakeFollower follower = new LakeFollower(
                    WorkerContext.of(client, stores, TableName.parse(CALLS), "follower"), "history", Duration.ZERO);
            run(followOf(rest)).text();
            assertThat(attachedPointer().toString()).hasSizeLessThan(1000).doesNotContain("~");
            flipABit(tema);

            deleteAndExpire("Santos");
            follower.round();
            assertThat(attachedPointer().path())
                    .isEqualTo(theirs.currentSnapshot().manifestListLocation());
            ports().assertFailed(ExitCode.FAILED, "port=Tema");

            deleteAndExpire("Tema");
            follower.round();
            assertThat(ports().text().lines()).containsExactly("port", "Vigo");
        } finally {
            rest.stop(0);
        }
    }

    @Test
    void aLongListOfChecksumsIsKeptForAsLongAsAVersionNamesIt() throws IOException, SQLException {
        IcebergTables.append(home, theirs, 4, "Vigo");
        appendCopiesOfVigo(FileSums.MOST_IN_A_CUT, home);
        attach("--replace --accept-other-rows").text();
        attach("--replace").text();
        Path newest = listsOfSums().stream()
                .filter(list ->
                        attachedPointer().toString().contains(list.getFileName().toString()))
                .findAny()
                .orElseThrow();
        Path neverSaved = Files.createFile(newest.resolveSibling("1-0123456789abcdef-01234567"));
        Path beingSaved = Files.createFile(newest.resolveSibling(
                client.cut(TableName.parse(CALLS)).join().table().schema().id() + "-0123456789abcdef-01234567"));

        run("collector --once", CALLS).text();
        assertThat(listsOfSums()).hasSize(3).contains(newest, beingSaved).doesNotContain(neverSaved);
        run("table detach port.calls files").assertFailed(ExitCode.REFUSED, "checksums");

        Path store = newest.resolve("../../../..").normalize();
        Path copy = store.resolveSibling("copy");
        try (Stream<Path> all = Files.walk(store)) {
            for (Path each : all.filter(path -> !path.equals(newest)).toList()) {
                Files.copy(each, copy.resolve(store.relativize(each)));
            }
        }
        run("table relocate port.calls files", copy.toString())
                .assertFailed(ExitCode.FAILED, "could not read the checksums");
        Path copied = Files.copy(newest, copy.resolve(store.relativize(newest)));
        run("table relocate port.calls files", copy.toString()).text();
        assertThat(ports().text()).contains("Vigo");

        Files.write(copied, new byte[12]);
        ports().assertFailed(ExitCode.FAILED, "--replace --no-checksums");
        attach("--replace").assertFailed(ExitCode.FAILED, "--replace --no-checksums");
        attach("--replace --no-checksums").text();
        attach("--replace").text();
        assertThat(ports().text()).contains("Vigo");
    }

    @Test
    void theSumsOfGroupsStillCountAndAreProvedBeforeTheyBecomeAList() throws IOException, SQLException {
        IcebergTables.append(home, theirs, 3, "Tema");
        ExistingTable existing = Stores.inspect(metadata());
        FileSums groups =
                new FileSums(Objects.requireNonNull(existing.pointer().sums()).byGroup(), SumList.EMPTY, null);
        replaceWith(existing.withSums(groups));
        assertAFlippedBitFailsTheQuery();

        Path tema = Path.of(theirs.location(), "data/port=Tema/0.parquet");
        byte[] sound = flipABit(tema);
        attach("--replace").assertFailed(ExitCode.FAILED, "port=Tema");
        deleteAndExpire("Santos");
        attach("--replace --accept-other-rows").assertFailed(ExitCode.FAILED, "--replace --no-checksums");

        Files.write(tema, sound);
        attach("--replace --accept-other-rows").text();
        assertThat(attachedPointer().toString()).doesNotContain("~");
        assertAFlippedBitFailsTheQuery();
    }

    /** The first would have shared its checksum with the other file below format level 18. */
    private void appendCopiesOfVigo(int count, Path other) throws IOException {
        Path vigo = Path.of(theirs.location(), "data/port=Vigo/0.parquet");
        AppendFiles append = theirs.newAppend();
        for (Path copy : IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> vigo.resolveSibling(number + ".parquet"))
                .dropWhile(path -> FileSums.groupOf(path.toString()) != FileSums.groupOf(other.toString()))
                .limit(count)
                .toList()) {
            append.appendFile(DataFiles.builder(theirs.spec())
                    .withPath(Files.copy(vigo, copy).toString())
                    .withPartitionPath("port=Vigo")
                    .withRecordCount(1)
                    .withFileSizeInBytes(Files.size(vigo))
                    .build());
        }
        append.commit();
    }

    private void deleteAndExpire(String port) {
        theirs.newDelete().deleteFromRowFilter(Expressions.equal("port", port)).commit();
        theirs.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }

    private static Run ports() {
        return run("sql --csv", "SELECT DISTINCT port FROM port.calls WHERE id >= 3");
    }

    private List<Path> listsOfSums() throws IOException {
        try (Stream<Path> all = Files.walk(home)) {
            return all.filter(path -> path.toString().contains("/sums/")).toList();
        }
    }

    /** Returns the sound bytes. */
    private static byte[] flipABit(Path file) throws IOException {
        byte[] sound = Files.readAllBytes(file);
        byte[] flipped = sound.clone();
        flipped[new String(sound, StandardCharsets.ISO_8859_1).indexOf("Tema")] ^= 1;
        Files.write(file, flipped);
        return sound;
    }

    private void assertAFlippedBitFailsTheQuery() throws IOException {
        Path file = Path.of(theirs.location(), "data/port=Tema/0.parquet");
        byte[] sound = flipABit(file);
        run("sql --csv", "FROM port.calls").assertFailed(ExitCode.FAILED, "damaged");
        Files.write(file, sound);
        assertThat(run("sql --csv", "FROM port.calls").text()).contains("3,Tema");
    }

    @Test
    void aFollowerTakesTheChecksumsThatAnEarlierReleaseDidNotUnlessNoneAreWanted() throws IOException, SQLException {
        HttpServer rest = ownersCatalog();
        try (Stores stores = new Stores()) {
            LakeFollower follower = new LakeFollower(
                    WorkerContext.of(client, stores, TableName.parse(CALLS), "follower"), "history", Duration.ZERO);
            run(followOf(rest) + " --no-checksums").text();
            for (int id : List.of(3, 4)) {
                IcebergTables.append(home, theirs, id, id == 3 ? "Tema" : "Aden");
                follower.round();
                assertThat(attachedPointer().sums()).isNull();
            }

            var calls = client.cut(TableName.parse(CALLS)).join().table();
            SourceSpec earlier = new ColumnMatcher(
                            Stores.inspect(metadata(), false, null)
                                    .following(attachedPointer().followed()),
                            calls,
                            Map.of(),
                            List.of())
                    .asSource("history");
            client.submit(Commit.of(
                            "test",
                            AttachSource.replacing(calls.name(), calls.schema().id(), earlier)))
                    .join()
                    .orThrow();
            IcebergTables.append(home, theirs, 5, "Vigo");
            follower.round();
        } finally {
            rest.stop(0);
        }

        assertAFlippedBitFailsTheQuery();
    }

    private ManifestListPointer attachedPointer() {
        var history = client.cut(TableName.parse(CALLS)).join().table().source("history");
        return ManifestListPointer.parse(
                        Objects.requireNonNull(history.files().snapshot()).metadata())
                .orElseThrow();
    }

    private HttpServer ownersCatalog() throws IOException {
        HttpServer rest = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        rest.createContext("/", call -> {
            String metadata =
                    ((HasTableOperations) theirs).operations().current().metadataFileLocation();
            try (call) {
                call.sendResponseHeaders(200, 0);
                call.getResponseBody().write(Json.write(Map.of("metadata-location", metadata)));
            }
        });
        rest.start();
        return rest;
    }

    private static String followOf(HttpServer rest) {
        return "table attach-iceberg port.calls old.calls --replace --follow --rest http://127.0.0.1:"
                + rest.getAddress().getPort();
    }

    private void rewriteAndExpire() throws IOException {
        RewriteFiles rewrite = theirs.newRewrite()
                .validateFromSnapshot(theirs.currentSnapshot().snapshotId());
        try (CloseableIterable<FileScanTask> tasks = theirs.newScan().planFiles()) {
            for (FileScanTask task : tasks) {
                DataFile old = task.file();
                Path path = Path.of(old.location().replaceFirst("^file:", ""));
                Path copy = Files.copy(path, path.resolveSibling("0" + path.getFileName()));
                rewrite.deleteFile(old)
                        .addFile(DataFiles.builder(theirs.spec())
                                .copy(old)
                                .withPath(copy.toString())
                                .build());
            }
        }
        rewrite.commit();
        theirs.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }

    private Run attach(String options) {
        return run("table attach-iceberg port.calls " + options, metadata());
    }

    private String metadata() {
        return ((HasTableOperations) theirs).operations().refresh().metadataFileLocation();
    }

    private void ingest(int id) throws IOException {
        run(
                        "ingest",
                        CALLS,
                        Files.writeString(
                                home.resolve("row.jsonl"), "{\"id\": %d, \"port\": \"Busan\"}\n".formatted(id)))
                .text();
    }

    private static Run move(String to) {
        return run("mover port.calls --from log --leave 0s --once --to", to);
    }

    private static String ids() {
        return run("sql --csv", "SELECT string_agg(id, ' ' ORDER BY id) FROM port.calls")
                .text()
                .lines()
                .toList()
                .get(1);
    }

    private List<Path> ownersFiles() throws IOException {
        try (Stream<Path> all = Files.walk(Path.of(theirs.location()))) {
            return all.sorted().toList();
        }
    }
}
