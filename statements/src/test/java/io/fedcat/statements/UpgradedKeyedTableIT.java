package io.fedcat.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void aNewSnapshotThatDiffersFromAnEditsRowStopsItsLane() {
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
        assertThat(publisher.obstacle().orElseThrow()).contains("(id=1)", "before format level 18");
        assertThat(table().edits().setAside()).isZero();

        acceptDoubts();
        assertThat(table().edits().setAside()).isEqualTo(3);
        send(withBody(envelope("u", 1, 40, "shipped"), "long"));
        assertThat(rows()).containsExactly("1:shipped", "2:mended", "3:paid");
        assertVerified();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimeWithoutTheirOrderEndsTheDeletesOnlyWithConsent(boolean plain) {
        create(ORDERED);
        send(put(1, 5, "a"), delete(1, 6));
        upgrade();
        if (plain) {
            Rekeying.turnOff(context());
        } else {
            Rekeying.apply(context(), new UpsertSpec(List.of(), null, 0), Set.of());
        }
        assertThatThrownBy(() -> Rekeying.apply(context(), ORDERED, Set.of()))
                .hasMessageContaining(plain ? "--rows-as-they-are" : "--forget-deletes");
        Rekeying.apply(context(), ORDERED, Set.of(plain ? Rekeying.Loss.PAST : Rekeying.Loss.DELETES));
        assertThat(rows()).isEmpty();
    }

    @Test
    void anInheritedTableIsKeyedOnlyAsItIs() {
        create(null);
        send(put(1, 5, "a"));
        upgrade();
        assertThatThrownBy(() -> Rekeying.apply(context(), ORDERED, Set.of()))
                .hasMessageContaining("before format level 18")
                .hasMessageContaining("--rows-as-they-are");
        Rekeying.apply(context(), ORDERED, Set.of(Rekeying.Loss.PAST));
        send(put(1, 6, "b"));
        assertThat(rows()).containsExactly("1:b");
    }

    private void upgrade() {
        client.cluster().raiseLevel(FormatLevel.NEWEST).join();
    }

    private static String withBody(String envelope, String body) {
        return envelope.replace("\"status\"", "\"body\":\"%s\",\"status\"".formatted(body));
    }
}
