package io.fedcat.harness.queries.live;

import io.fedcat.local.net.Port;
import io.fedcat.local.stores.Artifacts;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One node of stock Trino, whose only plugin is its own Iceberg connector. */
public final class Trino {
    static final String READY = "SERVER STARTED";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Path home;
    private final String url;
    private final int port;

    public Trino(Path home, int port) {
        this.home = home;
        this.port = port;
        this.url = "http://" + Port.HOST + ":" + port;
    }

    /** @param s3 the bucket's settings, by Iceberg's names */
    public void addCatalog(String name, String properties, Map<String, String> s3) throws IOException {
        write(
                "etc/catalog/" + name + ".properties",
                properties
                        + """
                connector.name=iceberg
                fs.s3.enabled=true
                s3.path-style-access=true
                s3.endpoint=%s
                s3.region=%s
                s3.aws-access-key=%s
                s3.aws-secret-key=%s
                """.formatted(
                                        s3.get("s3.endpoint"),
                                        s3.get("client.region"),
                                        s3.get("s3.access-key-id"),
                                        s3.get("s3.secret-access-key")));
    }

    /** Fetches Trino, and returns the command that starts it in its home. Maven has its jars, but no launcher and no plugin. */
    List<String> install(Path jdk) throws IOException {
        return install(jdk, "-Xmx4g", "task.concurrency=4\ntask.max-worker-threads=4\n");
    }

    /** @param settings more lines for its configuration */
    public List<String> install(Path jdk, String heap, String settings) throws IOException {
        write("plugin/iceberg/services/META-INF/services/io.trino.spi.Plugin", "io.trino.plugin.iceberg.IcebergPlugin");
        String[] jars = Artifacts.classPath(Trino.class, "trino-iceberg", home).split(File.pathSeparator, -1);
        for (int i = 0; i < jars.length; i++) {
            Files.createSymbolicLink(home.resolve("plugin/iceberg/" + (1000 + i) + ".jar"), Path.of(jars[i]));
        }
        Path config = write("etc/config.properties", """
                node.environment=bench
                node.bind-ip=127.0.0.1
                node.internal-address=127.0.0.1
                http-server.http.port=%s
                http-server.log.enabled=false
                discovery.uri=%s
                """.formatted(port, url) + settings);
        return List.of(
                jdk.resolve("bin/java").toString(),
                heap,
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-Dconfig=" + config,
                "-cp",
                Artifacts.classPath(Trino.class, "trino", home),
                write("Start.java", "void main() { new io.trino.server.Server().start(\"483\"); }")
                        .toString());
    }

    /** Whether it has started, and its one node takes work. */
    public boolean answers() {
        try {
            return !query("system", "SELECT * FROM system.runtime.tasks").isEmpty();
        } catch (IOException starting) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    /** Runs a query over Trino's client protocol, and returns its rows. */
    public List<JsonArray> query(String catalog, String sql) throws IOException, InterruptedException {
        List<JsonArray> rows = new ArrayList<>();
        JsonObject page = send(HttpRequest.newBuilder(URI.create(url + "/v1/statement"))
                .header("X-Trino-Catalog", catalog)
                .POST(HttpRequest.BodyPublishers.ofString(sql)));
        while (true) {
            if (page.containsKey("error")) {
                throw new IOException("Trino could not run '%s' on %s: %s"
                        .formatted(sql, catalog, page.getJsonObject("error").getString("message")));
            }
            page.getJsonArray("data", new JsonArray()).forEach(row -> rows.add((JsonArray) row));
            if (!page.containsKey("nextUri")) {
                return rows;
            }
            page = send(HttpRequest.newBuilder(URI.create(page.getString("nextUri"))));
        }
    }

    private JsonObject send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> reply =
                http.send(request.header("X-Trino-User", "bench").build(), HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() != 200) {
            throw new IOException("Trino answered %s: %s".formatted(reply.statusCode(), reply.body()));
        }
        return new JsonObject(reply.body());
    }

    private Path write(String name, String text) throws IOException {
        Path file = home.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
