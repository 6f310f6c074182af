package io.fedcat.harness.engines;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Trino's own Iceberg connector, which reads tables on S3 through the Iceberg REST front. */
public final class TrinoThroughFront implements Engine {
    private final TrinoEngine trino;
    private final String session;

    private TrinoThroughFront(TrinoEngine trino, String session) {
        this.trino = trino;
        this.session = session;
    }

    /** @param s3 the bucket's settings, under Iceberg's names */
    public TrinoThroughFront(TrinoEngine trino, String frontUrl, Map<String, String> s3) {
        this(trino, "");
        trino.query("""
                CREATE CATALOG front USING iceberg WITH (
                    "iceberg.catalog.type" = 'rest', "iceberg.rest-catalog.uri" = '%s',
                    "iceberg.rest-catalog.http-headers" = 'fedcat-negative-zero:allow',
                    "fs.s3.enabled" = 'true', "s3.endpoint" = '%s', "s3.region" = '%s', "s3.path-style-access" = 'true',
                    "s3.aws-access-key" = '%s', "s3.aws-secret-key" = '%s')""".formatted(
                        frontUrl,
                        s3.get("s3.endpoint"),
                        s3.get("client.region"),
                        s3.get("s3.access-key-id"),
                        s3.get("s3.secret-access-key")));
    }

    /** Call it before Trino starts in this directory. Maven has the connector's jars, but not the plugin that they make. */
    public static void installConnector(Path home) throws IOException {
        Path plugin = home.resolve("plugin/iceberg");
        Path services = Files.createDirectories(plugin.resolve("services/META-INF/services"));
        Files.writeString(services.resolve("io.trino.spi.Plugin"), "io.trino.plugin.iceberg.IcebergPlugin");
        String[] jars = Files.readString(Path.of("../iceberg-trino/target/class-path.txt"))
                .split(File.pathSeparator, -1);
        for (int i = 0; i < jars.length; i++) {
            Files.createSymbolicLink(plugin.resolve(1000 + i + ".jar"), Path.of(jars[i]));
        }
    }

    @Override
    public Engine forJoinsOnFloats() {
        return new TrinoThroughFront(trino, TrinoEngine.NO_DYNAMIC_ROW_FILTER);
    }

    @Override
    public List<List<@Nullable String>> query(String sql) {
        return trino.query(session + TABLE.matcher(sql).replaceAll("front.$1"));
    }

    @Override
    public List<List<@Nullable String>> queryAt(long version, String sql) {
        return trino.query(session
                + TABLE.matcher(sql)
                        .replaceAll(table ->
                                "front.%s-at-%s\"".formatted(table.group(1).replace(".", ".\""), version)));
    }

    @Override
    public List<List<@Nullable String>> queryFiles(Path directory, String sql) {
        return trino.queryFiles(directory, sql);
    }
}
