package io.fedcat.statements;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.table.Source;
import io.fedcat.stores.row.Row;
import io.fedcat.workers.bad.KeptBadRecords;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.keyed.Rekeying;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table is made plain, its log is trimmed, and it is keyed again. A local log reads a header from a key that is named as the field is. */
class KeyingAgainIT extends KeyedTables {
    private static final UpsertSpec UNORDERED = new UpsertSpec(List.of(), null, 0);

    private final List<String> warnings = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUpdateKeepsNoDeletedKeyAndLosesNoLaterRow(boolean isTrimmed) {
        create(UNORDERED);
        Rekeying.turnOff(context(), false);
        send(
                put(1, 1, "a"),
                delete(1, 2),
                put(2, 1, "b"),
                delete(2, 2),
                put(2, 3, "later"),
                delete(3, 2),
                put(4, 1, "moves"),
                delete(5, 2));
        sql("UPDATE @ SET seq = 0");
        sql("UPDATE @ SET status = upper(status)");
        sql("UPDATE @ SET id = 5 WHERE id = 4");
        keyAgain(UNORDERED, isTrimmed);
        assertThat(rows()).containsExactly("2:LATER", "5:MOVES");
        assertThat(warnings).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInsertOutlastsAnEarlierDeleteOfAHigherOrder(boolean isTrimmed) {
        create(ORDERED);
        send(put(1, 5, "a"), put(2, 5, "b"));
        Rekeying.turnOff(context(), false);
        sql("INSERT INTO @ VALUES (2, 1, 'before')");
        send(delete(1, 6), delete(2, 6));
        sql("INSERT INTO @ VALUES (1, 1, 'after')");
        sql("UPDATE @ SET status = upper(status)");
        keyAgain(ORDERED, isTrimmed);
        send(put(1, 5, "a"));
        assertThat(rows()).containsExactly("1:AFTER");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesAReplayOfThatDelete(boolean isTrimmed) {
        create(ORDERED);
        send(delete(2, 20), delete(3, 20));
        sql("INSERT INTO @ VALUES (3, 10, 'own')");
        Rekeying.turnOff(context(), false);
        send(put(1, 10, "a"), delete(1, 20), delete(4, 20));
        sql("INSERT INTO @ VALUES (1, 10, 'own'), (2, 10, 'own'), (4, 10, 'own')");
        send(delete(1, 20), delete(2, 20), delete(3, 20), delete(4, 21));
        keyAgain(ORDERED, isTrimmed);
        assertThat(rows()).containsExactly("1:own", "2:own", "3:own");
    }

    @Test
    void anUpdateKeepsNoReplayOfARememberedDeletesRowUnlessItChangesItsOrder() {
        create(ORDERED);
        send(delete(1, 20), delete(2, 20), delete(3, 20), put(3, 20, "c"));
        Rekeying.turnOff(context(), false);
        send(put(1, 10, "a"), put(2, 30, "b"));
        sql("UPDATE @ SET seq = 5 WHERE id = 2");
        sql("UPDATE @ SET status = upper(status)");
        sql("UPDATE @ SET status = status || '!'");
        keyAgain(ORDERED, false);
        assertThat(rows()).containsExactly("2:B!", "3:C!");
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
        keyAgain(UNORDERED, false);
        assertThat(query("SELECT status || count(*) FROM @ GROUP BY status")).containsExactly("shipped600");
    }

    @Test
    void aTrimmedDeleteTakesTheEarlierRowsOfOtherLanes() {
        create(UNORDERED);
        Rekeying.turnOff(context(), false);
        append(1, List.of(put(1, 1, "an earlier round")));
        send();
        append(1, List.of(sentAt(10, put(2, 1, "sent before")), sentAt(30, put(3, 1, "sent after"))));
        send(delete(1, 2), sentAt(20, delete(2, 2)), sentAt(20, delete(3, 2)), delete(4, 2));
        append(1, List.of(put(4, 1, "a later round")));
        send();
        keyAgain(UNORDERED, true);
        assertThat(rows()).containsExactly("3:sent after", "4:a later round");
        assertThat(warnings).isEmpty();
    }

    @Test
    void aRowThatMayBeAReplayIsSetAside() {
        create(ORDERED);
        send(put(1, 5, "a"), delete(1, 5));
        Rekeying.turnOff(context(), false);
        send(put(1, 5, "a"), put(2, 5, "b"), delete(2, 5), put(2, 5, "b"), delete(3, 5), put(3, 5, "new"));
        keyAgain(ORDERED, true);
        Rekeying.turnOff(context(), false);
        keyAgain(ORDERED, true);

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

    @Test
    void keyingSaysThatItMayHaveMissedDeletes() {
        create(null);
        send(put(1, 5, "a"), delete(1, 6));
        keyAgain(ORDERED, true);
        assertThat(warnings).singleElement().asString().contains("noted no deletes");
    }

    private void keyAgain(UpsertSpec upsert, boolean isTrimmed) {
        if (isTrimmed) {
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
        Rekeying.apply(context(), upsert, Set.of(Rekeying.Loss.DUPLICATES), warnings::add);
        assertVerified();
    }

    private static String sentAt(long timeMs, String record) {
        return "{\"record_timestamp()\":%s,%s".formatted(timeMs, record.substring(1));
    }
}
