package io.fedcat.statements;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.Upsert;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.stores.core.key.GraveFiles;
import io.fedcat.workers.keyed.Rekeying;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One transaction changes rows under a deferrable key, in many ways at once. The table must end as PostgreSQL's does. */
class DeferredKeysIT extends KeyedTables {
    private static final int HISTORIES = 1500;
    private static final int STEPS = 7;
    private static final int KEYS = 4;

    /** Others have committed since the transaction made its changes. */
    private static final int COMMITTED_AFTER = 1_000_000;

    private record SourceRow(int id, String status) {}

    /** Each history has keys of its own. */
    private record History(List<SourceRow> first, List<List<String>> steps, List<SourceRow> last) {}

    /** @param publishes has a bit for each step after which there is one */
    @ParameterizedTest
    @ValueSource(ints = {0, 0b111111, 0b010101, 0b101010, 0b000100})
    void theTableEndsAsItsSourceAndNoReplayChangesIt(int publishes) {
        create(DEBEZIUM);
        Random random = new Random(publishes);
        List<History> histories = IntStream.range(0, HISTORIES)
                .mapToObj(number -> historyOf(number, random))
                .toList();
        send(histories.stream()
                .flatMap(history -> history.first.stream())
                .map(row -> envelope("c", row.id, 1, row.status))
                .toArray(String[]::new));
        for (int replay = 0; replay < 2; replay++) {
            for (int step = 0; step < STEPS; step++) {
                int now = step;
                append(
                        0,
                        histories.stream()
                                .flatMap(history -> history.steps.get(now).stream())
                                .toList());
                if ((publishes >> step & 1) == 1) {
                    publishAll();
                    moveAndFold();
                }
            }
            publishAll();
            Map<Integer, List<String>> shown = rows().stream()
                    .collect(Collectors.groupingBy(row -> Integer.parseInt(row.split(":", 2)[0]) / KEYS));
            for (int number = 0; number < HISTORIES; number++) {
                History history = histories.get(number);
                assertThat(shown.getOrDefault(number, List.of()))
                        .as("%s", history)
                        .containsExactlyInAnyOrderElementsOf(history.last.stream()
                                .map(row -> row.id + ":" + row.status)
                                .toList());
            }
        }
        assertVerified();
    }

    @Test
    void aRewriteLeavesADisplacedRowOnlyUntilTheNextTransaction() {
        create(DEBEZIUM);
        send(envelope("c", 1, 1, "missed"));
        send(committedAfter(5, envelope("c", 1, 10, "new")));
        moveAndFold();
        assertThat(storedRows()).isEqualTo(2);

        send(committedAfter(15, envelope("c", 2, 20, "next")));
        moveAndFold();
        assertThat(storedRows()).isEqualTo(2);
        assertThat(rows()).containsExactly("1:new", "2:next");
    }

    @Test
    void aPurgeWaitsForARowThatItsTransactionMayGiveBack() {
        create(DEBEZIUM);
        SourceRow passing = new SourceRow(2, "a");
        send(envelope("c", 1, 1, "a"), envelope("c", 2, 2, "b"));
        send(recordOf("d", 10, new SourceRow(1, "a"), null, "newkey"), recordOf("c", 10, null, passing, "oldkey"));
        moveAndFold();
        Purge purge = new Purge(context());
        assertThat(purge.round().waiting()).anyMatch(what -> what.contains("may still give back"));

        send(recordOf("d", 11, passing, null, "newkey"), recordOf("c", 11, null, new SourceRow(3, "a"), "oldkey"));
        acceptDoubts();
        assertThat(rows()).containsExactly("2:b", "3:a");
        moveAndFold();
        assertThat(purge.round().waiting()).noneMatch(what -> what.contains("may still give back"));
        assertThat(storedRows()).isEqualTo(2);
    }

    @Test
    void aPurgeWaitsForNoOrdinaryTransaction() {
        create(DEBEZIUM);
        send(envelope("c", 1, 1, "a"), envelope("c", 2, 2, "b"), envelope("c", 3, 3, "c"));
        send(Stream.of(envelope("u", 1, 10, "updated"), envelope("d", 2, 11, "b"), envelope("d", 3, 12, "c"))
                .map(record -> committedAfter(5, record))
                .toArray(String[]::new));
        send(committedAfter(5, envelope("c", 3, 13, "again")));
        moveAndFold();

        assertThat(new Purge(context()).round().waiting()).noneMatch(what -> what.contains("may still give back"));
        assertThat(storedRows()).isEqualTo(2);
        assertThat(rows()).containsExactly("1:updated", "3:again");
    }

