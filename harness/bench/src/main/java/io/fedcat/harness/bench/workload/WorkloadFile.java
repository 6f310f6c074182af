package io.fedcat.harness.bench.workload;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a workload: lays the file over the defaults, then binds the result strictly. */
public final class WorkloadFile {
    private static final ObjectMapper JSON = Json.mapper(new JsonFactory());

    /** All that a file may say of schema changes. Unique fields are an option of the run. */
    record WrittenChanges(double perS, List<Workload.SchemaChanges.Op> ops) {}

    private WorkloadFile() {}

    /** @throws CatalogException saying which key is unknown or out of range */
    public static Workload parse(byte[] file) {
        ObjectNode defaults = defaults();
        JsonNode defaultGroup = defaults.get("tables").get(0);
        ObjectNode workload = (ObjectNode) overlay(defaults, Json.read(JSON, file, ObjectNode.class));
        ObjectNode inherited = defaultGroup.deepCopy();
        inherited.set("publishers", checked(workload.remove("publishers"), Group.Publishers.class));
        inherited.set("movers", checked(workload.remove("movers"), Group.Movers.class));
        if (workload.get("tables") instanceof ArrayNode groups) {
            for (int i = 0; i < groups.size(); i++) {
                groups.set(i, overlay(inherited, groups.get(i)));
            }
        }
        Workload parsed = Json.read(Json.write(workload), Workload.class);
        checked(workload.get("schema_changes"), WrittenChanges.class);
        return parsed;
    }

    /** A top-level value must be in range even if every group replaces it. */
    private static JsonNode checked(JsonNode value, Class<?> type) {
        Json.read(Json.write(value), type);
        return value;
    }

    private static JsonNode overlay(@Nullable JsonNode base, JsonNode given) {
        if (base instanceof ObjectNode && given.isObject()) {
            ObjectNode merged = base.deepCopy();
            given.properties()
                    .forEach(key -> merged.set(key.getKey(), overlay(base.get(key.getKey()), key.getValue())));
            return merged;
        }
        // JSON has one kind of number, so 2e4 is as good a count as 20000.
        boolean whole = given.isDouble() && given.canConvertToExactIntegral() && given.canConvertToLong();
        return whole ? LongNode.valueOf(given.longValue()) : given;
    }

    private static ObjectNode defaults() {
        try (InputStream in = WorkloadFile.class.getResourceAsStream("defaults.json")) {
            return JSON.readValue(in, ObjectNode.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
