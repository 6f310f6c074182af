package io.fedcat.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Of generated records, {@code record_rest()} keeps each value but those whose paths are left out. */
class RecordRestTest {
    private static final JsonMapper JSON = new JsonMapper();
    private static final List<String> KEYS = List.of("a", "b", "email", "a.b", "q\"é");
    private static final List<String> KNOWN = List.of("email", "a.email", "a.b.email", "b.a");

    private final Random random = new Random(1);
    private final Set<String> wanted = new HashSet<>();
    private int values;

    @Test
    void aFieldThatIsLeftOutIsKeptAtNoDepthAndInNoList() throws IOException {
        Fixture events = Fixture.of(SourceKind.LOG, "kafka://broker/events")
                .add(3, "rest", "string")
                .map("rest", "record_rest()");
        Projection columns = Projection.of(
                events.table(),
                events.source().taking(new NewFields(NewFields.Policy.ADD, KNOWN, List.of(), 0)),
                events.only("rest").columns());
        RecordDecoder decoder = new RecordDecoder(columns, TestSchemas.of(Map.of()));
        for (int i = 0; i < 2000; i++) {
            wanted.clear();
            ObjectNode record = object("", false, 0);
            byte[] bytes =
                    (i % 2 == 0 ? JSON.writer() : JSON.writerWithDefaultPrettyPrinter()).writeValueAsBytes(record);

            Object rest = AvroRecordsTest.decode(decoder, columns, AvroRecordsTest.at(0, 0, bytes))
                    .get(0);

            Set<String> kept = new HashSet<>();
            if (rest != null) {
                collect(JSON.readTree((String) rest), "", kept);
            }
            assertThat(kept).as("%s of %s", rest, record).isEqualTo(wanted);
        }
    }

    private ObjectNode object(String path, boolean isLeftOut, int depth) {
        ObjectNode object = JSON.createObjectNode();
        for (String key : KEYS) {
            String inner = path.isEmpty() ? key : path + "." + key;
            if (random.nextBoolean()) {
                object.set(key, value(inner, isLeftOut || KNOWN.contains(inner), depth + 1));
            }
        }
        return object;
    }

    private JsonNode value(String path, boolean isLeftOut, int depth) {
        int kind = depth > 4 ? 0 : random.nextInt(4);
        if (kind == 2) {
            return object(path, isLeftOut, depth);
        }
        if (kind == 3) {
            ArrayNode list = JSON.createArrayNode();
            for (int left = random.nextInt(3); left > 0; left--) {
                list.add(value(path, isLeftOut, depth + 1));
            }
            return list;
        }
        values++;
        JsonNode leaf = kind == 0
                ? JSON.getNodeFactory().textNode("]{\"é" + values)
                : JSON.getNodeFactory().numberNode(values);
        if (!isLeftOut) {
            wanted.add(path + "=" + leaf);
        }
        return leaf;
    }

    private static void collect(JsonNode value, String path, Set<String> leaves) {
        if (value.isObject()) {
            value.properties()
                    .forEach(field -> collect(
                            field.getValue(), path.isEmpty() ? field.getKey() : path + "." + field.getKey(), leaves));
        } else if (value.isArray()) {
            value.forEach(element -> collect(element, path, leaves));
        } else {
            leaves.add(path + "=" + value);
        }
    }
}
