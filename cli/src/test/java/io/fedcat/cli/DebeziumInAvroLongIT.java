package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.local.stores.Artifacts;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.codec.Json;
import io.fedcat.stores.StoreSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** With keys and values in Avro. */
@SuppressWarnings("NullAway.Init") // JUnit fills the field.
class DebeziumInAvroLongIT extends DebeziumWorkload {
    private static HttpServer registry;

    @BeforeAll
    static void startTheRegistry() throws IOException {
        Files.createDirectories(schemas());
        registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        registry.createContext("/schemas/ids/", exchange -> {
            try (exchange) {
                Path file = schemas()
                        .resolve(Path.of(exchange.getRequestURI().getPath()).getFileName());
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(Json.write(Map.of("schema", Files.readString(file))));
            }
        });
        registry.start();
        Map<String, Map<String, String>> settings = Map.of(
                "kafka://" + kafka.address(),
                Map.of(
                        "schema.registry.url",
                        "http://127.0.0.1:" + registry.getAddress().getPort()));
        System.setProperty(
                StoreSettings.PROPERTY,
                Files.write(dir.resolve("stores.json"), Json.write(settings)).toString());
    }

    @AfterAll
    static void stopTheRegistry() {
        registry.stop(0);
        System.clearProperty(StoreSettings.PROPERTY);
    }

    @Override
    ProcessBuilder connector(PostgresServer postgres, String settings) throws IOException {
        Path classes = Files.createDirectories(dir.resolve("converter"));
        String jars = Artifacts.classPath(getClass(), "avro-converter", classes);
        String source = "src/test/resources/io/fedcat/cli/AvroConverter.java";
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-cp", jars, "-d", classes.toString(), source))
                .isZero();
        return connect(postgres, settings + """
                key.converter=AvroConverter
                key.converter.schemas=%1$s
                value.converter=AvroConverter
                value.converter.schemas=%1$s
                value.converter.ignore.default.for.nullables=true
                """.formatted(schemas()), jars, classes.toString());
    }

    private static Path schemas() {
        return dir.resolve("schemas");
    }
}
