package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.local.Jvm;
import io.fedcat.local.Keyring;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Port;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** A {@code fedcat sql-server} process with TLS. It is given the operator's key, to show that it never lends that to a caller. */
final class SqlServerProcess implements AutoCloseable {
    private final Port port = Port.reserveAny();
    private final Keyring keyring;
    private final FedcatProcess process;

    SqlServerProcess(LocalCluster cluster, String options) throws IOException {
        this(cluster, options, Map.of());
    }

    SqlServerProcess(LocalCluster cluster, String options, Map<String, String> variables) throws IOException {
        keyring = cluster.keyring().orElseThrow();
        SecurityConfig tls = keyring.certify("sql", Member.parse("sql" + port.number() + "@" + Port.HOST + ":1:2"));
        process = new FedcatProcess(
                cluster,
                variables,
                "sql-server --listen %s:%s --query-threads 2 --timeout 1m --certificate %s --private-key %s %s %s"
                        .formatted(
                                Port.HOST,
                                port.number(),
                                tls.certificate(),
                                tls.privateKey(),
                                asOperator(cluster),
                                options),
                ArrowMemory.JVM_OPTION,
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1");
        await().atMost(Duration.ofMinutes(2))
                .failFast(() -> assertThat(process.handle().isAlive())
                        .as(process.output())
                        .isTrue())
                .until(() -> process.output().contains(url()));
    }

    static String asOperator(LocalCluster cluster) {
        Keyring keyring = cluster.keyring().orElseThrow();
        return "--credential-file %s --ca-file %s".formatted(keyring.operatorSecret(), keyring.authority());
    }

    ProcessHandle handle() {
        return process.handle();
    }

    String output() throws IOException {
        return process.output();
    }

    String url() {
        return "grpc+tls://" + Port.HOST + ":" + port.number();
    }

    String jdbcUrl() {
        return "jdbc:fedcat://" + Port.HOST + ":" + port.number();
    }

    String arrowJdbcUrl() {
        return "jdbc:arrow-flight-sql://" + Port.HOST + ":" + port.number();
    }

    Path authority() {
        return keyring.authority();
    }

    Path credentialFile() {
        return keyring.operatorSecret();
    }

    Connection jdbc(String token) throws SQLException {
        return jdbc(Map.of("token", token));
    }

    Connection jdbcForStatements() throws IOException, SQLException {
        return jdbc(Files.readString(credentialFile()).strip());
    }

    Connection jdbc(Map<String, String> settings) throws SQLException {
        return connect(jdbcUrl(), settings);
    }

    /** Through Arrow's bare driver. */
    Connection arrowJdbc(Map<String, String> settings) throws SQLException {
        return connect(arrowJdbcUrl(), settings);
    }

    private Connection connect(String url, Map<String, String> settings) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(settings);
        properties.put("tlsRootCerts", authority().toString());
        return DriverManager.getConnection(url, properties);
    }

    /** See AdbcSession.java. */
    Process adbc(String... queries) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Jvm.JAVA.toString(),
                ArrowMemory.JVM_OPTION,
                "-cp",
                StockEngine.classPathOf("adbc"),
                "src/test/resources/AdbcSession.java",
                url(),
                authority().toString(),
                Files.readString(credentialFile()).strip()));
        command.addAll(List.of(queries));
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }

    @Override
    public void close() {
        // It ends its runners and deletes their files, which they would otherwise do while the test deletes them too.
        process.stop();
        port.close();
    }
}
