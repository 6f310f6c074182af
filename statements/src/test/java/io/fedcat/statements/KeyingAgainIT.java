package io.fedcat.statements;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.table.Source;
import io.fedcat.recovery.KeptBadRecords;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.keyed.Rekeying;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plain table is keyed. A local log reads a header from a key that is named as the field is. */
class KeyingAgainIT extends KeyedTables {
    private static final UpsertSpec UNORDERED = new UpsertSpec(List.of(), null, 0);

    private final List<String> warnings = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatWasKeyedBeforeOrHadRowsDeletedIsKeyedOnlyAsItIs(boolean wasKeyed) {
        create(wasKeyed ? ORDERED : null);
        send(put(1, 1, "a"), put(2, 1, "b"));
        if (wasKeyed) {
            send(delete(3, 5));
            Rekeying.turnOff(context());
            assertThat(table().edits().ofGraves()).isEmpty();
        }
        sql("DELETE FROM @ WHERE id = 2");
        send(put(1, 2, "later"));
        assertRefused(ORDERED, "keyed before, or that rows were updated or deleted");
        keyAsItIs(ORDERED);
        assertThat(rows()).containsExactly("1:later");
    }

    @Test
    void soIsOneWhoseLogWasTrimmed() {
        create(null);
        send(put(1, 5, "a"), put(2, 5, "b"), delete(1, 6));
        trim();
        assertRefused(ORDERED, "no longer has all its records");
        keyAsItIs(ORDERED);
        assertThat(query("SELECT concat_ws(':', id, seq, status) FROM @ ORDER BY id"))
                .containsExactly("1:6", "2:5:b");
    }

    @Test
    void andOneThatHasHadAnotherLog() {
        create(null);
        send(put(1, 5, "a"), delete(1, 6));
        moveAndFold();
        publisher.close();
        save(new DetachSource(TABLE, table().schema().id(), "log"));
        assertRefused(ORDERED, "another source");
    }

    @Test
    void evenIfThatLogLeftNoRowAndIsOlderThanTheRetention() {
        create(null);
        send(delete(1, 6));
        moveAndFold();
        publisher.close();
        save(new DetachSource(TABLE, table().schema().id(), "log"));
        awaitTheHorizon();
        assertRefused(ORDERED, "another source");
    }

    @Test
    void aRowOfAFormerRowStoreStaysOnlyIfItsOrderTellsThatItFollowsItsKeysDelete() {
        create(null);
        send(delete(1, 6));
        save(new AttachSource(
                TABLE,
                table().schema().id(),
                SourceSpec.rows("rows", dir.resolve("rows").toString(), 1)));
        new Ingester(context(), "rows").write(List.of(Map.of("id", 1, "seq", 7L, "status", "later")));
        new Mover(context(), Route.of("rows", "files").every(Duration.ZERO)).drain();
        save(new DetachSource(TABLE, table().schema().id(), "rows"));
        assertRefused(UNORDERED, "which came first");
        awaitTheHorizon();
        key(ORDERED);
        assertThat(rows()).containsExactly("1:later");
    }

    @Test
    void aRowInALaneBetweenTwoDeletesMayBeTheLatest() {
        lanes = 3;
        create(null);
        append(1, List.of(put(1, 1, "either")));
        append(2, List.of(delete(1, 1)));
        send(delete(1, 1));
        assertRefused(UNORDERED, "different lanes");
    }