    /** Half of the keys are doubled at once, which takes far more marks than the transaction has deletes. */
    @Test
    void aTransactionMayLeaveMoreMarksThanTheTableRemembers() {
        int count = 40;
        create(DEBEZIUM);
        Rekeying.apply(context(), new UpsertSpec(DEBEZIUM.orderBy(), Upsert.Format.DEBEZIUM, count), Set.of());
        send(IntStream.rangeClosed(0, count)
                .mapToObj(id -> envelope("c", id, 1, "v" + id))
                .toArray(String[]::new));
        for (int replay = 1; replay <= 2; replay++) {
            for (int id = 0; id < count; id++) {
                append(
                        0,
                        List.of(
                                recordOf("d", 10 + id, new SourceRow(id, "v" + id), null, "newkey"),
                                recordOf("c", 10 + id, null, new SourceRow(count - 1 - id, "v" + id), "oldkey")));
                if (id % 8 == 7) {
                    send();
                    // A round without that transaction's lane, with enough marks to absorb its own.
                    int other = 10 * COMMITTED_AFTER * replay + 1000 * id;
                    append(
                            1,
                            IntStream.range(other, other + 4 * count)
                                    .mapToObj(
                                            lsn -> committedAfter(lsn, envelope("c", count + 1, lsn + 1, "elsewhere")))
                                    .toList());
                    if (id < count - 1) {
                        send();
                    }
                    publisher.close();
                }
            }
            int later = 2 * replay * COMMITTED_AFTER;
            send(IntStream.range(later, later + 10 * count)
                    .mapToObj(lsn -> committedAfter(lsn, envelope("c", count, lsn + 1, "later")))
                    .toArray(String[]::new));
            publisher.close();

            assertThat(query("SELECT status FROM @ WHERE id < %s ORDER BY id DESC".formatted(count)))
                    .containsExactlyElementsOf(
                            IntStream.range(0, count).mapToObj(id -> "v" + id).toList());
            GraveFiles files = GraveFiles.of(stores, table());
            assertThat(files.inForce().stream()
                            .mapToLong(files.store()::countGraves)
                            .sum())
                    .as("once later transactions have come")
                    .isLessThanOrEqualTo(2L * count);
        }
    }

    /** A row that passes through a taken key is in doubt until the key has proved to be deferrable. */
    private void publishAll() {
        send();
        if (publisher.obstacle().isPresent()) {
            acceptDoubts();
        }
    }

    private long storedRows() {
        try (Stream<Split> files = TableScan.of(table()).splits(stores)) {
            return files.mapToLong(Split::mostRows).sum();
        }
    }

    private static History historyOf(int number, Random random) {
        while (true) {
            List<SourceRow> first = IntStream.range(0, KEYS - 1)
                    .mapToObj(key -> new SourceRow(number * KEYS + key, number % 4 == 0 ? "v" + key / 2 : "v" + key))
                    .toList();
            List<SourceRow> rows = new ArrayList<>(first);
            List<List<String>> steps = IntStream.range(0, STEPS)
                    .mapToObj(step -> change(rows, number * KEYS + random.nextInt(KEYS), 10 + step, random))
                    .toList();
            if (rows.stream().map(SourceRow::id).distinct().count() == rows.size()) {
                return new History(first, steps, rows);
            }
        }
    }

    /** Changes one of the rows, and gives its records. */
    private static List<String> change(List<SourceRow> rows, int id, int lsn, Random random) {
        int kind = random.nextInt(10);
        if (kind == 0 || rows.isEmpty()) {
            SourceRow inserted = new SourceRow(id, "v" + lsn);
            rows.add(inserted);
            return List.of(recordOf("c", lsn, null, inserted, "none"));
        }
        SourceRow old = rows.remove(random.nextInt(rows.size()));
        if (kind == 1) {
            return List.of(recordOf("d", lsn, old, null, "none"));
        }
        SourceRow next = kind == 2 || id == old.id ? new SourceRow(old.id, "v" + lsn) : new SourceRow(id, old.status);
        rows.add(next);
        return next.id == old.id
                ? List.of(recordOf("u", lsn, old, next, "none"))
                : List.of(recordOf("d", lsn, old, null, "newkey"), recordOf("c", lsn, null, next, "oldkey"));
    }

    /** A local log has no headers, but reads a key that is named as the field is. */
    private static String recordOf(
            String op, int lsn, @Nullable SourceRow before, @Nullable SourceRow after, String header) {
        return committedAfter(
                COMMITTED_AFTER,
                "{'record_header(__debezium.%s)':'AA==','before':%s,'after':%s,'source':{'lsn':%s},'op':'%s'}"
                        .formatted(header, jsonOf(before), jsonOf(after), lsn, op)
                        .replace('\'', '"'));
    }

    private static String jsonOf(@Nullable SourceRow row) {
        return row == null ? "null" : "{'id':%s,'status':'%s'}".formatted(row.id, row.status);
    }
}
