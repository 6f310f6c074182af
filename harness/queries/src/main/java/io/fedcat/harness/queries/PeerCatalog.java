package io.fedcat.harness.queries;

import io.fedcat.local.stores.StoreServer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.jdbc.JdbcCatalog;

/** The Iceberg catalog of another system's tables. It is a SQLite file, so that loading a table costs Trino no call to another process. */
public record PeerCatalog(Path home, StoreServer s3) {
    public static final String NAME = "iceberg";

    /** By Iceberg's names. */
    public Map<String, String> properties() {
        Map<String, String> properties = new HashMap<>(s3.settings());
        properties.put("catalog-impl", JdbcCatalog.class.getName());
        properties.put("uri", url());
        properties.put("jdbc.schema-version", "V1");
        properties.put("warehouse", s3.location() + "/sink");
        properties.put("io-impl", "org.apache.iceberg.aws.s3.S3FileIO");
        return properties;
    }

    public String trinoProperties() {
        return """
                iceberg.catalog.type=jdbc
                iceberg.jdbc-catalog.catalog-name=%s
                iceberg.jdbc-catalog.driver-class=org.sqlite.JDBC
                iceberg.jdbc-catalog.connection-url=%s
                iceberg.jdbc-catalog.default-warehouse-dir=%s/sink
                """.formatted(NAME, url(), s3.location());
    }

    public JdbcCatalog open() {
        JdbcCatalog catalog = new JdbcCatalog();
        catalog.initialize(NAME, properties());
        return catalog;
    }

    private String url() {
        return "jdbc:sqlite:" + home.resolve("catalog.db") + "?busy_timeout=30000";
    }
}