    @Test
    void ofAKeysRowsInSeveralLanesTheOneThatWasSentLastStays() {
        lanes = 3;
        create(null);
        append(2, List.of(sentAt(10, put(1, 1, "first")), sentAt(30, put(2, 1, "last"))));
        append(1, List.of(sentAt(20, put(1, 1, "second")), sentAt(20, put(3, 2, "higher"))));
        send(
                sentAt(15, put(1, 1, "between")),
                sentAt(20, put(2, 1, "first")),
                sentAt(30, put(1, 1, "last")),
                sentAt(30, put(3, 1, "lower")));
        moveAndFold();
        key(ORDERED);
        assertThat(rows()).containsExactly("1:last", "2:last", "3:higher");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteThatThePlainTableShowsAsItsKeysLatestRowLeavesNone(boolean hasMoved) {
        create(null);
        send(put(1, 5, "a"), delete(1, 6), delete(2, 4), put(2, 5, "b"));
        if (hasMoved) {
            moveAndFold();
        }
        keyAsItIs(ORDERED);
        assertThat(rows()).containsExactly("2:b");
        moveAndFold();
        assertVerified();
    }

    @Test
    void anInsertStaysOnlyIfItsOrderTellsThatItFollowsItsKeysDelete() {
        create(null);
        sql("INSERT INTO @ VALUES (1, 7, 'own'), (2, 1, 'own')");
        send(delete(1, 6), delete(2, 2), put(2, 3, "later"));
        assertRefused(UNORDERED, "a statement has inserted");
        key(ORDERED);
        assertThat(rows()).containsExactly("1:own", "2:later");
    }

    @Test
    void anUpdateOfSeveralRowsOfAKeyKeepsTheirRanks() {
        create(null);
        for (String status : List.of("placed", "shipped")) {
            send(IntStream.range(0, 600).mapToObj(id -> put(id, 1, status)).toArray(String[]::new));
        }
        List<Row> newestFirst =
                new ArrayList<>(TableScan.of(table()).rows(stores).toList());
        newestFirst.sort(Comparator.comparingLong(row -> -row.position()));
        RowChanges.Builder update = new RowChanges.Builder(table(), table().changedAt());
        for (Row row : newestFirst) {
            update.kill(row.origin());
            update.addInPlaceOf(row.origin(), row.values());
        }
        RowChanges changes = update.build();
        new Editor(context()).apply(() -> changes);
        keyAsItIs(UNORDERED);
        assertThat(query("SELECT status || count(*) FROM @ GROUP BY status")).containsExactly("shipped600");
    }

    @Test
    void aDeleteTakesTheRowsOfOtherLanesThatWereSentBeforeIt() {
        create(null);
        append(1, List.of(sentAt(10, put(1, 1, "sent before")), sentAt(30, put(2, 1, "sent after"))));
        send(sentAt(20, delete(1, 2)), sentAt(20, delete(2, 2)));
        moveAndFold();
        key(UNORDERED);
        assertThat(rows()).containsExactly("2:sent after");
        assertThat(warnings).isEmpty();
    }

    @Test
    void withoutTimestampsOnlyAnOrderTellsThat() {
        create(null);
        append(1, List.of(put(1, 1, "older"), put(2, 3, "newer")));
        send(delete(1, 2), delete(2, 2));
        assertRefused(UNORDERED, "different lanes");
        key(ORDERED);
        assertThat(rows()).containsExactly("2:newer");
    }

    @Test
    void aRowThatMayBeAReplayIsSetAside() {
        create(null);
        send(put(1, 5, "a"), delete(1, 5));
        send(put(1, 5, "a"), put(2, 5, "b"), delete(2, 5), put(2, 5, "b"), delete(3, 5), put(3, 5, "new"));
        key(ORDERED);

        List<String> kept = new ArrayList<>();
        new KeptBadRecords(context())
                .forEach(
                        record ->
                                kept.add(new String(requireNonNull(record.raw().value()), StandardCharsets.UTF_8)),
                        unreadable -> kept.add(unreadable.toString()));
        assertThat(rows()).containsExactly("3:new");
        assertThat(kept).containsExactlyInAnyOrder(put(1, 5, "a"), put(2, 5, "b"));
        assertThat(table().edits().setAside()).isEqualTo(2);
        assertThat(warnings).singleElement().asString().contains("2 of the dropped rows", "bad-records");
    }

    private void assertRefused(UpsertSpec upsert, String cause) {
        List<String> before = rows();
        assertThatThrownBy(() -> key(upsert)).hasMessageContaining(cause).hasMessageContaining("--rows-as-they-are");
        assertThat(table().keyed()).isFalse();
        assertThat(rows()).containsExactlyInAnyOrderElementsOf(before);
    }

    private void awaitTheHorizon() {
        long changedAt = table().changedAt();
        await().atMost(Duration.ofMinutes(1)).pollInSameThread().until(() -> {
            alter(new SchemaEdit.Rename("status", "state"));
            alter(new SchemaEdit.Rename("state", "status"));
            return client.clock().join().horizon() > changedAt;
        });
    }

    private void trim() {
        moveAndFold();
        Source log = table().source("log");
        try (Collector collector = new Collector(context(), Duration.ZERO)) {
            await().atMost(Duration.ofMinutes(1)).pollInSameThread().until(() -> {
                collector.round();
                return stores.log(table(), log)
                        .heldFrom(2)
                        .equals(Optional.of(log.lanes().end()));
            });
        }
    }

    private void key(UpsertSpec upsert) {
        Rekeying.apply(context(), upsert, Set.of(Rekeying.Loss.DUPLICATES), warnings::add);
        assertVerified();
    }

    private void keyAsItIs(UpsertSpec upsert) {
        Rekeying.apply(context(), upsert, Set.of(Rekeying.Loss.DUPLICATES, Rekeying.Loss.PAST), warnings::add);
        assertVerified();
    }

    private static String sentAt(long timeMs, String record) {
        return "{\"record_timestamp()\":%s,%s".formatted(timeMs, record.substring(1));
    }
}
