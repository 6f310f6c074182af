package io.fedcat.cli.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a stand-in for Kafka Connect's REST API. */
class ConnectorSettingsTest {
    private final List<String> notes = new ArrayList<>();

    @Test
    void theGuidesSettingsPass() throws IOException {
        check(ofTheGuide());
        assertThat(notes).singleElement().asString().contains("nulls: kept");
    }

    @ParameterizedTest
    @ValueSource(strings = {"skipped.operations", "value.converter", "value.converter.replace.null.with.default"})
    void aDefaultThatLosesChangesOrNullsIsRefusedByName(String setting) throws IOException {
        Properties config = ofTheGuide();
        config.remove(setting);
        assertThatThrownBy(() -> check(config)).hasMessageContaining(setting).hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @CsvSource({
        "errors.tolerance, all",
        "event.processing.failure.handling.mode, warn",
        "event.processing.failure.handling.mode, SKIP",
        "snapshot.mode, initial_only",
        "snapshot.mode, when_needed",
        "snapshot.mode, always"
    })
    void soIsASettingThatPassesOverChanges(String setting, String value) throws IOException {
        Properties config = ofTheGuide();
        config.setProperty(setting, value);
        assertThatThrownBy(() -> check(config)).hasMessageContaining(setting);
    }

    @Test
    void nothingIsPromisedOfATransform() throws IOException {
        Properties config = ofTheGuide();
        config.setProperty("transforms", "filter");
        check(config);
        assertThat(notes)
                .anyMatch(note -> note.contains("transforms"))
                .noneMatch(note -> note.contains("every change"));
    }

    @Test
    void anotherConnectorOrAddressIsRefused() {
        assertThatThrownBy(() -> check(new Properties())).hasMessageContaining("one of Debezium's connectors");
        assertThatThrownBy(() -> ConnectorSettings.check(URI.create("shop"), notes::add))
                .hasMessageContaining("http://HOST:8083");
    }

    private static Properties ofTheGuide() throws IOException {
        Properties config = new Properties();
        try (Reader guide = new StringReader(Files.readString(Path.of("..", "docs", "keyed-tables.md"))
                .replaceFirst("(?s).*?```properties\n(.*?)```.*", "$1"))) {
            config.load(guide);
        }
        config.setProperty("database.password", "secret");
        return config;
    }

    private void check(Properties config) throws IOException {
        HttpServer connect = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        connect.createContext("/connectors/shop", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(Json.write(Map.of("name", "shop", "config", Map.copyOf(config))));
            }
        });
        connect.start();
        try {
            ConnectorSettings.check(
                    URI.create("http://127.0.0.1:%s/connectors/shop"
                            .formatted(connect.getAddress().getPort())),
                    notes::add);
        } finally {
            connect.stop(0);
        }
    }
}
