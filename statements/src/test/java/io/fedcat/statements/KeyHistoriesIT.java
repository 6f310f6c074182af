package io.fedcat.statements;

import static io.fedcat.workers.event.Step.CLAIMED;
import static io.fedcat.workers.event.Step.STAGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.keyed.Rekeying;
import io.fedcat.workers.publish.Publisher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of a key's changes wins, by promises 13.3, 13.7 and 13.8. */
class KeyHistoriesIT extends KeyedTables {
    private static final int LENGTH = 4;

    /** Stands for a null. */
    private static final int LOWEST = 0;

    private enum Step {
        PUT_WITHOUT_ORDER(LOWEST),
        PUT_2(2),
        PUT_3(3),
        DELETE_2(2),
        DELETE_3(3),
        TOMBSTONE(LOWEST),
        SQL_UPDATE(LOWEST),
        SQL_LOWERING(1),
        SQL_DELETE(LOWEST);

        final int order;

        Step(int order) {
            this.order = order;
        }
    }

    /** One key's steps, and what the promises say of it after some of them. */
    private static final class History {
        final int id;
        final List<Step> steps;
        final List<String> sent = new ArrayList<>();

        @Nullable
        String status;

        int order;
        boolean isOfAStatement;

        /** The highest order that a delete or a statement has taken from the key, and whether a row of that order cannot be a replay. */
        int remembered = -1;

        boolean isNewAtThatOrder;
        boolean wasLowered;
        int takenByATombstone;

        History(int id) {
            this.id = id;
            this.steps = IntStream.iterate(id, rest -> rest / Step.values().length)
                    .limit(LENGTH)
                    .mapToObj(rest -> List.of(Step.values()).get(rest % Step.values().length))
                    .toList();
        }

        /** Gives the step's record, if it has one. */
        Stream<String> take(int number) {
            Step step = steps.get(number);
            String record = switch (step) {
                case PUT_WITHOUT_ORDER, PUT_2, PUT_3 -> {
                    takePut(step.order, "v" + number);
                    yield put(id, step.order, "v" + number);
                }
                case DELETE_2, DELETE_3, TOMBSTONE -> {
                    takeDelete(step.order);
                    yield delete(id, step.order);
                }
                case SQL_UPDATE, SQL_LOWERING, SQL_DELETE -> {
                    takeStatement(step);
                    yield null;
                }
            };
            List<String> records = Stream.ofNullable(record)
                    .map(text -> text.replace("\"seq\":0", "\"seq\":null"))
                    .toList();
            sent.addAll(records);
            return records.stream();
        }

        Stream<String> takeAgain(int skipped) {
            return IntStream.range(0, LENGTH)
                    .filter(number -> !steps.get(number).name().startsWith("SQL"))
                    .skip(skipped)
                    .boxed()
                    .flatMap(this::take);
        }

        private void takePut(int at, String value) {
            boolean passesItsRow = status == null || at > order || (at == order && !isOfAStatement);
            if (passesItsRow
                    && (at > remembered
                            || (at == remembered && isNewAtThatOrder && (status == null || !isOfAStatement)))) {
                status = value;
                order = at;
                isOfAStatement = false;
            }
        }

        private void takeDelete(int at) {
            boolean mayUndoAStatement =
                    status != null && isOfAStatement && (at < remembered || (at == remembered && !wasLowered));
            if (at == LOWEST) {
                takenByATombstone = Math.max(takenByATombstone, status == null ? LOWEST : order);
                status = null;
            } else if ((status == null || at >= order) && !mayUndoAStatement) {
                boolean hadSuchARow = at == takenByATombstone || (status != null && at == order);
                if (at > remembered || (at == remembered && isNewAtThatOrder)) {
                    remember(at, !hadSuchARow, false);
                }
                status = null;
            }
        }

        private void takeStatement(Step step) {
            if (status == null) {
                return;
            }
            boolean lowers = step == Step.SQL_LOWERING && step.order < order;
            if (lowers || step == Step.SQL_DELETE) {
                remember(order, false, lowers);
            }
            status = step == Step.SQL_DELETE ? null : "mended";
            order = step == Step.SQL_LOWERING ? step.order : order;
            isOfAStatement = true;
        }

        private void remember(int at, boolean isNew, boolean byLowering) {
            if (at > remembered || (at == remembered && !byLowering)) {
                remembered = at;
                isNewAtThatOrder = isNew;
                wasLowered = byLowering;
            }
        }
    }

    @Test
    void everyShortHistoryEndsAsPromisedAndNoReplayChangesIt() {
        create(ORDERED);
        List<History> histories = IntStream.range(0, (int) Math.pow(Step.values().length, LENGTH))
                .mapToObj(History::new)
                .toList();
        for (int number = 0; number < LENGTH; number++) {
            int now = number;
            String inStep = " WHERE id // %s %% %s = "
                    .formatted((int) Math.pow(Step.values().length, now), Step.values().length);
            send(histories.stream().flatMap(history -> history.take(now)).toArray(String[]::new));
            sql("UPDATE @ SET status = 'mended'" + inStep
                    + List.of(Step.values()).indexOf(Step.SQL_UPDATE));
            sql("UPDATE @ SET status = 'mended', seq = 1" + inStep
                    + List.of(Step.values()).indexOf(Step.SQL_LOWERING));
            sql("DELETE FROM @" + inStep + List.of(Step.values()).indexOf(Step.SQL_DELETE));
            assertAsPromised(histories);
            if (number == 1) {
                moveAndFold();
                Rekeying.apply(context(), ORDERED, Set.of());
                publisher.close();
            }
        }
        // A delete and a row of one order, repeated, cannot be told from a second delete and a repeated row.
        Set<History> takenAsNew = histories.stream()
                .filter(history ->
                        history.status != null && !history.isOfAStatement && history.order == history.remembered)
                .collect(Collectors.toSet());
        for (int skipped = LENGTH - 1; skipped >= 0; skipped--) {
            int from = skipped;
            // A tombstone goes by its arrival, so a repeated one is a new delete.
            send(histories.stream()
                    .filter(history -> !history.steps.contains(Step.TOMBSTONE))
                    .flatMap(history -> takenAsNew.contains(history)
                            ? history.takeAgain(from)
                            : history.sent.stream().skip(from))
                    .toArray(String[]::new));
            assertAsPromised(histories);
        }
        assertVerified();
    }

