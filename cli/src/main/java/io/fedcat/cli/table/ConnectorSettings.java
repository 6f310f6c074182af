package io.fedcat.cli.table;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.cli.support.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks those settings of a Debezium connector that its topic cannot show. It prints no other, since they hold passwords. */
final class ConnectorSettings {
    static final String UNCHECKED =
            "By default Debezium sends no TRUNCATE, and writes defaults for nulls. The topic cannot show that. To check the connector, add --connector URL";

    private static final int TIMEOUT_MS = 10_000;
    private static final int MOST_BYTES = 1 << 20;

    private record Setting(String name, String value) {}

    /** By converter, what makes it keep nulls. */
    private static final Map<String, Setting> KEEPING_NULLS = Map.of(
            "org.apache.kafka.connect.json.JsonConverter",
                    new Setting("value.converter.replace.null.with.default", "false"),
            "io.confluent.connect.avro.AvroConverter",
                    new Setting("value.converter.ignore.default.for.nullables", "true"));

    private ConnectorSettings() {}

    /** @param connector its address in Kafka Connect's REST API */
    static void check(URI connector, Consumer<String> note) {
        JsonNode config = configOf(connector);
        if (!config.path("connector.class").asText().startsWith("io.debezium.")) {
            throw ExitCode.FAILED.failure(
                    "expected one of Debezium's connectors at --connector, as in http://HOST:8083/connectors/NAME; found none");
        }
        List<String> lacking = new ArrayList<>();
        if (!config.path("skipped.operations").asText("t").strip().matches("(?i)(none)?")) {
            lacking.add("skipped.operations=none, so that it sends every change and TRUNCATE");
        }
        if (has(config, "snapshot.mode", "always|when_needed|initial_only")) {
            lacking.add("snapshot.mode=initial, so that it sends every change, also the deletes before a restart");
        }
        if (has(config, "errors.tolerance", "all")) {
            lacking.add("errors.tolerance=none, so that it drops no record that it cannot convert or send");
        }
        if (has(config, "event.processing.failure.handling.mode", "warn|skip|ignore")) {
            lacking.add("event.processing.failure.handling.mode=fail, so that it passes over no change");
        }
        String converter = config.path("value.converter").asText().strip();
        Setting keeping = KEEPING_NULLS.get(converter);
        if (converter.isEmpty()) {
            lacking.add("a value.converter of its own that keeps nulls, since Connect does not show its workers'");
        } else if (keeping == null) {
            note.accept(
                    "Check that the connector's value.converter writes no default for a null. Its settings are unknown here");
        } else if (!config.path(keeping.name).asText().strip().equalsIgnoreCase(keeping.value)) {
            lacking.add("%s=%s, so that it writes no default for a null".formatted(keeping.name, keeping.value));
        }
        if (!lacking.isEmpty()) {
            throw ExitCode.REFUSED.failure(
                    "expected the connector to have %s; found other settings. Mend that, have it take a new snapshot into an empty topic, and run this again"
                            .formatted(String.join(", and ", lacking)));
        }
        note.accept((has(config, "transforms", ".+")
                        ? "Check that the connector's transforms drop no record"
                        : "The connector sends every change")
                + ". If it kept nulls when it took its snapshot, add 'nulls: kept' to the upsert");
    }

    private static boolean has(JsonNode config, String setting, String values) {
        return config.path(setting).asText().strip().matches("(?i)" + values);
    }

    private static JsonNode configOf(URI connector) {
        if (!List.of("http", "https").contains(String.valueOf(connector.getScheme())) || connector.getHost() == null) {
            throw ExitCode.USAGE.failure(
                    "expected --connector to be as http://HOST:8083/connectors/NAME; found otherwise");
        }
        try {
            URLConnection connection = connector.toURL().openConnection();
            connection.setRequestProperty("Accept", "application/json");
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            try (InputStream reply = connection.getInputStream()) {
                return new JsonMapper().readTree(reply.readNBytes(MOST_BYTES)).path("config");
            }
        } catch (IOException e) {
            // Its message may quote the reply or the URL.
            throw ExitCode.FAILED.failure(
                    "could not read a connector's settings from %s (%s). Expected a URL that needs no login, as http://HOST:8083/connectors/NAME"
                            .formatted(connector.getHost(), e.getClass().getSimpleName()));
        }
    }
}
