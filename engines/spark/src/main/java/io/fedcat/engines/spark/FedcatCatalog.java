package io.fedcat.engines.spark;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.location.AllowedLocations;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.sql.catalyst.analysis.NoSuchNamespaceException;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.NamespaceChange;
import org.apache.spark.sql.connector.catalog.SupportsNamespaces;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * fedcat's tables, for Spark to read. Only the driver has one of these.
 *
 * <pre>
 * spark.sql.catalog.fedcat      io.fedcat.engines.spark.FedcatCatalog
 * spark.sql.catalog.fedcat.url  http://n1:7400,http://n2:7400,http://n3:7400
 * </pre>
 */
@SuppressWarnings("NullAway.Init") // Spark calls initialize first.
public final class FedcatCatalog implements TableCatalog, SupportsNamespaces {
    /** By their options. Spark makes a catalog for each session, and closes none. */
    private static final Map<Map<String, String>, FedcatClient> CLIENTS = new ConcurrentHashMap<>();

    private String name;
    private FedcatClient client;
    private AllowedLocations locations;

    @Override
    public void initialize(String catalogName, CaseInsensitiveStringMap options) {
        name = catalogName;
        ClientOptions catalog = clientOptions(Map.copyOf(options));
        // The list is no option of the catalog, since any user of a shared Spark may set those.
        locations = AllowedLocations.requiredFrom(System.getenv(), catalog.isSecured());
        client = CLIENTS.computeIfAbsent(Map.copyOf(options), unused -> FedcatClient.connect(catalog));
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Table loadTable(Identifier table) throws NoSuchTableException {
        return load(table, OptionalLong.empty());
    }

    @Override
    public Table loadTable(Identifier table, String version) throws NoSuchTableException {
        if (!version.matches("\\d{1,18}")) {
            throw new IllegalArgumentException("expected a number after VERSION AS OF; found '%s'".formatted(version));
        }
        return load(table, OptionalLong.of(Long.parseLong(version)));
    }

    @Override
    public Table loadTable(Identifier table, long timestamp) {
        throw new UnsupportedOperationException(
                "expected VERSION AS OF; found a timestamp, which versions do not have");
    }

    @Override
    public Identifier[] listTables(String[] namespace) {
        return namespace.length != 1
                ? new Identifier[0]
                : TableNames.in(client, namespace[0])
                        .map(table -> Identifier.of(namespace, table.name()))
                        .toArray(Identifier[]::new);
    }

    @Override
    public String[][] listNamespaces() {
        return TableNames.namespaces(client)
                .map(namespace -> new String[] {namespace})
                .toArray(String[][]::new);
    }

    @Override
    public String[][] listNamespaces(String[] parent) {
        return parent.length == 0 ? listNamespaces() : new String[0][];
    }

    /** A namespace exists while it has a table. */
    @Override
    public Map<String, String> loadNamespaceMetadata(String[] namespace) throws NoSuchNamespaceException {
        if (namespace.length != 1
                || TableNames.in(client, namespace[0]).findAny().isEmpty()) {
            throw new NoSuchNamespaceException(namespace);
        }
        return Map.of();
    }

    @Override
    public Table createTable(Identifier table, TableInfo info) {
        throw readOnly();
    }

    @Override
    public Table alterTable(Identifier table, TableChange... changes) {
        throw readOnly();
    }

    @Override
    public boolean dropTable(Identifier table) {
        throw readOnly();
    }

    @Override
    public void renameTable(Identifier from, Identifier to) {
        throw readOnly();
    }

    @Override
    public void createNamespace(String[] namespace, Map<String, String> metadata) {
        throw readOnly();
    }

    @Override
    public void alterNamespace(String[] namespace, NamespaceChange... changes) {
        throw readOnly();
    }

    @Override
    public boolean dropNamespace(String[] namespace, boolean cascade) {
        throw readOnly();
    }

    private ClientOptions clientOptions(Map<String, String> options) {
        String urls = requireNonNull(
                options.getOrDefault("url", System.getenv("FEDCAT_URL")),
                "expected the catalog's URLs in spark.sql.catalog.%s.url or FEDCAT_URL; found neither".formatted(name));
        Credentials credentials = Credentials.fromEnvironment();
        if (options.containsKey("ca-file")) {
            credentials = credentials.trusting(Path.of(options.get("ca-file")));
        }
        if (options.containsKey("credential-file")) {
            credentials = credentials.showingFile(Path.of(options.get("credential-file")));
        }
        return ClientOptions.parse(urls).withCredentials(credentials);
    }

    private Table load(Identifier table, OptionalLong version) throws NoSuchTableException {
        if (table.namespace().length != 1) {
            throw new NoSuchTableException(table);
        }
        Moment moment = new Moment(client, locations.lines(), version);
        try (HeldCut held = moment.take(List.of(new TableName(table.namespace()[0], table.name())))) {
            return new FedcatTable(moment, held.cut().table(), null);
        } catch (CatalogException e) {
            if (e.code() == ErrorCode.UNKNOWN_TABLE) {
                throw new NoSuchTableException(table);
            }
            throw e;
        }
    }

    private static UnsupportedOperationException readOnly() {
        return new UnsupportedOperationException(
                "Spark can only read fedcat's tables. Change them with 'fedcat table' and 'fedcat schema'");
    }
}
