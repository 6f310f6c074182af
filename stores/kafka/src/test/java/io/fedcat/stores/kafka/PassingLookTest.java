package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.propose.FieldWatch;
import io.fedcat.stores.propose.PassingLook;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Decoding finds the same unread fields in generated records as reading each whole does. */
class PassingLookTest {
    private static final JsonMapper JSON = new JsonMapper();
    private static final List<String> KEYS = List.of("a", "b", "c", "a.b", "known", "é");

    private final Random random = new Random(1);

    @Test
    void itMissesNoFieldAndInventsNone() throws IOException {
        Fixture events = Fixture.of(SourceKind.LOG, "kafka://broker/events")
                .add(3, "inner", "string")
                .map("inner", "a.b.c")
                .add(4, "s", "list<struct<a: string, c: map<string, struct<b: string>>>>");
        Source log = events.source().taking(new NewFields(NewFields.Policy.REPORT, List.of("known"), List.of(), 0));
        Projection columns =
                Projection.of(events.table(), log, events.only("inner", "s").columns());
        int named = 0;
        for (int round = 0; round < 1000; round++) {
            PassingLook look = requireNonNull(PassingLook.at(events.table(), log));
            FieldWatch whole = new FieldWatch(events.table(), log, true);
            RecordDecoder decoder = new RecordDecoder(columns.showing(look), TestSchemas.of(Map.of()));
            for (int i = 0; i < 3; i++) {
                ObjectNode record = object(0);
                if (random.nextInt(4) == 0) {
                    record.putArray("s").addObject().putObject("c").set("key", object(2));
                }
                byte[] bytes = JSON.writeValueAsBytes(record);
                AvroRecordsTest.decode(decoder, columns, AvroRecordsTest.at(0, i, bytes));
                whole.see((String) requireNonNull(AvroRecordsTest.decode(
                                new RecordDecoder(whole.columns(), TestSchemas.of(Map.of())),
                                whole.columns(),
                                AvroRecordsTest.at(0, i, bytes))
                        .get(0)));
            }
            assertThat(look.unread()).contains(whole.unread());
            named += whole.unread().size();
        }
        assertThat(named).isGreaterThan(1000);
    }

    private ObjectNode object(int depth) {
        ObjectNode object = JSON.createObjectNode();
        for (String key : KEYS) {
            if (random.nextInt(4) == 0 && !(key.equals("a.b") && object.has("a"))) {
                switch (random.nextInt(depth > 2 ? 2 : 5)) {
                    case 0 -> object.putNull(key);
                    case 1 -> object.put(key, "text");
                    case 2 -> object.putArray(key).add(object(depth + 1));
                    default -> object.set(key, object(depth + 1));
                }
            }
        }
        return object;
    }
}