    /** Left out are statements on the plain table. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, LENGTH})
    void aTableThatWasPlainForItsFirstRecordsEndsAsIfItHadAlwaysBeenKeyed(int plain) {
        create(null);
        List<History> histories = IntStream.range(0, (int) Math.pow(Step.values().length, LENGTH))
                .mapToObj(History::new)
                .filter(history ->
                        history.steps.stream().noneMatch(step -> step.name().startsWith("SQL")))
                .toList();
        for (int number = 0; number < LENGTH; number++) {
            int now = number;
            send(histories.stream().flatMap(history -> history.take(now)).toArray(String[]::new));
            if (number == 1) {
                moveAndFold();
            }
            if (number == plain - 1) {
                Rekeying.apply(context(), ORDERED, Set.of(Rekeying.Loss.DUPLICATES));
                assertAsPromised(histories);
            }
        }
        assertThat(histories).hasSize(1296);
        assertAsPromised(histories);
        assertVerified();
    }

    @Test
    void aRecordThatMayBeNewOrAReplayIsKeptWhereTheUserSeesIt() {
        create(ORDERED);
        send(put(1, 5, "a"), delete(1, 5), put(2, 5, "b"), put(3, 4, "c"), delete(3, 5));
        send(put(1, 5, "again"), "{\"id\":2,\"status\":\"unordered\"}", put(2, 4, "older"), put(3, 5, "new"));
        assertThat(rows()).containsExactly("2:b", "3:new");
        assertThat(table().edits().setAside()).isEqualTo(2);

        send(delete(3, 5), put(3, 5, "new"));
        assertThat(rows()).containsExactly("2:b");
        assertThat(table().edits().setAside()).isEqualTo(3);
        assertVerified();
    }

    @Test
    void aRepeatedRecordLeavesItsRowInPlace() {
        create(ORDERED);
        send(put(1, 5, "a"), put(1, 5, "b"), put(2, 5, "c"));
        moveAndFold();
        for (int replay = 0; replay < 2; replay++) {
            send(put(1, 5, "a"), put(1, 5, "b"), put(2, 5, "d"));
            assertThat(TableScan.of(table()).rows(stores).toList())
                    .extracting(row -> row.origin().position())
                    .containsExactlyInAnyOrder(1L, 5L);
        }
        send(put(1, 6, "e"));
        assertThat(rows()).containsExactly("1:e", "2:d");
    }

    @Test
    void aRunningPublisherForgetsTheDeletesThatItsTableHas() {
        create(ORDERED);
        send(put(1, 5, "a"), put(2, 5, "b"), delete(1, 6));
        Rekeying.apply(context(), ORDERED, Set.of(Rekeying.Loss.DELETES));
        sql("DELETE FROM @ WHERE id = 2");
        send(put(1, 1, "anew"));
        assertThat(rows()).containsExactly("1:anew");
    }

    /** A new turn joins the log again, which at a slow broker lasts until the next change. */
    @Test
    void aRoundThatAChangeOfSchemaOvertakesIsRepeatedInTheSameTurn() {
        create(ORDERED);
        append(0, List.of(put(1, 1, "a")));
        List<Object> steps = new ArrayList<>();
        WorkerContext overtaken = context().withListener(event -> {
            if (event.step() == STAGED && !steps.contains(STAGED)) {
                alter(new SchemaEdit.Add("weight", ColumnType.parse("int")));
            }
            steps.add(event.step());
        });
        try (Publisher one = new Publisher(overtaken, "log", Duration.ZERO)) {
            one.drain();
        }
        assertThat(rows()).containsExactly("1:a");
        assertThat(steps).containsOnlyOnce(CLAIMED);
    }

    @Test
    void aDeleteNeedsOnlyItsKeyAndOrder() {
        create(ORDERED);
        setAsideBadRecords();
        alter(new SchemaEdit.Add("weight", ColumnType.parse("int")));
        send(put(1, 1, "a"), put(2, 1, "b"), delete(1, 2).replace("}", ",\"weight\":\"\"}"));
        assertThat(rows()).containsExactly("2:b");
        moveAndFold();
        assertVerified();
    }

    private void assertAsPromised(List<History> histories) {
        Map<String, String> shown =
                rows().stream().map(row -> row.split(":", 2)).collect(Collectors.toMap(row -> row[0], row -> row[1]));
        assertThat(histories.stream()
                        .filter(history -> !Objects.equals(history.status, shown.get("" + history.id)))
                        .limit(5)
                        .map(history -> "%s should show %s, not %s"
                                .formatted(history.steps, history.status, shown.get("" + history.id))))
                .isEmpty();
    }
}
