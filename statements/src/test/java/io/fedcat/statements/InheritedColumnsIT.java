package io.fedcat.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.SourcePosition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Debezium table from before format level 18. Its source adds 'status' again at the place 1000. */
class InheritedColumnsIT extends KeyedTables {
    private static final ColumnType STRING = ColumnType.parse("string");
    private static final String FORMER = envelope("c", 1, 505, "former");

    @Override
    FormatLevel foundedAt() {
        return FormatLevel.LEVEL_17;
    }

    @BeforeEach
    void publishAFormerValue() {
        create(DEBEZIUM);
        send(FORMER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplayWaitsUntilTheColumnHasAPosition(boolean freedByARemap) {
        if (freedByARemap) {
            alter(new SchemaEdit.Remap("status", "log", "after.old_status"));
            alter(new SchemaEdit.Rename("status", "old_status"));
        } else {
            alter(new SchemaEdit.Drop("status"));
        }
        alter(new SchemaEdit.Add("status", STRING));
        send(envelope("c", 2, 1005, "new"));
        assertThat(statuses()).containsExactly("null", "new");
        moveAndFold();

        send(FORMER);
        assertThat(statuses()).containsExactly("null", "new");
        assertThat(publisher.obstacle().orElseThrow()).contains("fedcat cluster upgrade", "--since");

        upgrade();
        givePosition();
        assertThat(statuses()).containsExactly("null", "new");
        assertVerified();
    }

    @Test
    void soDoesAChangeThatArrivesLate() {
        alter(new SchemaEdit.Drop("status"));
        alter(new SchemaEdit.Add("status", STRING));
        upgrade();

        send(envelope("c", 2, 600, "former"), envelope("c", 3, 1005, "new"));
        assertThat(statuses()).containsExactly("null");
        assertThat(publisher.obstacle().orElseThrow())
                .contains("remap-column port.loads status log 'after.status' --since POSITION");

        givePosition();
        assertThat(statuses()).containsExactly("null", "null", "new");
    }

    @Test
    void whatHappensAfterTheUpgradeStopsNothing() {
        alter(new SchemaEdit.Add("route", ColumnType.parse("struct<stops: list<int>>")));
        alter(new SchemaEdit.Add("early", STRING));
        upgrade();
        send(DebeziumRecordsIT.change("c", 700, "'id':2,'early':'a'"));
        assertThat(publisher.obstacle()).isEmpty();
        alter(new SchemaEdit.Add("late", STRING));
        alter(new SchemaEdit.Drop("status"));
        assertThatThrownBy(() -> alter(new SchemaEdit.Add("named", STRING))).hasMessageContaining("--field");
        alter(new SchemaEdit.Add("named", STRING, false, 0, "after.named", null));

        send(DebeziumRecordsIT.change("c", 800, "'id':3,'early':'b','late':'c','named':'d'"));

        assertThat(query("SELECT concat(early, late, named) FROM @ ORDER BY id"))
                .containsExactly("", "a", "bcd");
    }

    private void givePosition() {
        alter(new SchemaEdit.Remap("status", "log", "after.status", new SourcePosition(null, 1000)));
        send();
        assertThat(publisher.obstacle()).isEmpty();
    }

    private void upgrade() {
        client.cluster().raiseLevel(FormatLevel.NEWEST).join();
    }

    private List<String> statuses() {
        return query("SELECT status FROM @ ORDER BY id");
    }
}
