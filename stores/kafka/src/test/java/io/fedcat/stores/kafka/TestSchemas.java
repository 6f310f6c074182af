package io.fedcat.stores.kafka;

import java.util.HashMap;
import java.util.Map;

final class TestSchemas {
    private TestSchemas() {}

    /** Of the topic {@code events}. Unless the settings say otherwise, the registry is believed and retried at once. */
    static WriterSchemas of(Map<String, String> settings) {
        Map<String, String> all =
                new HashMap<>(Map.of("schema.registry.unknown.schema.wait.ms", "0", "retries.wait.ms", "1"));
        all.putAll(settings);
        return new WriterSchemas(all, "events");
    }
}
