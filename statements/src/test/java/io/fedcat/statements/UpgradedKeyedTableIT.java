package io.fedcat.statements;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.workers.keyed.Rekeying;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Graves and rows from below format level 14 do not say whether a statement left them. */
class UpgradedKeyedTableIT extends KeyedTables {
    @Override
    FormatLevel foundedAt() {
        return FormatLevel.LEVEL_13;
    }

    @Test
    void aReplayedInsertDoesNotPassForOneThatWaited() {
        create(DEBEZIUM);
        String[] records = {
            committedAfter(30, envelope("c", 1, 10, "draft")), committedAfter(30, envelope("u", 1, 20, "placed"))
        };
        send(records);
        sql("DELETE FROM @");
        upgrade();
        send(records);
        assertThat(rows()).isEmpty();
        assertThat(table().edits().setAside()).isEqualTo(2);
    }

    @Test
    void aNewSnapshotReplacesACompletedRowButNoneThatAStatementChanged() {
        create(DEBEZIUM);
        alter(new SchemaEdit.Add("body", ColumnType.parse("string")));
        for (int id = 1; id <= 3; id++) {
            send(
                    withBody(envelope("c", id, id, "placed"), "long"),
                    withBody(envelope("u", id, 10 + id, "paid"), "__debezium_unavailable_value"));
        }
        sql("UPDATE @ SET status = 'mended' WHERE id = 2");
        sql("UPDATE @ SET body = 'mended' WHERE id = 3");
        moveAndFold();
        upgrade();
        send(IntStream.rangeClosed(1, 3)
                .mapToObj(id -> withBody(envelope("r", id, 30, "shipped"), "long"))
                .toArray(String[]::new));
        assertThat(rows()).containsExactly("1:shipped", "2:mended", "3:paid");
        assertVerified();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDeletesOutlastATimeWithoutTheirOrder(boolean plain) {
        create(ORDERED);
        send(put(1, 5, "a"), delete(1, 6));
        upgrade();
        if (plain) {
            Rekeying.turnOff(context(), false);
        } else {
            Rekeying.apply(context(), new UpsertSpec(List.of(), null, 0), Set.of());
        }
        Rekeying.apply(context(), ORDERED, Set.of());
        send(put(1, 5, "a"));
        assertThat(rows()).isEmpty();
    }

    /** A release of level 14 refuses to key a table that has a file of graves of another order, but not for one of no order. */
    @Test
    void aTableThatIsMadePlainAtLevel14NotesDeletesInFilesThatSeemToHaveNoOrder() {
        client.cluster().raiseLevel(FormatLevel.LEVEL_14).join();
        create(ORDERED);
        send(put(1, 5, "a"), put(2, 5, "b"), put(3, 5, "c"));
        Rekeying.turnOff(context(), false);
        send(delete(1, 6));
        assertThat(table().edits().ofGraves())
                .isNotEmpty()
                .allMatch(file -> file.path().matches(".*\\.o\\.\\d+\\.crc32c-.*"));

        upgrade();
        send(delete(2, 6));
        assertThat(table().edits().ofGraves()).anyMatch(file -> file.path().contains(".o0-0-0."));
        Rekeying.apply(context(), ORDERED, Set.of(Rekeying.Loss.DUPLICATES));
        assertThat(rows()).containsExactly("3:c");
        assertThat(table().edits().ofGraves()).hasSize(1);
    }

    /** A release of level 13 cannot read a file of noted deletes. */
    @Test
    void aTableThatIsMadePlainAtLevel13NotesNoDeletes() {
        create(ORDERED);
        Rekeying.turnOff(context(), false);
        assertThat(table().edits().ofGraves()).isEmpty();
    }

    @Test
    void aTableThatIsMadePlainAtLevel13KeepsItsDeletesForTheSameOrder() {
        create(ORDERED);
        send(put(1, 5, "a"), delete(1, 6));
        Rekeying.turnOff(context(), false);
        Rekeying.apply(context(), ORDERED, Set.of());
        send(put(1, 5, "a"));
        assertThat(rows()).isEmpty();
    }

    private void upgrade() {
        client.cluster().raiseLevel(FormatLevel.NEWEST).join();
    }

    private static String withBody(String envelope, String body) {
        return envelope.replace("\"status\"", "\"body\":\"%s\",\"status\"".formatted(body));
    }
}
