package io.fedcat.statements;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fedcat.client.PinnedCut;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.local.Patience;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetBadRecords;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.TableRecovery;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.recovery.salvage.TableSalvager;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.KeyMemory;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.keyed.Rekeying;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A keyed table on a local log, under its publisher, statements and the other workers. */
class KeyedTableIT extends KeyedTables {
    @Test
    void aReplayChangesNothingWhicheverPublisherMeetsItAndWhereverTheRowsAre() {
        create(ORDERED);
        Random random = new Random(1);
        Map<Integer, String> expected = new TreeMap<>();
        List<String> sent = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            for (int i = 0; i < 300; i++) {
                int id = random.nextInt(200);
                boolean deletes = random.nextInt(4) == 0;
                expected.compute(id, (key, old) -> deletes ? null : id + ":v" + sent.size());
                sent.add(deletes ? delete(id, sent.size()) : put(id, sent.size(), "v" + sent.size()));
            }
            append(0, sent.subList(sent.size() - 300, sent.size()));
            append(1, sent.subList(0, random.nextInt(sent.size())));
            publish(round % 3 == 0 ? new Publisher(context(), "log", Duration.ZERO) : publisher);
            if (round % 4 == 1) {
                moveAndFold();
            }
            assertThat(rows()).containsExactlyElementsOf(expected.values());
        }
        assertVerified();
    }

    @Test
    void aReplayEndsAsTheStreamDidThoughSomeRecordsHaveNoOrder() {
        create(ORDERED);
        for (int replay = 0; replay < 2; replay++) {
            send(put(1, 1, "a"), "{\"id\":1,\"fedcat:op\":\"d\"}", put(1, 5, "b"));
            send("{\"id\":2,\"status\":\"c\"}", delete(2, 9));
            assertThat(rows()).containsExactly("1:b");
        }
        String[] stream = {"{\"id\":3,\"status\":\"stale\"}", put(3, 4, "latest")};
        send(stream);
        statements.execute("DELETE FROM port.loads WHERE id = 3");
        send(stream);
        assertThat(rows()).containsExactly("1:b");
    }

    @Test
    void statementsKeepKeysApartAndOutlastAReplay() {
        create(ORDERED);
        String[] stream = {put(1, 1, "a"), put(2, 2, "b"), put(3, 3, "c"), put(4, 4, "d")};
        send(stream);
        statements.execute("UPDATE port.loads SET status = 'mended' WHERE id = 1");
        statements.execute("DELETE FROM port.loads WHERE id = 2");
        statements.execute("UPDATE port.loads SET id = 5 WHERE id = 3");
        statements.execute("INSERT INTO port.loads VALUES (6, 1, 'new')");
        for (String doubling : List.of(
                "INSERT INTO port.loads VALUES (4, 9, 'again')",
                "INSERT INTO port.loads VALUES (7, 9, 'once'), (7, 9, 'twice')",
                "UPDATE port.loads SET id = 4 WHERE id = 1")) {
            assertThatThrownBy(() -> statements.execute(doubling)).hasMessageContaining("would have two");
        }

        send(stream);
        assertThat(rows()).containsExactly("1:mended", "4:d", "5:c", "6:new");
        send(put(1, 5, "e"), put(2, 6, "f"), put(6, 7, "g"), delete(5, 8));
        assertThat(rows()).containsExactly("1:e", "2:f", "4:d", "6:g");
        assertVerified();
    }

    @Test
    void anInsertIsRefusedIfItsKeyArrivesBeforeItsCommit() {
        create(ORDERED);
        send(put(1, 1, "a"));
        assertThatThrownBy(() -> new Editor(context()).apply(() -> {
                    PinnedCut cut = client.cut(TABLE).join();
                    RowChanges.Builder changes = new RowChanges.Builder(cut.table(), cut.version());
                    changes.add(List.of(2, 1L, "inserted"));
                    send(put(2, 2, "b"));
                    return changes.build();
                }))
                .hasMessageContaining("id=2 would have two");
        assertThat(rows()).containsExactly("1:a", "2:b");
    }

    @Test
    void aWidenedKeyKeepsItsRowAndItsGrave() {
        create(ORDERED);
        send(put(-1, 1, "a"), put(2, 2, "b"), delete(2, 3));
        moveAndFold();
        alter(new SchemaEdit.Widen("id", ColumnType.parse("long")));
        send(put(-1, 4, "c"), put(2, 2, "b"));
        assertThat(rows()).containsExactly("-1:c");
    }

    @Test
    void aTableWhoseKeysDoNotFitBesideAnothersWaitsUntilThereIsRoom() {
        create(ORDERED);
        append(0, IntStream.range(0, 50_000).mapToObj(id -> put(id, 1, "a")).toList());
        try (KeyMemory.Share ofOtherTables = KeyMemory.OF_PUBLISHERS.reserve(0)) {
            publish(publisher);
            ofOtherTables.settle();
            long room = fill(ofOtherTables);
            append(
                    0,
                    IntStream.range(50_000, 100_000)
                            .mapToObj(id -> put(id, 1, "a"))
                            .toList());
            assertThatThrownBy(publisher::drain).hasMessageContaining("other keyed tables take");

            append(0, List.of(put(0, 2, "b")));
            assertThatThrownBy(publisher::drain).hasMessageContaining("Raise -Xmx");
            assertThat(fill(ofOtherTables))
                    .as("what the refused index gave back")
                    .isGreaterThan(1 << 20);
            ofOtherTables.add(-room);
            publish(publisher);
            assertThat(rows()).hasSize(100_000).startsWith("0:b");

            fill(ofOtherTables);
            publisher.close();
            assertThat(fill(ofOtherTables))
                    .as("what the closed publisher gave back")
                    .isGreaterThan(2 << 20);
        }
    }

    /** Takes all the room that is left, and says how much that was. */
    private static long fill(KeyMemory.Share share) {
        long taken = 0;
        for (long bytes = KeyMemory.BYTES; bytes > 0; bytes /= 2) {
            long more = bytes;
            taken += catchThrowable(() -> share.add(more)) == null ? more : 0;
        }
        return taken;
    }

    @Test
    void onlyTheLatestDeletesAreRemembered() {
        create(new UpsertSpec(List.of("seq"), null, 4));
        IntStream.range(0, 20).forEach(id -> send(delete(id, 9)));
        append(0, IntStream.range(0, 20).mapToObj(id -> put(id, 1, "old")).toList());
        publish(new Publisher(context(), "log", Duration.ZERO));
        assertThat(rows()).contains("0:old", "7:old").doesNotContain("16:old", "17:old", "18:old", "19:old");
    }

    @Test
    void debeziumsSnapshotHasNoOrderAndItsPlaceholdersAreFilled() {
        create(DEBEZIUM);
        String unchanged = "__debezium_unavailable_value";
        send(envelope("r", 1, 100, "a"), envelope("r", 2, 100, "b"), envelope("r", 3, 100, "c"));
        moveAndFold();
        publisher = new Publisher(context().withSegmenting(Segmenting.ALWAYS), "log", Duration.ZERO);
        String[] stream = {
            envelope("u", 1, 90, "in flight"),
            envelope("u", 2, 101, unchanged),
            envelope("u", 2, 102, unchanged),
            "{\"schema\":{\"type\":\"struct\"},\"payload\":%s}".formatted(envelope("d", 3, 103, "")),
            envelope("c", 4, 104, "d"),
            envelope("u", 4, 105, unchanged)
        };
        for (int replay = 0; replay < 2; replay++) {
            send(stream);
            assertThat(rows()).containsExactly("1:in flight", "2:b", "4:d");
            assertVerified();
        }
        alter(new SchemaEdit.Add("port", ColumnType.parse("string")));
        assertThat(table().source("log").mapping().get(3).name()).isEqualTo("after.port");
        moveAndFold();
        assertThat(rows()).containsExactly("1:in flight", "2:b", "4:d");
        assertVerified();
    }

    @Test
    void anInsertThatWaitedForItsKeysDeleteShowsThoughItsPositionIsLower() {
        create(DEBEZIUM);
        String[] stream = {
            committedAfter(5, envelope("c", 1, 10, "first")),
            committedAfter(15, envelope("u", 1, 20, "closed")),
            committedAfter(15, envelope("d", 1, 40, "")),
            committedAfter(45, envelope("c", 1, 30, "second"))
        };
        for (int from = 0; from < stream.length; from++) {
            Stream.of(stream).skip(from).forEach(this::send);
            assertThat(rows()).containsExactly("1:second");
        }
        send(committedAfter(50, envelope("d", 1, 60, "")));
        send(stream);
        assertThat(rows()).isEmpty();
    }

    @Test
    void aSnapshotKeepsTheValuesOfAnOrderThatIsTheSourcesOwnColumn() {
        create(DEBEZIUM);
        alter(new SchemaEdit.Remap("seq", "log", "after.seq"));
        send("{\"op\":\"r\",\"after\":%s}".formatted(put(1, 7, "a")));
        send("{\"op\":\"u\",\"after\":%s}".formatted(put(1, 6, "older")));
        moveAndFold();
        assertThat(engine.query("SELECT seq FROM port.loads", CutSource.newest(client))
                        .toList()
                        .get(0)
                        .get(0))
                .isEqualTo(7L);
    }

    @Test
    void aRecordWithoutAKeyStopsOnlyItsLaneUntilItIsSetAside() {
        create(ORDERED);
        append(1, List.of("{\"seq\":1}", put(2, 2, "b")));
        send(put(1, 1, "a"));
        assertThat(rows()).containsExactly("1:a");
        assertThat(publisher.obstacle().orElseThrow()).contains("a value for the key 'id'", "Lane 1");

        save(new SetBadRecords(TABLE, table().schema().id(), "log", BadRecords.SET_ASIDE));
        send(put(1, 3, "c"));
        assertThat(rows()).containsExactly("1:c", "2:b");
        assertThat(publisher.obstacle()).isEmpty();
        assertThat(table().edits().setAside()).isEqualTo(1);
        moveAndFold();
        assertVerified();
    }

    @Test
    void aDamagedRecordStopsOnlyItsLane() throws IOException {
        create(ORDERED);
        append(1, IntStream.range(2, 1000).mapToObj(id -> put(id, 1, "sound")).toList());
        append(1, List.of(put(2, 2, "b")));
        try (Stream<Path> files = Files.list(dir.resolve("log/lane-1"))) {
            Path segment = files.filter(file -> file.toString().endsWith(".segment"))
                    .findAny()
                    .orElseThrow();
            Files.writeString(
                    segment, Files.readString(segment, ISO_8859_1).replaceFirst("sound", "round"), ISO_8859_1);
        }
        send(put(1, 1, "a"));
        assertThat(rows()).containsExactly("1:a");
        assertThat(publisher.obstacle().orElseThrow()).contains("Lane 1");
        send(put(1, 2, "c"));
        assertThat(rows()).containsExactly("1:c");
    }

    @Test
    void anExistingTableBecomesKeyedOnlyWithoutItsDuplicates() {
        create(null);
        send(put(1, 2, "late"), put(1, 1, "early"), put(2, 1, "first"));
        moveAndFold();
        send(put(2, 1, "second"));

        assertThat(Rekeying.apply(context(), ORDERED, Set.of())).isEqualTo(2);
        assertThat(rows()).hasSize(4);
        assertThat(Rekeying.apply(context(), ORDERED, Set.of(Rekeying.Loss.DUPLICATES)))
                .isEqualTo(2);
        assertThat(rows()).containsExactly("1:late", "2:second");
        send(put(1, 1, "early"), delete(2, 2));
        assertThat(rows()).containsExactly("1:late");
    }

    @Test
    void theCatalogRefusesWhatCouldDoubleAKeyAndVerifyFindsWhatItCannotSee() {
        create(ORDERED);
        send(put(1, 1, "a"));
        append(0, List.of(put(1, 2, "b")));
        Table table = table();
        long schema = table.schema().id();
        assertThatThrownBy(() -> alter(new SchemaEdit.Drop("seq"))).hasMessageContaining("order_by");
        assertThatThrownBy(() -> alter(new SchemaEdit.Remap("id", "log", "other")))
                .hasMessageContaining("shows no rows");
        assertThatThrownBy(() -> save(new AttachSource(
                        TABLE,
                        schema,
                        SourceSpec.rows("rows", dir.resolve("rows").toString(), 1))))
                .hasMessageContaining("no row store");
        assertThatThrownBy(() -> save(new SetUpsert(
                        TABLE, schema, ORDERED, table.source("log").lanes().end())))
                .hasMessageContaining("expected an edit");

        LogEnds ends =
                stores.log(table, table.source("log")).check(table.source("log").lanes());
        try (Turn writing = Turn.await(context(), "log", ClaimKind.WRITE, LaneSet.NONE);
                EditTurn editing = EditTurn.await(context(), table)) {
            Publish bare = new Publish(
                    TABLE,
                    "log",
                    writing.token(),
                    schema,
                    List.of(new LaneRange(0, 1, 2, ends.revision().get(0))),
                    ends.identity());
            assertThatThrownBy(() -> save(bare)).hasMessageContaining("expected an edit");
            save(editing.begin().killing(DeadSet.NONE), bare);
        }
        assertThat(Verifier.verify(stores, table()).findings().toString()).contains("1 rows have the key of another");
    }

    @Test
    void aDetachedLogBringsItsRowsBackOnlyIfNoKeyHasComeSince() {
        create(ORDERED);
        send(put(1, 1, "a"));
        SourceSpec log = log(ORDERED)
                .identifiedAs(requireNonNull(table().source("log").lanes().identity()));
        save(new DetachSource(TABLE, table().schema().id(), "log", true));
        save(new AttachSource(TABLE, table().schema().id(), log));
        send(put(1, 2, "b"));
        assertThat(rows()).containsExactly("1:b");

        save(new DetachSource(TABLE, table().schema().id(), "log", true));
        statements.execute("INSERT INTO port.loads VALUES (1, 3, 'c')");
        assertThatThrownBy(() -> save(new AttachSource(TABLE, table().schema().id(), log)))
                .hasMessageContaining("bring no rows back");
    }

    @Test
    void aRowThatASalvageGaveUpNoLongerMakesOlderRecordsLose() throws IOException {
        create(ORDERED);
        send(put(1, 5, "lost"));
        moveAndFold();
        send(put(2, 5, "kept"));
        lose(".parquet");
        new TableSalvager(context(), null).salvage();
        send(put(1, 4, "older"), put(2, 4, "older"));
        assertThat(rows()).containsExactly("1:older", "2:kept");
    }

    @Test
    void aSalvageThatCannotResolveItsRecordsSaysHowToGoOn() throws IOException {
        create(ORDERED);
        send(put(1, 1, "old"), put(1, 2, "new"));
        append(
                0,
                IntStream.range(2, 100)
                        .mapToObj(id -> put(id, 1, "x".repeat(100_000)))
                        .toList());
        append(0, List.of(put(100, 1, "in the second segment")));
        try (Stream<Path> segments = Files.list(dir.resolve("log/lane-0"));
                Stream<Path> files = Files.walk(dir.resolve("files"))) {
            Files.delete(segments.sorted().findFirst().orElseThrow());
            Path lost = files.filter(file -> file.toString().endsWith(".dead"))
                    .findAny()
                    .orElseThrow();
            Files.delete(lost);
            Files.delete(lost.resolveSibling("../twins/" + lost.getFileName() + ".twin"));
        }

        assertThatThrownBy(new TableSalvager(context(), null)::salvage)
                .hasMessageContaining("fedcat table upsert port.loads --off --forget-deletes");
        Rekeying.turnOff(context());
        new TableSalvager(context(), null).salvage();
        assertThat(table().source("log").lanes().end().get(0)).isEqualTo(101);
    }

    @Test
    void aSalvageGivesLostGravesUp() throws IOException {
        create(ORDERED);
        send(put(1, 1, "a"), put(2, 1, "b"), delete(2, 2));
        publisher.close();
        lose(".graves");

        TableSalvager salvager = new TableSalvager(context(), null);
        assertThat(salvager.findLosses().describe().toString()).contains("a replay can bring");
        salvager.salvage();
        send(put(1, 2, "c"));
        assertThat(rows()).containsExactly("1:c");
        assertVerified();
    }

    @Test
    void aRowThatWasDeletedAfterASalvageGaveItUpIsNotMissing() throws IOException {
        create(ORDERED);
        String tombstone = "{\"id\":%s,\"fedcat:op\":\"d\"}";
        send(tombstone.formatted(1), put(1, 1, "a"), put(2, 1, "b"), put(3, 1, "c"));
        moveAndFold();
        lose(".parquet");
        new TableRecovery(context()).salvage(null).run(false);
        send(tombstone.formatted(2));
        append(0, List.of(delete(3, 1)));

        assertThat(new TableRecovery(context()).export(dir.resolve("later")).missing())
                .isEqualTo(1);
    }

    @Test
    void aPublishThatWasScreenedUnderAnotherSchemaIsRefused() {
        create(null);
        setAsideBadRecords();
        long screenedUnder = table().schema().id();
        alter(new SchemaEdit.Add("extra", ColumnType.parse("long")));

        try (Turn writing = Turn.await(context(), "log", ClaimKind.WRITE, LaneSet.NONE)) {
            assertThatThrownBy(() -> save(
                            new Publish(TABLE, "log", writing.token(), screenedUnder, List.of(LaneRange.of(0, 0, 1)))))
                    .hasMessageContaining("schema_changed");
        }
    }

    @Test
    void aPurgeErasesTheOrdersOfForgottenDeletes() throws IOException {
        create(ORDERED);
        sql("INSERT INTO @ VALUES (1, 1, 'kept'), (2, 19840229, 'deleted')");
        sql("DELETE FROM @ WHERE id = 2");
        assertThat(new Purge(context()).round().unreachable().toString()).contains("--forget-deletes");

        Rekeying.apply(context(), ORDERED, Set.of(Rekeying.Loss.DELETES));
        Purge purge = new Purge(context());
        assertThat(Patience.until(Patience.LONG, () -> purge.round().isComplete()))
                .isTrue();
        try (Stream<Path> files = Files.walk(dir.resolve("files"))) {
            assertThat(files).noneMatch(file -> file.toString().contains(".graves"));
        }
    }

    @Test
    void aPurgeWaitsWhileAnOlderVersionHasForgottenDeletes() {
        create(ORDERED);
        sql("INSERT INTO @ VALUES (1, 1, 'kept'), (2, 19840229, 'deleted')");
        sql("DELETE FROM @ WHERE id = 2");
        Purge purge = new Purge(context());
        assertThat(Patience.until(Patience.LONG, () -> purge.round().isComplete()))
                .isTrue();

        client.submit(new TakePin("held", null, "test", 3_600_000)).join().orThrow();
        Rekeying.apply(context(), ORDERED, Set.of(Rekeying.Loss.DELETES));
        assertThat(purge.round().waiting()).anyMatch(what -> what.contains("forgotten deletes"));
    }

    /** So no purge can erase that order by itself. */
    @Test
    void afterAPurgeTheDeletedRowsOrderStillDividesReplaysFromNewRecords() {
        create(ORDERED);
        sql("INSERT INTO @ VALUES (1, 19840229, 'deleted'), (2, 19840228, 'deleted')");
        sql("DELETE FROM @ WHERE id < 3");
        Purge purge = new Purge(context());
        assertThat(Patience.until(Patience.LONG, () -> purge.round().isComplete()))
                .isTrue();

        send(put(1, 19840229, "deleted"), put(2, 19840229, "new"));

        assertThat(rows()).containsExactly("2:new");
    }

    @Test
    void aPurgeErasesReplacedRowsAndKeepsTheGraves() {
        create(ORDERED);
        send(put(1, 1, "secret"), put(2, 2, "secret"));
        send(put(1, 3, "open"), delete(2, 4));
        moveAndFold();
        Purge purge = new Purge(context());
        assertThat(Patience.until(Patience.LONG, () -> purge.round().isComplete()))
                .isTrue();
        assertThat(purge.round().unreachable().toString()).contains("hashes");

        append(0, List.of(put(2, 2, "secret")));
        publish(new Publisher(context(), "log", Duration.ZERO));
        assertThat(rows()).containsExactly("1:open");
        assertVerified();
    }

    private void lose(String ending) throws IOException {
        try (Stream<Path> files = Files.walk(dir.resolve("files"))) {
            for (Path file : files.filter(
                            path -> path.toString().replace(".twin", "").endsWith(ending))
                    .toList()) {
                Files.delete(file);
            }
        }
    }
}
