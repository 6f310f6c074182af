package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Port;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** One node of Trino, whose only plugin is its own Iceberg connector. */
final class StockTrino extends StockEngine {
    private final Port port;

    /** @param catalog Iceberg's catalog properties, which Trino has other names for */
    StockTrino(Path jdk, Port port, LocalCluster cluster, Path home, Map<String, String> catalog) throws IOException {
        super("trino", cluster, home, install(jdk, port, home, catalog));
        this.port = port;
        await("Trino")
                .atMost(Duration.ofMinutes(4))
                .failFast(() -> assertThat(process().isAlive())
                        .as(Files.readString(log))
                        .isTrue())
                .ignoreException(QueryFailed.class)
                .until(() -> run("SELECT count(*) FROM system.runtime.nodes WHERE state = 'active'")
                        .equals("1"));
    }

    @Override
    String run(String sql) {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:trino://%s:%s?user=test&timezone=UTC".formatted(Port.HOST, port.number()));
                Statement statement = connection.createStatement()) {
            StringJoiner rows = new StringJoiner(";");
            ResultSet result = statement.execute(sql.replace('`', '"')) ? statement.getResultSet() : null;
            while (result != null && result.next()) {
                StringJoiner row = new StringJoiner(",");
                for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                    row.add(result.getString(i));
                }
                rows.add(row.toString());
            }
            return rows.toString();
        } catch (SQLException e) {
            throw new QueryFailed("trino: " + e + "; " + e.getCause());
        }
    }

    /** Lays out Trino's directory, and returns the command that starts it there. */
    private static List<String> install(Path jdk, Port port, Path home, Map<String, String> catalog)
            throws IOException {
        // Maven has the connector's jars, but not the plugin that they make.
        Path plugin = home.resolve("plugin/iceberg");
        write(
                plugin.resolve("services/META-INF/services/io.trino.spi.Plugin"),
                "io.trino.plugin.iceberg.IcebergPlugin");
        String[] jars = classPathOf("iceberg-trino").split(File.pathSeparator, -1);
        for (int i = 0; i < jars.length; i++) {
            Files.createSymbolicLink(plugin.resolve(1000 + i + ".jar"), Path.of(jars[i]));
        }
        write(home.resolve("etc/catalog/fedcat.properties"), """
                connector.name=iceberg
                iceberg.catalog.type=rest
                iceberg.rest-catalog.uri=%s
                fs.s3.enabled=true
                s3.endpoint=%s
                s3.region=%s
                s3.path-style-access=true
                s3.aws-access-key=%s
                s3.aws-secret-key=%s
                """.formatted(
                        catalog.get("uri"),
                        catalog.get("s3.endpoint"),
                        catalog.get("client.region"),
                        catalog.get("s3.access-key-id"),
                        catalog.get("s3.secret-access-key")));
        Path config = write(home.resolve("etc/config.properties"), """
                node.environment=test
                node.bind-ip=127.0.0.1
                node.internal-address=127.0.0.1
                http-server.http.port=%1$s
                http-server.log.enabled=false
                discovery.uri=http://127.0.0.1:%1$s
                task.concurrency=2
                """.formatted(port.number()));
        return List.of(
                jdk.resolve("bin/java").toString(),
                "-Xmx2g",
                "-XX:TieredStopAtLevel=1",
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-Dconfig=" + config,
                "-cp",
                HARNESS.resolve("trino/target/lib") + "/*",
                HARNESS.resolve("trino/Start.java").toString());
    }

    private static Path write(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
